package coop.tidewater.node.rescue;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.Node;
import coop.tidewater.node.config.DataFolder;
import java.io.IOException;

/**
 * Removes a rescue's lock from a running node whose ledger has left that epoch, after which the lock binds no more. A node that could not
 * take the restart in at {@code finish} still has one, and the plan in it holds texts that may be erased.
 */
public final class LockSweeper implements Runnable {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    private final DataFolder data;
    private final Ledger ledger;
    private long sweptEpoch;

    public LockSweeper(DataFolder data, Ledger ledger) {
        this.data = data;
        this.ledger = ledger;
    }

    @Override
    public void run() {
        long epoch = ledger.durable().header().nextEpoch();
        if (epoch == sweptEpoch) {
            return;
        }
        sweptEpoch = epoch;
        try {
            RescueLock.removeIfBefore(epoch, data);
        } catch (IOException | RuntimeException e) {
            LOG.log(WARNING, "cannot remove the lock of an earlier rescue, which may hold texts that are erased: " + e);
        }
    }
}
