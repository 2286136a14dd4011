package coop.tidewater.migrate;

import coop.tidewater.ledger.Audit;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs a history again from its founding state, for an audit: version 1's blocks under its rules, and the later ones under the live rules. */
public final class Replayer implements Audit.Rules, AutoCloseable {
    private final Genesis genesis;
    private final Path scratch;

    /** One of the two is open. */
    private @Nullable V1Ledger old;

    private @Nullable Ledger live;

    /** @param scratch an empty place for a ledger, which the caller deletes afterwards */
    public Replayer(Genesis genesis, Path foundingState, Path scratch) {
        this.genesis = genesis;
        this.scratch = scratch;
        Ledger founded = openLive(Optional.of(foundingState));
        if (genesis.roster().version() == Version.FIRST) {
            founded.close();
            old = V1Ledger.open(genesis, scratch);
        } else {
            live = founded;
        }
    }

    @Override
    public Audit.Rerun rerun(Block block) {
        if (old != null && old.roster().version() == Version.FIRST) {
            return old.rerun(block);
        }
        if (live == null) {
            close();
            live = openLive(Optional.empty());
        }
        return live.rerun(block);
    }

    private Ledger openLive(Optional<Path> foundingState) {
        return Ledger.open(genesis, foundingState, scratch, Cadence.STANDARD, 0);
    }

    @Override
    public void close() {
        try (V1Ledger _ = old;
                Ledger _ = live) {
            old = null;
            live = null;
        }
    }
}
