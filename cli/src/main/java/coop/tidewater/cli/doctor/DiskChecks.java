package coop.tidewater.cli.doctor;

import coop.tidewater.node.config.Disks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Tries each disk that a node uses. */
public final class DiskChecks {
    private static final long GIGABYTE = 1_000_000_000;
    private static final long MIN_FREE_BYTES = GIGABYTE;
    private static final long ROOMY_FREE_BYTES = 20 * GIGABYTE;
    private static final int SYNCS = 9;
    /** Each event waits for one. */
    private static final Duration SLOW_SYNC = Duration.ofMillis(20);

    private DiskChecks() {}

    /** One folder on each disk, and any other that cannot be written in. */
    public static List<Disks.Folder> worthALine(Disks disks) {
        List<Disks.Folder> oneOnEach = disks.oneOnEach();
        return disks.folders().stream()
                .filter(folder -> oneOnEach.contains(folder) || !folder.isWritable())
                .toList();
    }

    public static Finding of(Disks.Folder folder) throws IOException {
        if (!folder.isWritable()) {
            return Finding.fail(
                    "cannot write in " + folder.path() + ": its disk is away or read-only, or it is another user's");
        }
        long freeBytes = folder.freeBytes();
        Duration sync = medianSync(folder.nearest());
        String text = String.format(
                Locale.ROOT,
                "%.1f GB free, and a sync takes %.1f ms, in %s",
                (double) freeBytes / GIGABYTE,
                sync.toNanos() / 1e6,
                folder.path());
        if (folder.use() == Disks.Use.RECORDS) {
            return Finding.ok(text);
        }
        boolean isTheLedgers = folder.use() == Disks.Use.LEDGER;
        if (freeBytes < MIN_FREE_BYTES) {
            return Finding.fail(text + "; make room" + (isTheLedgers ? ", or lower the setting 'history'" : ""));
        }
        if (freeBytes < ROOMY_FREE_BYTES) {
            return Finding.warn(text + "; a node does best with " + ROOMY_FREE_BYTES / GIGABYTE + " GB to spare");
        }
        return isTheLedgers && sync.compareTo(SLOW_SYNC) > 0
                ? Finding.warn(text + "; a node does best with syncs under " + SLOW_SYNC.toMillis() + " ms")
                : Finding.ok(text);
    }

    private static Duration medianSync(Path folder) throws IOException {
        Path probe = Files.createTempFile(folder, "doctor", null);
        try (var file = FileChannel.open(probe, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
            var nanos = new long[SYNCS];
            for (int i = 0; i < SYNCS; i++) {
                long startNanos = System.nanoTime();
                file.write(ByteBuffer.allocate(4096));
                file.force(false);
                nanos[i] = System.nanoTime() - startNanos;
            }
            Arrays.sort(nanos);
            return Duration.ofNanos(nanos[SYNCS / 2]);
        }
    }
}
