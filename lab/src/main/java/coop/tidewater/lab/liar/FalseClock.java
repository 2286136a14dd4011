package coop.tidewater.lab.liar;

import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.replica.host.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A {@link LyingNode}'s clock. The time of day is off by as many milliseconds as a file in its folder says. */
public final class FalseClock {
    private static final String FILE = "clock-offset";

    private volatile long offsetMillis;

    public static void set(NodeFolder node, double offsetSeconds) throws IOException {
        Path draft = Files.writeString(node.path().resolve(FILE + ".new"), Math.round(offsetSeconds * 1000) + "\n");
        Files.move(draft, node.path().resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    void follow(NodeFolder node) throws IOException {
        Path file = node.path().resolve(FILE);
        if (Files.exists(file)) {
            offsetMillis = Long.parseLong(Files.readString(file).strip());
        }
    }

    Clock over(Clock real) {
        return new Clock() {
            @Override
            public long nowMillis() {
                return real.nowMillis();
            }

            @Override
            public long wallMillis() {
                return real.wallMillis() + offsetMillis;
            }
        };
    }
}
