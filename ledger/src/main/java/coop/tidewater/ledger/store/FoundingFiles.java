package coop.tidewater.ledger.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.rocksdb.RocksDB;

/**
 * A founding state on disk: a folder of RocksDB's sorted files, one for each run. RocksDB never changes such a file,
 * so every node on a machine can take them in as hard links, at once and without using more of the disk.
 */
public record FoundingFiles(Path folder) {
    public static FoundingFiles create(Path folder) {
        var files = new FoundingFiles(folder);
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw new StoreException("cannot create " + folder, e);
        }
        if (Arrays.stream(Table.values()).anyMatch(table -> !files.of(table).isEmpty())) {
            throw new StoreException(folder + " already holds a founding state");
        }
        RocksDB.loadLibrary();
        return files;
    }

    /** Many threads may write at once, if their runs do not overlap. */
    public void write(Run run) {
        SortedFile.write(List.of(run), folder.resolve("%s%016x.sst".formatted(prefixOf(run.table()), run.key(0))));
    }

    void requireWhole() {
        if (!Files.isDirectory(folder)) {
            throw new StoreException(folder + " does not hold a whole founding state");
        }
        if (of(Table.CHECKPOINT).isEmpty()) {
            throw StoreException.damaged(folder + " does not hold a whole founding state");
        }
        // Most posts are hashed only later. Damage found then would cost every node with this copy its ledger, all at
        // once.
        Stream.concat(of(Table.POST_PAGES).stream(), of(Table.POST_BODIES).stream()).toList().parallelStream()
                .forEach(SortedFile::requireSound);
    }

    /** Links a table's files into another folder, or copies them if it is on another file system. */
    List<String> linkInto(Path destination, Table table) {
        return of(table).stream()
                .map(file -> link(file, destination.resolve(file.getFileName() + ".link"))
                        .toString())
                .toList();
    }

    private static Path link(Path file, Path link) {
        try {
            Files.deleteIfExists(link);
            try {
                return Files.createLink(link, file);
            } catch (IOException | UnsupportedOperationException cannotLink) {
                return Files.copy(file, link);
            }
        } catch (IOException e) {
            throw new StoreException("cannot copy " + file, e);
        }
    }

    public List<Path> of(Table table) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefixOf(table)))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new StoreException("cannot list " + folder, e);
        }
    }

    private static String prefixOf(Table table) {
        return table.name().toLowerCase(Locale.ROOT) + "-";
    }
}
