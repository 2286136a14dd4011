package coop.tidewater.ledger.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;

/** After a loss of power a file may have its new length, and zeros in the sectors that were not written yet. RocksDB expects it to be cut short. */
public final class UnwrittenSectors {
    private static final int SECTOR_BYTES = 512;

    // A log is blocks of records, whose heads are: checksum (4) | length (2) | type (1), which is never 0.
    private static final int LOG_BLOCK_BYTES = 32 << 10;
    private static final int HEAD_BYTES = 7;

    private UnwrittenSectors() {}

    /** Cuts the files of the store in that folder short where such sectors begin. */
    public static void mend(Path folder) throws IOException {
        if (Files.notExists(folder)) {
            return;
        }
        try (DirectoryStream<Path> logs = Files.newDirectoryStream(folder, "*.log")) {
            for (Path log : logs) {
                cutAtAHole(log);
            }
        }
        mendManifest(folder);
    }

    /** RocksDB takes zeros in a record's place for padding, and may go on with the writes after them. */
    private static void cutAtAHole(Path log) {
        try (InputStream in = Files.newInputStream(log)) {
            byte[] block;
            for (long start = 0; (block = in.readNBytes(LOG_BLOCK_BYTES)).length > 0; start += LOG_BLOCK_BYTES) {
                OptionalInt hole = holeIn(block);
                if (hole.isPresent()) {
                    cut(log, start + hole.getAsInt());
                    return;
                }
            }
        } catch (IOException e) {
            throw new StoreException("cannot check " + log, e);
        }
    }

    private static OptionalInt holeIn(byte[] block) {
        ByteBuffer heads = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at + HEAD_BYTES <= block.length; at += HEAD_BYTES + heads.getChar(at + Integer.BYTES)) {
            if (heads.getChar(at + Integer.BYTES) == 0 && block[at + HEAD_BYTES - 1] == 0) {
                return OptionalInt.of(at);
            }
        }
        return OptionalInt.empty();
    }

    private static void cut(Path file, long length) throws IOException {
        try (var channel = FileChannel.open(file, WRITE)) {
            channel.truncate(length).force(true);
        }
    }

    /** RocksDB refuses the store if the last record of its manifest ends in zeros. */
    private static void mendManifest(Path folder) throws IOException {
        if (isRefused(folder)) {
            for (Path manifest : currentManifestIn(folder)) {
                cutUnwrittenSectors(manifest);
            }
        }
    }

    /** A file that passes through no log is named only in the manifest, so nothing else would miss it if that were cut. */
    static void noteManifestIsSynced(Path folder) throws IOException {
        for (Path manifest : currentManifestIn(folder)) {
            markOf(manifest).set(placeIn(manifest, Files.size(manifest)));
        }
    }

    /** RocksDB takes a manifest that ends early for one whose last write was torn. */
    static void requireAllThatWasSynced(Path folder) throws IOException {
        for (Path manifest : currentManifestIn(folder)) {
            if (markOf(manifest).isBeyond(placeIn(manifest, Files.size(manifest)))) {
                throw StoreException.damaged(manifest + " is shorter than it was when it was synced");
            }
        }
    }

    private static SyncMark markOf(Path manifest) {
        return new SyncMark(manifest.resolveSibling("INGESTED"));
    }

    /** It grows with the manifest's number too. */
    private static long placeIn(Path manifest, long length) {
        return (Long.parseLong(String.valueOf(manifest.getFileName()).replace("MANIFEST-", "")) << Integer.SIZE)
                + length;
    }

    private static List<Path> currentManifestIn(Path folder) throws IOException {
        Path current = folder.resolve("CURRENT");
        String name =
                Files.exists(current) ? Files.readString(current, ISO_8859_1).strip() : "";
        return name.matches("MANIFEST-\\d{1,9}") && Files.exists(folder.resolve(name))
                ? List.of(folder.resolve(name))
                : List.of();
    }

    private static boolean isRefused(Path folder) {
        try {
            RocksFolder.familiesIn(folder);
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
        long length = (long) Math.ceilDiv(end, SECTOR_BYTES) * SECTOR_BYTES;
        if (!markOf(manifest).isBeyond(placeIn(manifest, length))) {
            cut(manifest, length);
        }
    }
}
