package coop.tidewater.ledger.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * After a loss of power a file may have its new length, and zeros in the sectors that were not written yet. RocksDB passes over a last
 * record of its manifest that is cut short, but refuses the store for one that ends in zeros.
 */
public final class TornManifest {
    private static final int SECTOR_BYTES = 512;

    private TornManifest() {}

    /** Cuts such sectors off, if RocksDB refuses the manifest of the store in that folder. */
    public static void mend(Path folder) throws IOException {
        if (!isRefused(folder) || !Files.exists(folder.resolve("CURRENT"))) {
            return;
        }
        String current = Files.readString(folder.resolve("CURRENT"), ISO_8859_1).strip();
        try (DirectoryStream<Path> named =
                Files.newDirectoryStream(folder, file -> current.equals(String.valueOf(file.getFileName())))) {
            for (Path manifest : named) {
                cutUnwrittenSectors(manifest);
            }
        }
    }

    private static boolean isRefused(Path folder) {
        try {
            RocksStore.familiesIn(folder);
            return false;
        } catch (StoreException e) {
            if (!e.isDamage()) {
                throw e;
            }
            return true;
        }
    }

    private static void cutUnwrittenSectors(Path manifest) throws IOException {
        byte[] bytes = Files.readAllBytes(manifest);
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] == 0) {
            end--;
        }
        try (var file = FileChannel.open(manifest, WRITE)) {
            file.truncate((long) Math.ceilDiv(end, SECTOR_BYTES) * SECTOR_BYTES).force(true);
        }
    }
}
