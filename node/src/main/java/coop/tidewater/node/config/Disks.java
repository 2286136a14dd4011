package coop.tidewater.node.config;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;

/** The folders in which a node writes. Any of them may be a link to another disk, which may be replaced while the node runs. */
public record Disks(List<Folder> folders) {
    public enum Use {
        /** The node stops while that disk is full. */
        LEDGER,
        /** The node goes on without it, but history cannot be released. */
        HISTORY,
        /** A few files, which do not grow. */
        RECORDS
    }

    public record Folder(String name, Path path, Use use) {
        /** Where it is, or would be made. A link that leads nowhere is not passed over: its disk is away. */
        public Path nearest() {
            Path nearest = path.toAbsolutePath();
            while (!Files.exists(nearest, NOFOLLOW_LINKS)) {
                nearest = Objects.requireNonNull(nearest.getParent());
            }
            return nearest;
        }

        public long freeBytes() {
            return nearest().toFile().getUsableSpace();
        }

        public boolean isWritable() {
            return Files.isDirectory(nearest()) && Files.isWritable(nearest());
        }

        private Object device() {
            try {
                return Files.getAttribute(nearest(), "unix:dev");
            } catch (IOException | UnsupportedOperationException unknown) {
                return nearest();
            }
        }
    }

    public static Disks of(NodeConfig config) {
        Path data = config.dataFolder();
        var folders = new ArrayList<>(List.of(
                new Folder("data", data, Use.LEDGER),
                new Folder("events", DataFolder.eventsIn(data), Use.LEDGER),
                new Folder("ledger", DataFolder.ledgerIn(data), Use.LEDGER),
                new Folder("shards", DataFolder.shardsIn(data), Use.HISTORY),
                new Folder("keys", config.keyFile().toAbsolutePath().resolveSibling(""), Use.RECORDS)));
        config.foundingState()
                .filter(Files::isDirectory)
                .ifPresent(state -> folders.add(new Folder("founding-state", state, Use.RECORDS)));
        return new Disks(List.copyOf(folders));
    }

    /** For each disk, the first folder that lies on it. That is the one which asks most of it. */
    public List<Folder> oneOnEach() {
        var seen = new HashSet<Object>();
        return folders.stream().filter(folder -> seen.add(folder.device())).toList();
    }

    /** On the fullest disk that the node cannot run without. */
    public long freeBytesToRun() {
        return folders.stream()
                .filter(folder -> folder.use == Use.LEDGER)
                .mapToLong(Folder::freeBytes)
                .min()
                .orElseThrow();
    }
}
