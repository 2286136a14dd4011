package coop.tidewater.node.startup;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Head;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.migrate.V1Log;
import coop.tidewater.node.Node;
import coop.tidewater.node.Platform;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.LastSigned;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.log.CorruptLogException;
import coop.tidewater.node.log.EventLog;
import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.node.runtime.PayloadSpill;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.replica.host.Start;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The event log as a starting node finds it, and the way to its ledger. */
public record Recovery(FolderDisk disk, EventLog log, List<Event> events, boolean diskIsOriginal) {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    /** @param isRestored the operator's word that the folder may lack what the node has signed */
    public static Recovery of(
            DataFolder data, LastSigned lastSigned, Hash network, boolean isRestored, Platform platform)
            throws IOException {
        // The folder's note also holds for keys that the node changes over to.
        if (isRestored || lastSigned.isInDoubt()) {
            data.declare(DataFolder.Origin.RESTORED);
        }
        if (isRestored) {
            lastSigned.doubt();
        }
        try {
            return read(data, lastSigned, network, platform);
        } catch (CorruptLogException damage) {
            data.declare(DataFolder.Origin.RESTORED);
            LOG.log(
                    WARNING,
                    damage.getMessage() + "; it is kept in " + data.aside().setEventsAside() + ". Check the disk");
            return read(data, lastSigned, network, platform);
        }
    }

    /**
     * A log is trimmed to its ledger. If that was deleted or put back since, the node may start in an epoch of which it has forgotten
     * all, though its log holds the last thing that it signed.
     */
    public long firstRememberedEpoch() {
        return diskIsOriginal ? log.firstOwnEpoch() : Start.NO_EPOCH;
    }

    /** A log of epochs that a rescue gave up would keep the node waiting for its ledger to get there. It comes back as after a lost disk. */
    public static void abandonLog(NodeConfig config, DataFolder data, long firstEpoch) throws IOException {
        data.declare(DataFolder.Origin.RESTORED);
        lastSignedOf(config).abandonFrom(firstEpoch);
        data.aside().setEventsAside();
    }

    /** Of a node that has stopped. */
    public static List<Event> loggedEvents(NodeConfig config, DataFolder data, Hash network, Platform platform)
            throws IOException {
        Recovery found = of(data, lastSignedOf(config), network, false, platform);
        found.disk().close();
        return found.events();
    }

    private static LastSigned lastSignedOf(NodeConfig config) throws IOException {
        return LastSigned.read(
                config.keyFile(), NodeKeys.read(config.keyFile()).nodeKey().publicKey());
    }

    public static Ledger openLedger(NodeConfig config, Genesis genesis, DataFolder data, Platform platform) {
        return openLedger(config, genesis, data, data.ledger(), platform);
    }

    public static Ledger openLedger(
            NodeConfig config, Genesis genesis, DataFolder data, Path folder, Platform platform) {
        Ledger ledger = unloadedLedger(config, genesis, data, folder, platform);
        try {
            requireCertified(ledger.load(), ledger);
            return ledger;
        } catch (RuntimeException e) {
            ledger.close();
            throw e;
        }
    }

    public static Ledger unloadedLedger(
            NodeConfig config, Genesis genesis, DataFolder data, Path folder, Platform platform) {
        // The founding state shares its files with the store, so it may be what was damaged.
        Optional<Path> founding =
                config.foundingState().filter(_ -> !data.aside().hasDamagedLedger());
        return platform.openLedger(config, genesis, founding, folder);
    }

    /** The folder may be a copy of another co-op's. A ledger checks its state only against the newest block that it holds. */
    public static void requireCertified(Head head, Ledger ledger) {
        try {
            Lineage lineage = Lineage.of(ledger.genesis()).then(ledger.epochChanges(0, Integer.MAX_VALUE));
            UnprovedException.check(lineage.certifies(head.block()), "its certificate does not hold");
        } catch (UnprovedException e) {
            throw StoreException.damaged(
                    "the ledger's newest block is not certified by rosters that follow from the genesis: "
                            + e.getMessage());
        }
    }

    private static Recovery read(DataFolder data, LastSigned lastSigned, Hash network, Platform platform)
            throws IOException {
        var disk = new FolderDisk(data.events());
        var events = new ArrayList<Event>();
        var spill = new PayloadSpill(data.spilledPayloads(), platform.memory().payloadBytes(), Runnable::run);
        EventLog log = EventLog.open(disk, network, platform.logSegmentBytes(), platform.random(), event -> {
            spill.admitted(event);
            events.add(event);
        });
        lastSigned.catchUpWith(log.ownNewest());
        boolean isOriginal =
                (lastSigned.isCoveredBy(log.ownNewest()) && data.origin().remembers(log.ownNewest() != null))
                        || (log.ownNewest() == null && endsWithVersion1sLog(data, lastSigned, network));
        return new Recovery(disk, log, events, isOriginal);
    }

    /** Until the node signs in version 2, the last thing that it has signed is in the log that was carried over. */
    private static boolean endsWithVersion1sLog(DataFolder data, LastSigned lastSigned, Hash network)
            throws IOException {
        V1Log old = V1Log.read(data.version1Events(), network);
        old.damage().forEach(damage -> LOG.log(WARNING, damage + ". Check the disk"));
        return old.damage().isEmpty()
                && old.ownNewest().filter(lastSigned::isCoveredInVersion1By).isPresent()
                && data.origin().remembers(true);
    }
}
