package coop.tidewater.ledger.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import coop.tidewater.protocol.state.Erasures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Takes erased texts out of a founding state's files, which are handed to every co-op that joins. Each leaves an empty record, so that
 * whoever starts from the folder can tell it from damage.
 */
public final class FoundingTexts {
    private FoundingTexts() {}

    /**
     * The nodes on one machine may share the folder, and take turns.
     *
     * @param erasures gives the certified record of that number
     */
    public static synchronized void erase(FoundingFiles founding, LongFunction<Erasures> erasures) throws IOException {
        for (Path file : founding.of(Table.POST_BODIES)) {
            Set<Long> erased = read(file, texts -> heldThoughErased(texts, erasures));
            if (!erased.isEmpty()) {
                try (var turn = FileChannel.open(founding.folder().resolve("lock"), CREATE, WRITE);
                        FileLock _ = turn.lock()) {
                    replace(file, read(file, texts -> without(erased, texts)));
                }
            }
        }
    }

    private static Set<Long> heldThoughErased(SstFileReaderIterator texts, LongFunction<Erasures> erasures) {
        texts.seekToLast();
        long last = texts.isValid() ? keyOf(texts) : -1;
        texts.seekToFirst();
        long first = texts.isValid() ? keyOf(texts) : 0;
        var held = new HashSet<Long>();
        for (long record = Erasures.numberFor(first); record * Erasures.POSTS <= last; record++) {
            for (int place : erasures.apply(record).toBits().stream().toArray()) {
                long post = record * Erasures.POSTS + place;
                if (post >= first && post <= last) {
                    texts.seek(RocksStore.keyBytes(post));
                    if (texts.isValid() && keyOf(texts) == post && texts.value().length > 0) {
                        held.add(post);
                    }
                }
            }
        }
        return held;
    }

    private static Run without(Set<Long> erased, SstFileReaderIterator texts) {
        var kept = new Run.Builder(Table.POST_BODIES);
        for (texts.seekToFirst(); texts.isValid(); texts.next()) {
            kept.add(keyOf(texts), erased.contains(keyOf(texts)) ? new byte[0] : texts.value());
        }
        return kept.build();
    }

    /** The old file is never changed, since a store may have it as a hard link. */
    private static void replace(Path file, Run texts) throws IOException {
        Path draft = file.resolveSibling("draft");
        SortedFile.write(List.of(texts), draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static <T> T read(Path file, Function<SstFileReaderIterator, T> reading) {
        try (var options = RocksOptions.ofSortedFiles();
                var once = new ReadOptions().setFillCache(false);
                var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            try (SstFileReaderIterator texts = reader.newIterator(once)) {
                T result = reading.apply(texts);
                texts.status();
                return result;
            }
        } catch (RocksDBException e) {
            throw new StoreException("cannot read " + file, e);
        }
    }

    private static long keyOf(SstFileReaderIterator texts) {
        return ByteBuffer.wrap(texts.key()).getLong();
    }
}
