package coop.tidewater.node.metrics;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.node.config.Disks;
import java.util.List;
import java.util.Optional;

/** Warns once of each folder that the node cannot write in, since it may run for days before it misses one. */
public final class DiskWatch implements Runnable {
    private static final System.Logger LOG = System.getLogger(DiskWatch.class.getName());

    private static final long FULL_BYTES = 256_000_000;

    private final Disks disks;
    private List<String> told = List.of();

    public DiskWatch(Disks disks) {
        this.disks = disks;
    }

    @Override
    public void run() {
        List<String> troubles = disks.folders().stream()
                .flatMap(folder -> troubleOf(folder).stream())
                .toList();
        troubles.stream().filter(trouble -> !told.contains(trouble)).forEach(trouble -> LOG.log(WARNING, trouble));
        told = troubles;
    }

    private static Optional<String> troubleOf(Disks.Folder folder) {
        if (!folder.isWritable()) {
            return Optional.of(
                    "cannot write in " + folder.path() + ": its disk is away or read-only, or it is another user's");
        }
        return folder.use() == Disks.Use.HISTORY && folder.freeBytes() < FULL_BYTES
                ? Optional.of("there is no room for more history in " + folder.path())
                : Optional.empty();
    }
}
