package coop.tidewater.lab.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Holds up a process's syncs, through {@code slow-syncs.c}. Its reads and writes keep their speed.
 *
 * @param setting a file of this process's own, outside its data
 */
public record SlowDisk(Path shim, Path setting) {
    public static Path buildShim(Path folder) throws IOException, InterruptedException {
        try {
            return Shims.build("slow-syncs", folder);
        } catch (IOException impossible) {
            throw new IOException(
                    "slow_disk on one machine needs Linux, and a C compiler called cc: " + impossible.getMessage(),
                    impossible);
        }
    }

    /** What to put just before the command. It keeps whatever else is preloaded. */
    public List<String> commandPrefix() {
        return List.of(
                "env",
                "COMMONS_SYNC_MICROS=" + setting,
                "sh",
                "-c",
                "LD_PRELOAD=\"$0 $LD_PRELOAD\" exec \"$@\"",
                shim.toString());
    }

    /** From now on, also while the process runs. */
    public void delaySyncs(double millis) throws IOException {
        Files.writeString(setting, String.valueOf(Math.round(millis * 1e3)));
    }
}
