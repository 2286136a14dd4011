package coop.tidewater.ledger.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Writes long runs of the {@linkplain Table#BULK bulk tables} straight into sorted files, which RocksDB then takes over. Their bytes so
 * reach the disk once, and pass through neither its log nor its memory.
 */
final class BulkWriter {
    private static final int MIN_FILE_BYTES = 4 << 20;

    /** So many short writes after a long one get files too. In RocksDB's memory they would enclose long ones, which it would then rewrite. */
    private static final int SHORT_WRITES = 4;

    private final Path file;
    private final BiConsumer<Table, List<String>> ingest;
    private final Map<Table, Integer> shortWritesLeft = new EnumMap<>(Table.class);

    BulkWriter(Path folder, BiConsumer<Table, List<String>> ingest) {
        this.file = folder.resolve("bulk.part");
        this.ingest = ingest;
    }

    /** Gives the runs that it has left for the usual way. */
    synchronized List<Run> write(List<Run> runs) {
        var left = new ArrayList<>(runs);
        boolean isByItself = runs.size() == 1 && runs.getFirst().table() == Table.BULK_BY_ITSELF;
        for (Table table : isByItself ? Set.of(Table.BULK_BY_ITSELF) : Table.BULK) {
            List<Run> own = runs.stream()
                    .filter(run -> run.table() == table && run.size() > 0)
                    .toList();
            if (!own.isEmpty() && onlyAppend(own) && deserveAFile(table, own)) {
                deleteLeftover();
                SortedFile.write(own, file);
                ingest.accept(table, List.of(file.toString()));
                left.removeIf(run -> run.table() == table);
            }
        }
        return left;
    }

    /** A crash may have left that name on a file which RocksDB has taken over, so it must not be written to. */
    private void deleteLeftover() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new StoreException("cannot delete " + file, e);
        }
    }

    private boolean deserveAFile(Table table, List<Run> runs) {
        boolean isLong = runs.stream().mapToLong(Run::sizeBytes).sum() >= MIN_FILE_BYTES;
        int allowed = shortWritesLeft.getOrDefault(table, 0);
        shortWritesLeft.put(table, isLong ? SHORT_WRITES : Math.max(0, allowed - 1));
        return isLong || allowed > 0;
    }

    private static boolean onlyAppend(List<Run> runs) {
        long last = -1;
        for (Run run : runs) {
            for (int i = 0; i < run.size(); last = run.key(i++)) {
                if (run.key(i) <= last || run.length(i) == 0) {
                    return false;
                }
            }
        }
        return true;
    }
}
