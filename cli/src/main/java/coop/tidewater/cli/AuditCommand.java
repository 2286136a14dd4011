package coop.tidewater.cli;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.ledger.Audit;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.Genesis;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "audit",
        description = "Check a stopped node's history and state: every signature, certificate and root."
                + " Fails with the first position that differs.")
final class AuditCommand implements Task {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "CONFIG", description = "The node's configuration file.")
    private Path configFile;

    @Override
    public void perform() throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        Genesis genesis = config.readGenesis();
        try (DataFolder data = DataFolder.open(config.dataFolder(), genesis.hash(), config.id())) {
            if (!Files.isDirectory(data.ledger())) {
                throw new CommandException(config.dataFolder() + " holds no ledger yet");
            }
            try (Ledger kept = Ledger.openAtCheckpoint(genesis, RocksStore.open(data.ledger()))) {
                report(audit(kept, config.foundingState(), data.clearScratch()));
            } finally {
                data.clearScratch();
            }
        }
    }

    private static Audit.Report audit(Ledger kept, Optional<Path> foundingState, Path scratch) {
        if (foundingState.isEmpty()) {
            return Audit.of(kept, Optional.empty());
        }
        try (Ledger founded = Ledger.open(kept.genesis(), foundingState, scratch, Cadence.STANDARD, 0)) {
            return Audit.of(kept, Optional.of(founded));
        }
    }

    private void report(Audit.Report report) {
        PrintWriter out = spec.commandLine().getOut();
        out.printf(
                "Nothing differs in the state, or in %d blocks with %d actions, up to position %d.%n",
                report.blocks(), report.actions(), report.newest().position());
        if (report.replayed() < report.blocks()) {
            out.printf(
                    "Only %d of them could be run again from the founding state. The state roots of the rest stand on their certificates.%n",
                    report.replayed());
        }
        out.flush();
    }
}
