package coop.tidewater.ledger.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** What can be told of a {@link RocksStore}'s folder without opening it. */
public final class RocksFolder {
    private RocksFolder() {}

    /** The column families of the store in that folder, of whatever format; none if it has no store. It reads only the manifest. */
    public static List<String> familiesIn(Path folder) {
        if (Files.notExists(folder)) {
            return List.of();
        }
        try {
            requireItsManifest(folder);
            return Files.notExists(folder.resolve("CURRENT")) ? List.of() : familiesInManifest(folder);
        } catch (IOException | RocksDBException e) {
            throw new StoreException("cannot open the ledger in " + folder, e);
        }
    }

    /** Unpacked here under one name, so that a node that is often killed does not fill the temporary folder. */
    static void loadLibrary(Path folder) throws IOException {
        NativeLibraryLoader.getInstance().loadLibrary(folder.toAbsolutePath().toString());
        RocksDB.loadLibrary();
    }

    private static List<String> familiesInManifest(Path folder) throws IOException, RocksDBException {
        loadLibrary(folder);
        List<String> names = listFamilies(folder);
        // Every store has the default one, so that is how the listing fails. Only opening tells why.
        return names.isEmpty() ? listAfterAFailure(folder) : names;
    }

    static List<String> listAfterAFailure(Path folder) throws RocksDBException {
        try (var options = RocksOptions.toInspect()) {
            RocksDB.openReadOnly(options, folder.toString()).close();
        }
        List<String> names = listFamilies(folder);
        if (names.isEmpty()) {
            throw new RocksDBException("its tables could not be listed");
        }
        return names;
    }

    private static List<String> listFamilies(Path folder) throws RocksDBException {
        try (var options = RocksOptions.toInspect()) {
            return RocksDB.listColumnFamilies(options, folder.toString()).stream()
                    .map(name -> new String(name, StandardCharsets.UTF_8))
                    .toList();
        }
    }

    /** Opening would add this format's tables. A new store gets them in order, so one that a crash left half made passes. */
    static void requireThisFormat(Path folder) {
        List<String> families = familiesIn(folder);
        if (families.contains(Table.CHECKPOINT.name()) && !families.contains(Table.FORMAT_2.name())) {
            throw new StoreException(
                    "the ledger in " + folder + " is version 1's. Start its node, which carries it over");
        }
        List<String> known = familyNames();
        List<String> unknown =
                families.stream().filter(name -> !known.contains(name)).toList();
        if (!unknown.isEmpty()) {
            throw StoreException.unexplained(
                    "the ledger in " + folder + " has tables that this release does not know, " + unknown, null);
        }
    }

    /** Those that the store in that folder is to be opened with. */
    static List<String> familyNames(Path folder) {
        List<String> present = familiesIn(folder);
        return familyNames().stream()
                .filter(name -> name.equals("default")
                        || present.contains(name)
                        || !Table.valueOf(name).isUnknownToOlderReleases())
                .toList();
    }

    private static List<String> familyNames() {
        return Stream.concat(Stream.of("default"), Arrays.stream(Table.values()).map(Table::name))
                .toList();
    }

    /** RocksDB reports this one kind of damage as it does a disk that fails. */
    private static void requireItsManifest(Path folder) throws IOException {
        Path current = folder.resolve("CURRENT");
        if (Files.exists(current)) {
            String named =
                    Files.readString(current, StandardCharsets.ISO_8859_1).strip();
            try (Stream<Path> files = Files.list(folder)) {
                if (files.noneMatch(file -> file.getFileName().toString().equals(named))) {
                    throw StoreException.damaged(current + " names a manifest that is not there");
                }
            }
        }
    }
}
