package coop.tidewater.node.startup;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.migrate.V1Event;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.migrate.V1Log;
import coop.tidewater.node.Node;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.LastSigned;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.net.VersionProbe;
import coop.tidewater.node.rescue.LateDisk;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.Governance;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Holds a node back from a data folder of version 1 until the network has left that version. Once the folder is carried over, the old
 * release refuses it. A node that has missed the end cannot be told from one that is started too early, except by its peers.
 */
public final class WaitForTheMove {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());
    private static final Duration ASKING_PERIOD = Duration.ofMillis(500);
    private static final int QUESTIONS_PER_WARNING = 120;

    /** A node that is only late has its proof by then. */
    private static final int QUESTIONS_BEFORE_WARNING = 5;

    private static final String ADVICE =
            "this data folder is of version 1, which this release does not run, and no peer has shown that the"
                    + " network has moved to version 2. The node waits for that, and has changed nothing. If the network still runs version 1,"
                    + " start the old release again. If it has stopped, carry it over by a rescue. CHANGELOG.md has the steps";

    private final NodeConfig config;
    private final Genesis genesis;
    private final DataFolder data;

    private boolean hasSavedGivenUp;
    private boolean hasSoughtTheEnd;

    /** A copy cannot go back from the blocks that it has run. */
    private boolean needsAnotherCopy;

    // What it knows of its peers.
    private Lineage known;
    private Optional<Governance> governance = Optional.empty();

    private WaitForTheMove(NodeConfig config, Genesis genesis, DataFolder data) {
        this.config = config;
        this.genesis = genesis;
        this.data = data;
        this.known = Lineage.of(genesis);
    }

    /** @param isRestored is noted at once, since the node may be killed while it waits */
    public static void ifNeeded(NodeConfig config, boolean isRestored) {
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
                new WaitForTheMove(config, genesis, data).carryOver();
            }
        } catch (IOException e) {
            throw SetupException.cannot("use the data folder " + config.dataFolder(), e);
        }
    }

    /**
     * A node that is on time loads its ledger once. One that is early deletes that copy before it waits, since the old release would leave its texts
     * on the disk. Until this returns the ledger is still version 1's, so a node that is killed meanwhile comes here again.
     */
    private void carryOver() throws IOException {
        if (triesCarryingOver()) {
            data.raiseVersion(Version.oldest());
        } else if (Version.isRetired(data.version())) {
            for (int questions = QUESTIONS_BEFORE_WARNING;
                    !learnsOfTheMove(questions);
                    questions = QUESTIONS_PER_WARNING) {
                LOG.log(WARNING, ADVICE);
            }
            triesCarryingOver();
        }
    }

    /** Says whether there is a ledger, and it is this release's now. */
    private boolean triesCarryingOver() throws IOException {
        try {
            boolean hasLedger = V1Ledger.isIn(data.ledger()) || DataFolder.hasLedger(config.dataFolder());
            boolean isCarriedOver;
            do {
                needsAnotherCopy = false;
                isCarriedOver = hasLedger && data.carryOver(genesis, this::takeToTheEnd);
            } while (needsAnotherCopy);
            return isCarriedOver;
        } catch (StoreException | UnprovedException e) {
            // The node finds the same as it starts, and knows what to do about it.
            LOG.log(WARNING, "its ledger is not carried over yet: " + e.getMessage());
            return false;
        }
    }

    private boolean takeToTheEnd(V1Ledger ledger) throws IOException {
        known = Lineage.of(genesis).then(ledger.epochChanges(0, Integer.MAX_VALUE));
        governance = ledger.governance();
        boolean lacksTheEnd =
                ledger.canApply() && Version.isRetired(ledger.roster().version());
        if (lacksTheEnd && !hasSoughtTheEnd) {
            hasSoughtTheEnd = true;
            if (!isProvedByAPeer(QUESTIONS_BEFORE_WARNING)) {
                return certifiesTheEndAgain(ledger);
            }
            data.raiseVersion(Version.oldest());
        }
        if (!learnsOfTheMove(QUESTIONS_BEFORE_WARNING)) {
            return false;
        }
        if (lacksTheEnd) {
            try (var probe = new VersionProbe(config, known, governance)) {
                probe.start();
                List<V1Event> logged =
                        V1Log.read(data.version1Events(), genesis.hash()).events();
                var ending = new MissedEnding(ledger, logged, probe);
                Lineage history = ending.awaitHistory();
                Optional<Long> givenUp = firstGivenUpHeight(history).filter(_ -> !hasSavedGivenUp);
                if (givenUp.isPresent()) {
                    new LateDisk(genesis, ledger, logged)
                            .saveFrom(givenUp.get(), config.dataFolder())
                            .ifPresent(advice -> LOG.log(WARNING, advice));
                    hasSavedGivenUp = true;
                    needsAnotherCopy = true;
                    return false;
                }
                ending.fetch(history);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new SetupException("interrupted while fetching the last blocks of version 1", e);
            }
        }
        return true;
    }

    /** Of the blocks that the log may decide in the ledger's epoch. */
    private Optional<Long> firstGivenUpHeight(Lineage history) {
        return known.partsFrom(history).isPresent()
                ? Optional.of(0L)
                : history.endOf(known.id().number())
                        .filter(EpochChange::isRestart)
                        .map(restart -> restart.lastBlock().header().height());
    }

    /** From its folder, or from a peer within so many questions. If it does, the old release takes the folder no more. */
    private boolean learnsOfTheMove(int questions) throws IOException {
        if (Version.isRetired(data.version())
                && Version.isRetired(known.newest().roster().version())
                && !isProvedByAPeer(questions)) {
            return false;
        }
        data.raiseVersion(Version.oldest());
        return true;
    }

    private boolean isProvedByAPeer(int questions) {
        try (var probe = new VersionProbe(config, known, governance)) {
            probe.start();
            boolean isProved = IntStream.range(0, questions).anyMatch(_ -> provesTheMove(probe));
            if (isProved) {
                LOG.log(INFO, "its peers have proved that version 1 has ended");
            }
            return isProved;
        }
    }

    /** If the log decides the end, it waits for the other signers, or for a peer that has the certificates after all. */
    private boolean certifiesTheEndAgain(V1Ledger ledger) throws IOException {
        NodeKeys keys = NodeKeys.read(config.keyFile());
        List<BlockHeader> decided = ledger.applyDecided(
                V1Log.read(data.version1Events(), genesis.hash()).events(), _ -> false);
        long firstEpochToSign =
                LastSigned.read(config.keyFile(), keys.nodeKey().publicKey()).firstEpoch();
        if (Version.isRetired(ledger.roster().version())
                || firstEpochToSign > known.id().number()) {
            needsAnotherCopy = !Version.isRetired(data.version());
            return false;
        }
        var ending = new UnsavedEnding(ledger, known.newest(), decided);
        try (var probe = new VersionProbe(config, known, governance)) {
            probe.start(ending.sign(config.id(), keys.blockKey()), ending::hear);
            for (int asked = 1; !ending.triesCertifying(); asked++) {
                if (provesTheMove(probe)) {
                    data.raiseVersion(Version.oldest());
                    needsAnotherCopy = true;
                    return false;
                }
                if (asked % QUESTIONS_PER_WARNING == 4 * QUESTIONS_BEFORE_WARNING) {
                    LOG.log(
                            WARNING,
                            "waiting for the other signers of version 1's last block to start this release. If too few come back,"
                                    + " a rescue makes it again from the event logs. CHANGELOG.md has the steps");
                }
            }
        }
        LOG.log(INFO, "the last blocks of version 1 are certified again");
        return true;
    }

    private static boolean provesTheMove(VersionProbe probe) {
        try {
            return probe.provesTheMoveWithin(ASKING_PERIOD);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SetupException("interrupted while waiting for the move to version 2", e);
        }
    }
}
