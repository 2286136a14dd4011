package coop.tidewater.node.cleanup;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.node.Platform;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.startup.Recovery;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.replica.history.OfflinePruning;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.function.BiPredicate;

/** Prunes a stopped node's ledger to its setting {@code history}. That is how a full disk is freed, on which no checkpoint comes. */
public record DiskPruning(NodeConfig config, Platform platform) {
    public static final String ADVICE =
            "some released history stays whatever the setting 'history' says: shards of it are lacking,"
                    + " so this may be its last copy. If the disk fills up, make room in another way, or accept that risk with 'commons prune --force'";

    /** Drops only what this seat has its shards of, and no period that too many seats doubt. Gives advice if that held anything back. */
    public Optional<String> pruneSafely() throws IOException {
        return withLedger((ledger, shelf) -> OfflinePruning.prune(config.id(), ledger, shelf))
                ? Optional.of(ADVICE)
                : Optional.empty();
    }

    /** Drops what is released, even if this is its last copy. */
    public void pruneByForce() throws IOException {
        withLedger((ledger, _) -> {
            ledger.pruneNow();
            return true;
        });
    }

    private boolean withLedger(BiPredicate<LedgerView, ShardShelf> work) throws IOException {
        Genesis genesis = config.readGenesis();
        DataFolder.requireOwnedByThisUser(config.dataFolder());
        try (DataFolder data = DataFolder.open(config.dataFolder(), genesis.hash(), config.id())) {
            if (!Files.isDirectory(data.ledger())) {
                return false;
            }
            if (data.awaitsTheMove(genesis)) {
                throw new SetupException(
                        config.dataFolder()
                                + " is of version 1, which this release does not prune. Nothing is changed. Prune it after the move: see CHANGELOG.md");
            }
            data.mendTornLedger();
            data.carryOver(genesis);
            try (Ledger ledger = Recovery.openLedger(config, genesis, data, platform)) {
                if (!ledger.hasState()) {
                    return false;
                }
                var view = new LedgerView(ledger);
                var shelf = new ShardShelf(new FolderStore(data.shards()));
                shelf.makeRoom(view.periods().sealing().periods());
                return work.test(view, shelf);
            }
        }
    }
}
