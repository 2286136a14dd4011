package coop.tidewater.node.startup;

import coop.tidewater.ledger.Head;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.Platform;
import java.io.IOException;
import java.util.Optional;

/**
 * A ledger whose state is being loaded on another thread. Ordering reads no state, so a node that remembers all that it has signed joins
 * the graph meanwhile. To its replica that is a ledger which is slow to apply its first block.
 */
public final class LedgerOpening implements AutoCloseable {
    /** The state did not lead to the block that the replica has started from. */
    public static final class UnforeseenException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnforeseenException(Head foreseen) {
            super("its state does not reach block " + foreseen.block().header().height() + ", the newest on its disk");
        }
    }

    private final Optional<Head> foreseen;
    private final Platform.DiskTask<Head> loading;
    private Optional<Head> given = Optional.empty();

    /** @param mayJoinFirst false after an {@link UnforeseenException} */
    public LedgerOpening(Ledger unloaded, boolean mayJoinFirst, Platform platform, Stopwatch stopwatch)
            throws IOException {
        foreseen = mayJoinFirst ? unloaded.foresee() : Optional.empty();
        loading = platform.begin("ledger-loader", () -> {
            Head loaded = unloaded.load();
            stopwatch.endBeside("state");
            return loaded;
        });
    }

    /** For the replica to start from. It waits for the state if the event log is empty, old or restored. */
    public Head head(Recovery recovery) throws IOException {
        given = foreseen.filter(head -> !recovery.events().isEmpty()
                && recovery.firstRememberedEpoch() <= head.roster().epoch());
        return given.isPresent() ? given.get() : loading.get();
    }

    /** @throws UnforeseenException if the replica must start again */
    public void await() throws IOException {
        Head loaded = loading.get();
        if (given.isPresent()
                && !(loaded.hasState() && loaded.block().equals(given.get().block()))) {
            throw new UnforeseenException(given.get());
        }
    }

    /** The ledger must not be closed under the thread that loads it. */
    @Override
    public void close() {
        try {
            var _ = loading.get();
        } catch (IOException | RuntimeException _) {
            // The start has thrown this already, or something that came before it.
        }
    }
}
