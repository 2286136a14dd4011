package coop.tidewater.node.rescue;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.Node;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.block.BlockHeader;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Removes a rescue's lock from a running node once it binds no more, since the plan in it holds texts that may be erased. */
public final class LockSweeper implements Runnable {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    /**
     * If the epoch has a block from after the plan, an honest node of the plan's has run since its offer, and will never lock. A higher block
     * alone shows nothing: it may be a late disk's. This is for the clocks.
     */
    private static final long MARGIN_MILLIS = Duration.ofHours(12).toMillis();

    private final DataFolder data;
    private final Ledger ledger;
    private final Supplier<NodeStatus> status;
    private final long startMillis = System.currentTimeMillis();

    /** No lock is written while the node runs, so the file is read only at first, and when one of these is passed. */
    private long lockedEpoch = -1;

    private long dueMillis;

    /**
     * A plan's date may be far ahead, so a node that serves goes by when it wrote the lock, or by its start if that is earlier.
     * A supermajority has then run since, whatever the clocks say.
     */
    private long dueIfServingMillis = Long.MAX_VALUE;

    private boolean isFailing;

    public LockSweeper(DataFolder data, Ledger ledger, Supplier<NodeStatus> status) {
        this.status = status;
        this.data = data;
        this.ledger = ledger;
    }

    @Override
    public void run() {
        BlockHeader newest = ledger.durable().header();
        if (!isDue(newest)) {
            return;
        }
        try {
            if (RescueLock.isOfVersion1(data)) {
                if (!Version.isRetired(ledger.head().nextRoster().version())) {
                    data.remove(DataFolder.RescueFile.LOCK);
                }
                return;
            }
            Optional<RescueLock> lock = RescueLock.read(data);
            lockedEpoch = lock.map(held -> held.roster().epoch()).orElse(Long.MAX_VALUE);
            dueMillis =
                    lock.map(held -> held.plan().timeMillis() + MARGIN_MILLIS).orElse(Long.MAX_VALUE);
            dueIfServingMillis = Long.MAX_VALUE;
            if (lock.isPresent()) {
                dueIfServingMillis =
                        Math.min(data.writtenMillis(DataFolder.RescueFile.LOCK), startMillis) + MARGIN_MILLIS;
            }
            if (isDue(newest)) {
                data.remove(DataFolder.RescueFile.LOCK);
            }
        } catch (IOException | RuntimeException e) {
            if (!isFailing) {
                LOG.log(WARNING, "cannot remove a rescue's lock, which may hold texts that are erased: " + e);
            }
            isFailing = true;
        }
    }

    private boolean isDue(BlockHeader newest) {
        return newest.nextEpoch() > lockedEpoch
                || newest.timeMillis() > dueMillis
                || (newest.timeMillis() > dueIfServingMillis && status.get().isServing());
    }
}
