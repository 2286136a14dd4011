package coop.tidewater.lab.liar;

import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.atomic.AtomicLong;

/** It is on while a node's folder has a file of its name. {@code NAME.count} then says how often it has been used, so a trial can prove that it was. */
final class CountedSwitch {
    private final String name;
    private final AtomicLong uses = new AtomicLong();
    private volatile boolean isOn;

    CountedSwitch(String name) {
        this.name = name;
    }

    void follow(NodeFolder node) throws IOException {
        isOn = Files.exists(node.path().resolve(name));
        if (isOn) {
            Files.move(
                    Files.writeString(node.path().resolve(name + ".new"), uses + "\n"),
                    node.path().resolve(name + ".count"),
                    StandardCopyOption.ATOMIC_MOVE);
        }
    }

    boolean isOn() {
        return isOn;
    }

    void countUse() {
        uses.incrementAndGet();
    }
}
