package coop.tidewater.node.cleanup;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.node.Node;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.runtime.Chore;
import coop.tidewater.protocol.api.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Empties what a node set aside when it mended itself, since nothing else takes an erased text out of that. */
public final class SetAsideSweeper implements AutoCloseable {
    /** Time for an operator to look, and well within the day for which a node's files may hold an erased text. */
    public static final Duration KEPT = Duration.ofHours(12);

    private static final System.Logger LOG = System.getLogger(Node.class.getName());
    private static final Duration PERIOD = Duration.ofSeconds(5);

    private final DataFolder data;
    private final Supplier<NodeStatus> status;
    private final LongSupplier blockTimeMillis;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("sweeper").daemon().factory());
    private boolean isFailing;

    public SetAsideSweeper(DataFolder data, Supplier<NodeStatus> status, LongSupplier blockTimeMillis) {
        this.data = data;
        this.status = status;
        this.blockTimeMillis = blockTimeMillis;
    }

    /** Has its thread do that as well, again and again even if it throws. */
    public void also(Runnable otherSweep) {
        thread.scheduleWithFixedDelay(
                Chore.of(otherSweep), PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    public SetAsideSweeper start() {
        also(this::sweep);
        return this;
    }

    public void sweep() {
        NodeStatus now = status.get();
        // While the node waits for anything, those folders may hold the last copy of it.
        if (now.phase() != NodeStatus.Phase.SERVING || !now.reason().isEmpty()) {
            return;
        }
        try {
            for (Path folder : data.aside()
                    .emptySetAside(
                            Instant.ofEpochMilli(blockTimeMillis.getAsLong()).minus(KEPT))) {
                LOG.log(INFO, "emptied " + folder + ", which may have held texts that are erased");
            }
            isFailing = false;
        } catch (IOException | RuntimeException e) {
            if (!isFailing) {
                LOG.log(WARNING, "cannot empty what was set aside, and keeps trying: " + e);
            }
            isFailing = true;
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}
