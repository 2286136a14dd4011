package coop.tidewater.node;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.migrate.V1Log;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.net.VersionProbe;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.Governance;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Holds a node back from a data folder of version 1 until the network has left that version. Once the folder is carried over, the old
 * release refuses it. A node that has missed the end cannot be told from one that is started too early, except by its peers.
 */
final class WaitForTheMove {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());
    private static final Duration ASKING_PERIOD = Duration.ofMillis(500);
    private static final int QUESTIONS_PER_WARNING = 120;

    /** A node that is only late has its proof by then. */
    private static final int QUESTIONS_BEFORE_WARNING = 4;

    private static final String ADVICE =
            "this data folder is of version 1, which this release does not run, and no peer has shown that the"
                    + " network has moved to version 2. The node waits for that, and has changed nothing. If the network still runs version 1,"
                    + " start the old release again. If it has stopped, carry it over by a rescue. CHANGELOG.md has the steps";

    private WaitForTheMove() {}

    /** @param isRestored is noted at once, since the node may be killed while it waits */
    static void ifNeeded(NodeConfig config, boolean isRestored) {
        Genesis genesis = config.readGenesis();
        if (!Version.isRetired(genesis.roster().version())) {
            return;
        }
        try {
            DataFolder.requireOwnedByThisUser(config.dataFolder());
            try (DataFolder data = DataFolder.open(config.dataFolder(), genesis.hash(), config.id())) {
                if (isRestored) {
                    data.declare(DataFolder.Origin.RESTORED);
                }
                if (Version.isRetired(data.version())) {
                    awaitProof(config, genesis, data);
                    data.raiseVersion(Version.oldest());
                }
                carryOverWithTheEnding(config, genesis, data);
            }
        } catch (IOException e) {
            throw SetupException.cannot("use the data folder " + config.dataFolder(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SetupException("interrupted while waiting for the move to version 2", e);
        }
    }

    /** Until this returns the ledger is still version 1's, so a node that is killed meanwhile comes here again. */
    private static void carryOverWithTheEnding(NodeConfig config, Genesis genesis, DataFolder data) throws IOException {
        try {
            data.carryOver(genesis, ledger -> {
                if (ledger.canApply() && Version.isRetired(ledger.roster().version())) {
                    fetchEnding(config, genesis, data, ledger);
                }
            });
        } catch (StoreException | UnprovedException e) {
            // The node finds the same as it starts, and knows what to do about it.
            LOG.log(WARNING, "its ledger is not carried over yet: " + e.getMessage());
        }
    }

    private static void fetchEnding(NodeConfig config, Genesis genesis, DataFolder data, V1Ledger ledger) {
        Lineage known = Lineage.of(genesis).then(ledger.epochChanges(0, Integer.MAX_VALUE));
        try (var probe = new VersionProbe(config, known, ledger.governance())) {
            probe.start();
            new MissedEnding(
                            ledger,
                            V1Log.read(data.version1Events(), genesis.hash()).events(),
                            probe)
                    .fetch();
        } catch (IOException e) {
            throw SetupException.cannot("read the event log in " + config.dataFolder(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SetupException("interrupted while fetching the last blocks of version 1", e);
        }
    }

    private static void awaitProof(NodeConfig config, Genesis genesis, DataFolder data)
            throws IOException, InterruptedException {
        Lineage known = Lineage.of(genesis);
        Optional<Governance> governance = Optional.empty();
        try {
            if (V1Ledger.isIn(data.ledger())) {
                try (V1Ledger copy = V1Ledger.open(genesis, data.copyLedgerToScratch())) {
                    known = known.then(copy.epochChanges(0, Integer.MAX_VALUE));
                    governance = copy.governance();
                }
            } else if (DataFolder.hasLedger(config.dataFolder())) {
                // It is this release's already, so there is no way back to keep open.
                return;
            }
        } catch (StoreException | UnprovedException e) {
            LOG.log(WARNING, "its ledger does not say where its peers are: " + e.getMessage());
        }
        data.clearScratch();
        if (!Version.isRetired(known.newest().roster().version())) {
            return;
        }
        try (var probe = new VersionProbe(config, known, governance)) {
            probe.start();
            for (int asked = 0; !probe.provesTheMoveWithin(ASKING_PERIOD); asked++) {
                if (asked % QUESTIONS_PER_WARNING == QUESTIONS_BEFORE_WARNING) {
                    LOG.log(WARNING, ADVICE);
                }
            }
        }
        LOG.log(INFO, "its peers have proved that version 1 has ended");
    }
}
