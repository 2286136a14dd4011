package coop.tidewater.node.rescue;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.migrate.V1Log;
import coop.tidewater.node.Platform;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.LastSigned;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.startup.Recovery;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A stopped node's keys, folder and event log, as a rescue uses them. It holds the folder's lock. */
record StoppedNode(
        NodeConfig config,
        Platform platform,
        Genesis genesis,
        NodeKeys keys,
        DataFolder data,
        LastSigned lastSigned,
        LoggedEvents logged)
        implements AutoCloseable {
    /** Nodes that ran until the network stopped are a few blocks apart. One that is further behind goes by the others' word. */
    private static final int OFFERED_BLOCKS = 64;

    static StoppedNode open(NodeConfig config, Platform platform) throws IOException {
        Genesis genesis = config.readGenesis();
        NodeKeys keys = NodeKeys.read(config.keyFile());
        DataFolder.requireOwnedByThisUser(config.dataFolder());
        DataFolder data = DataFolder.open(config.dataFolder(), genesis.hash(), config.id());
        try {
            data.mendTornLedger();
            LastSigned lastSigned =
                    LastSigned.read(config.keyFile(), keys.nodeKey().publicKey());
            var logged = new LoggedEvents(
                    V1Log.isIn(data.events())
                            ? List.of()
                            : recover(data, lastSigned, genesis, platform).events(),
                    V1Log.read(data.version1Events(), genesis.hash()).events());
            return new StoppedNode(config, platform, genesis, keys, data, lastSigned, logged);
        } catch (IOException | RuntimeException e) {
            data.close();
            throw e;
        }
    }

    int id() {
        return config.id();
    }

    Hash network() {
        return genesis.hash();
    }

    boolean diskIsOriginal() throws IOException {
        return recover(data, lastSigned, genesis, platform).diskIsOriginal();
    }

    private static Recovery recover(DataFolder data, LastSigned lastSigned, Genesis genesis, Platform platform)
            throws IOException {
        Recovery recovery = Recovery.of(data, lastSigned, genesis.hash(), false, platform);
        recovery.disk().close();
        return recovery;
    }

    /**
     * A ledger cannot go back. If it took in a late disk's blocks, it could no longer reach a restart that others are locked on. And until
     * a node of version 1 locks, its old release can still run it.
     */
    StoppedLedger openCopyOfLedger() throws IOException {
        return StoppedLedger.open(config, genesis, data, data.copyLedgerToScratch(), platform);
    }

    StoppedLedger openLedger() {
        return StoppedLedger.open(config, genesis, data, data.ledger(), platform);
    }

    interface Use {
        boolean of(StoppedLedger ledger) throws IOException;
    }

    /** With a copy of the ledger that is lent in the folder. False if there is none, or it is damaged: anybody may have put it there. */
    boolean withLentLedger(RescueFolder folder, Consumer<String> say, Use use) throws IOException {
        if (!Files.isDirectory(folder.lentLedger())) {
            return false;
        }
        try (var lent = StoppedLedger.open(config, genesis, data, data.borrowLedger(folder.lentLedger()), platform)) {
            return use.of(lent);
        } catch (StoreException | DivergenceException unsound) {
            say.accept(folder.lentLedger() + " is passed over: " + unsound.getMessage());
            return false;
        }
    }

    /** Says whether the node's own ledger has reached that one's newest block. */
    boolean mergeFrom(Ledger lent) {
        try (Ledger own = Recovery.openLedger(config, genesis, data, platform)) {
            return new LedgerMerge(own, lent).run();
        }
    }

    /** From here on no release that runs a retired version takes the folder. */
    void carryOver() throws IOException {
        data.carryOver(genesis);
        data.raiseVersion(Version.oldest());
    }

    byte[] ownRemains(StoppedLedger ledger) {
        Engine engine = ledger.engine();
        long height = engine.certified().header().height();
        List<Block> blocks = LongStream.rangeClosed(Math.max(1, height - OFFERED_BLOCKS + 1), height)
                .mapToObj(engine::block)
                .flatMap(Optional::stream)
                .toList();
        return Remains.encode(engine.lineage().changes(), engine.certified(), blocks, logged);
    }

    /** A node may have run beyond a decided end of the epoch, and then lost its certificate. It has nothing left to give up there. */
    boolean hasGoneThrough(RescuePlan plan) {
        return !plan.beginsAFreshEpoch()
                && lastSigned.hasRunIn(plan.restart().nextEpoch())
                && lastSigned.firstEpoch() <= plan.restart().epoch();
    }

    Hash hashOf(BlockHeader header) {
        return header.hash(genesis.hash());
    }

    Optional<RescueLock> bindingLock(RescueFolder folder, Roster newest) throws IOException {
        Optional<RescueLock> lock = RescueLock.read(data);
        return lock.isPresent()
                        && lock.get()
                                .binds(
                                        newest.epoch(),
                                        folder.endorsements(lock.get().roster()))
                ? lock
                : Optional.empty();
    }

    @Override
    public void close() throws IOException {
        try (data) {
            data.clearScratch();
        }
    }
}
