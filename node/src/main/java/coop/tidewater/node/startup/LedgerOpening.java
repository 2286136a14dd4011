package coop.tidewater.node.startup;

import coop.tidewater.ledger.Head;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.Platform;
import java.io.IOException;
import java.util.Optional;

/**
 * When a starting node loads its ledger's state. Ordering reads no state, so a node that remembers all that it has signed joins
 * the graph first. To its replica that is a ledger which is slow to apply its first block.
 */
public final class LedgerOpening {
    /** The state did not lead to the block that the replica has started from. */
    public static final class UnforeseenException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnforeseenException(Head foreseen) {
            super("its state does not reach block " + foreseen.block().header().height() + ", the newest on its disk");
        }
    }

    private final Ledger unloaded;
    private final boolean mayJoinFirst;
    private Optional<Head> foreseen = Optional.empty();

    /** @param mayJoinFirst false after an {@link UnforeseenException} */
    public LedgerOpening(Ledger unloaded, boolean mayJoinFirst) {
        this.unloaded = unloaded;
        this.mayJoinFirst = mayJoinFirst;
    }

    /** For the replica to start from. It loads the state first if the event log is empty, old or restored. */
    public Head head(Recovery recovery) {
        if (mayJoinFirst && !recovery.events().isEmpty()) {
            foreseen = unloaded.foresee()
                    .filter(head ->
                            recovery.firstRememberedEpoch() <= head.roster().epoch());
        }
        return foreseen.orElseGet(unloaded::load);
    }

    /**
     * Loads the state, unless that is done. It ranks as the ledger's other work does: behind the graph, and level with the compilers.
     *
     * @throws UnforeseenException if the replica must start again
     */
    public void finish(Platform platform) throws IOException {
        if (foreseen.isPresent()) {
            Head loaded = platform.begin("state-loader", unloaded::load).get();
            if (!loaded.hasState() || !loaded.block().equals(foreseen.get().block())) {
                throw new UnforeseenException(foreseen.get());
            }
        }
    }
}
