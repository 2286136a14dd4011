package coop.tidewater.cli.audit;

import coop.tidewater.cli.operator.ArchiveLocation;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.ledger.Audit;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.archive.Gaps;
import coop.tidewater.ledger.history.ShardAudit;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.migrate.Replayer;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.migrate.VersionedJudge;
import coop.tidewater.node.archive.ArchiveAudit;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Post;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "audit",
        description =
                "Check a stopped node's history, shards and state, or an archive from the genesis: every signature, certificate and root."
                        + " Fails with the first position that differs.")
public final class AuditCommand implements Task {
    @Spec
    private CommandSpec spec;

    @Mixin
    private Home home;

    @Mixin
    private ArchiveLocation locations;

    @Parameters(
            paramLabel = "WHAT",
            description = "A node's configuration file; or an archive's folder, s3://bucket/prefix or URL.")
    private String subject;

    @Option(
            names = "--network",
            paramLabel = "ID",
            description = "The archive's network (default: the one that DIR is connected to).")
    private @Nullable String network;

    @Option(
            names = "--founding-state",
            paramLabel = "FOLDER",
            description = "With it, an archive's blocks are all run again, in a folder under DIR.")
    private @Nullable Path founding;

    @Override
    public void perform() throws IOException {
        if (subject.contains("://") || Files.isDirectory(Path.of(subject))) {
            auditArchive();
        } else {
            auditNode(NodeConfig.read(Path.of(subject)));
        }
    }

    private void auditArchive() throws IOException {
        Hash id = network == null ? home.wallet().network().id() : Hash.fromHex(network);
        var audit = new ArchiveAudit(locations.toRead(subject, new ArchivePasses(id, home.wallet()::readingKeys)), id);
        ArchiveAudit.Report report = founding == null ? audit.run(Optional.empty()) : replay(audit, founding);
        home.say("The archive holds " + report.pages() * Post.PER_PAGE + " posts, as certified, and no erased text.");
        home.say("Its statements' lines are those of the blocks up to " + report.linesHeight() + ".");
        sayLeftOut("the blocks", report.leftOut().blocks());
        sayLeftOut("the pages of posts", report.leftOut().pages());
        sayLeftOut("the statements' lines of the blocks", report.leftOut().lines());
        if (audit.hasUnprovedChains()) {
            confirmChains(audit);
        }
        report(report.blocks());
    }

    private void confirmChains(ArchiveAudit audit) throws IOException {
        String chains = "Where each account's lines go on from after that is ";
        if (network != null) {
            home.say(chains + "the archive's own word. Without --network, the nodes are asked.");
            return;
        }
        Wallet.Network connected = home.wallet().network();
        try (var nodes = home.wallet().clientOf(connected, Archiver.PATIENCE)) {
            audit.confirmChains(nodes);
            home.say(chains + "proved by the nodes.");
        } catch (CompletionException e) {
            home.say(chains + "the archive's own word, which no node confirms: " + e.getMessage());
        }
    }

    private void sayLeftOut(String what, Gaps gaps) {
        if (!gaps.isEmpty()) {
            home.say("It lacks " + what + " " + gaps + ", which a vote has let go.");
        }
    }

    private ArchiveAudit.Report replay(ArchiveAudit audit, Path foundingState) throws IOException {
        Path folder =
                Files.createTempDirectory(Files.createDirectories(home.wallet().path()), "audit");
        try (var founded = new Replayer(audit.genesis(), foundingState, folder)) {
            return audit.run(Optional.of(founded));
        } finally {
            try (Stream<Path> files = Files.walk(folder)) {
                files.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
            }
        }
    }

    private void auditNode(NodeConfig config) throws IOException {
        Genesis genesis = config.readGenesis();
        DataFolder.requireOwnedByThisUser(config.dataFolder());
        try (DataFolder data = DataFolder.open(config.dataFolder(), genesis.hash(), config.id())) {
            if (!Files.isDirectory(data.ledger())) {
                throw new CommandException(config.dataFolder() + " holds no ledger yet");
            }
            Path scratch = data.clearScratch();
            try {
                Path copy = ledgerToRead(data);
                Audit.Report report;
                boolean mayHaveShards;
                try (Ledger kept = Ledger.openAtCheckpoint(genesis, RocksStore.open(copy))) {
                    report = audit(kept, config.foundingState(), scratch);
                    mayHaveShards = !Version.isRetired(kept.roster().version());
                }
                if (mayHaveShards) {
                    auditShards(config, genesis, copy, data.shards());
                }
                report(report);
            } finally {
                data.clearScratch();
            }
        }
    }

    /** By the newest state, and not the checkpoint's: periods may have been sealed, or coded again, since. */
    private void auditShards(NodeConfig config, Genesis genesis, Path ledger, Path shards) {
        try (Ledger newest = Ledger.open(genesis, RocksStore.open(ledger))) {
            long periods =
                    new ShardAudit(config.id(), new LedgerView(newest), new ShardShelf(new FolderStore(shards))).run();
            if (periods > 0) {
                home.say("It has its shards of " + periods + " periods of history, as sealed.");
            }
        }
    }

    /** An audit changes nothing, so it reads a copy, in which what a loss of power has torn is mended as a start would. */
    private static Path ledgerToRead(DataFolder data) throws IOException {
        Path copy = data.copyLedgerToScratch();
        try {
            RocksStore.requireSound(copy);
        } catch (StoreException e) {
            RocksStore.requireSound(data.ledger()); // Its error names the node's own file.
            throw e;
        }
        if (V1Ledger.isIn(copy)) {
            V1Ledger.handOverUnchecked(copy);
        }
        return copy;
    }

    private Audit.Report audit(Ledger kept, Optional<Path> foundingState, Path scratch) {
        Optional<Replayer> founded =
                foundingState.flatMap(folder -> foundUnlessDamaged(kept.genesis(), folder, scratch));
        try {
            return Audit.of(kept, founded.map(Audit.Rules.class::cast), new VersionedJudge());
        } finally {
            founded.ifPresent(Replayer::close);
        }
    }

    private Optional<Replayer> foundUnlessDamaged(Genesis genesis, Path foundingState, Path scratch) {
        try {
            return Optional.of(new Replayer(genesis, foundingState, scratch));
        } catch (StoreException e) {
            if (!e.isDamage()) {
                throw e;
            }
            home.say("The founding state in " + foundingState
                    + " is damaged: put it back from the backup. The ledger is checked without it.");
            return Optional.empty();
        }
    }

    private void report(Audit.Report report) {
        home.tell(json -> json.put("blocks", report.blocks())
                .put("actions", report.actions())
                .put("replayed", report.replayed())
                .put("position", report.newest().position()));
        PrintWriter out = spec.commandLine().getOut();
        out.printf(
                "Nothing differs in %d blocks with %d actions, up to position %d.%n",
                report.blocks(), report.actions(), report.newest().position());
        if (report.replayed() < report.blocks()) {
            out.printf(
                    "Only %d of them could be run again from the founding state. The state roots of the rest stand on their certificates.%n",
                    report.replayed());
        }
        out.flush();
    }
}
