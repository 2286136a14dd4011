package coop.tidewater.node.rescue;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.node.Platform;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.startup.Recovery;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.CertifiedHeader;
import java.nio.file.Path;
import java.util.function.Supplier;

/** A stopped node's ledger, or a copy of it. Where it passes from one version to the next, so does its {@link Engine}. */
final class StoppedLedger implements AutoCloseable {
    private final Supplier<Engine> opener;
    private Engine engine;

    StoppedLedger(Supplier<Engine> opener) {
        this.opener = opener;
        this.engine = opener.get();
    }

    /** The live ledger always has a look, since it is what founds an empty folder and checks the certificates. */
    static StoppedLedger open(NodeConfig config, Genesis genesis, DataFolder data, Path folder, Platform platform) {
        if (V1Ledger.isIn(folder)) {
            V1Ledger.open(genesis, folder).close();
        }
        return new StoppedLedger(() -> {
            Ledger live = Recovery.openLedger(config, genesis, data, folder, platform);
            if (!live.canApply() || !Version.isRetired(live.roster().version())) {
                return new LiveEngine(live);
            }
            live.close();
            return new Version1Engine(genesis, V1Ledger.open(genesis, folder));
        });
    }

    Engine engine() {
        return engine;
    }

    void certify(CertifiedHeader block) {
        engine.certify(block);
        if (engine instanceof Version1Engine
                && !engine.canApply()
                && engine.applied().equals(block.header())) {
            reopen();
        }
    }

    /** It forgets all that is not certified. */
    void reopen() {
        engine.close();
        engine = opener.get();
    }

    @Override
    public void close() {
        engine.close();
    }
}
