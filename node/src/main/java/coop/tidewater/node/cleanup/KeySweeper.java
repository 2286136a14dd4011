package coop.tidewater.node.cleanup;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.Node;
import coop.tidewater.node.config.RetiredKeys;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Destroys a node's {@link RetiredKeys} once the roster that seats its new ones would survive a loss of power. */
public final class KeySweeper implements Runnable {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    private final RetiredKeys keys;
    private final Ledger ledger;
    private final Supplier<NodeStatus> status;
    private boolean isFailing;

    public KeySweeper(RetiredKeys keys, Ledger ledger, Supplier<NodeStatus> status) {
        this.keys = keys;
        this.ledger = ledger;
        this.status = status;
    }

    @Override
    public void run() {
        // Until it serves, its ledger may be one that a rescue has given up.
        if (!status.get().isServing()) {
            return;
        }
        try {
            Roster durable = ledger.lineage()
                    .upTo(ledger.durable().header().nextEpoch())
                    .newest()
                    .roster();
            for (Path file : keys.destroyIfReplacedIn(durable)) {
                LOG.log(INFO, "destroyed " + file + ", whose keys are replaced. Delete them from your backups too");
            }
        } catch (IOException | RuntimeException e) {
            if (!isFailing) {
                LOG.log(WARNING, "cannot destroy the keys that are replaced, and keeps trying: " + e);
            }
            isFailing = true;
        }
    }
}
