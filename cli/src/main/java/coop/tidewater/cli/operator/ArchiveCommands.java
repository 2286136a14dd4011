package coop.tidewater.cli.operator;

import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.archive.RunningArchive;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "archive",
        description =
                "Keep a whole copy of the network's history, until interrupted; or as an operator, propose who does.")
public final class ArchiveCommands implements Task {
    private static final String ACCOUNT = "ACCOUNT";
    private static final Duration REPORT_PERIOD = Duration.ofMinutes(1);

    @Mixin
    private Online nodes;

    @Mixin
    private ArchiveLocation locations;

    @Option(
            names = "--to",
            paramLabel = "PLACE",
            description = "A folder, or s3://bucket/prefix (default: DIR/archive).")
    private @Nullable String destination;

    @Option(
            names = "--seed",
            paramLabel = "PLACE",
            description = "Another archive's folder, bucket or URL, to copy from before asking nodes.")
    private @Nullable String seed;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            defaultValue = "127.0.0.1:8800",
            description = "Where nodes read it (default: ${DEFAULT-VALUE}).")
    private String listen;

    @Option(
            names = "--as",
            paramLabel = "KEY",
            description = "The key of the account that it attests as, once that is listed.")
    private @Nullable String attester;

    // Lets anybody audit the archive by its URL. It is off because the port then shows every payment to all. Turn it on
    // only for a network whose nodes are open too. Journal 682.
    @Option(names = "--open", description = "Serve anybody, and not only seats and listed archives.")
    private boolean isOpen;

    @Override
    public void perform() throws IOException, InterruptedException {
        Home home = nodes.home();
        home.refuseJson();
        Wallet wallet = home.wallet();
        String place = Objects.requireNonNullElse(
                destination, wallet.path().resolve("archive").toString());
        Optional<Archiver.Attester> as = Optional.ofNullable(attester)
                .map(name -> new Archiver.Attester(
                        wallet.account(name), wallet.key(name).secret(), Archiver.ATTESTATION_PERIOD, _ -> {}));
        Wallet.Network network = nodes.network();
        Optional<ArchiveReader> other = Optional.ofNullable(seed)
                .map(source -> locations.toRead(source, new ArchivePasses(network.id(), wallet::readingKeys)));
        try (var client = wallet.clientOf(network, Archiver.PATIENCE);
                var archive = RunningArchive.start(
                        locations.toWrite(place), Address.parse(listen), other, client, as, isOpen)) {
            home.say("Archiving to " + place + ", and serving it on http://" + listen
                    + ". Ctrl-C stops it; the same command resumes it.");
            while (true) {
                home.say("It holds " + Words.of(archive.archiver().held()) + ".");
                Thread.sleep(REPORT_PERIOD);
            }
        }
    }

    @Command(name = "show", description = "Show the listed archives, and how far each has attested.")
    void show(@Mixin Online online) throws IOException {
        Home home = online.home();
        try (Session session = online.open()) {
            Governance governance = session.governance();
            Archives archives = governance.archives();
            home.tell(json -> json.set(
                    "archives",
                    Json.ofRecord(governance, session.lastReadMillis()).get("archives")));
            home.say(Words.of(archives) + " (Proved at " + session.asOf() + ".)");
            for (Archives.Archive archive : archives.listed()) {
                home.say("  " + AccountName.of(archive.account()) + " at " + archive.address()
                        + (archive.attestedMillis() == 0
                                ? " has not attested yet"
                                : " held " + Words.of(archive.attested()) + " at "
                                        + Words.time(archive.attestedMillis())));
            }
        }
    }

    @Command(name = "admit", description = "Propose to list an archive, or to give it a new address.")
    void admit(
            @Mixin Proposing proposing,
            @Parameters(paramLabel = ACCOUNT, description = "The one that it attests as.") String account,
            @Parameters(paramLabel = "URL", description = "Where nodes read it.") String url)
            throws IOException {
        String address = url.replaceAll("/$", "");
        Archives.Archive.requireAddress(address);
        proposing.propose(
                (_, acting, _) -> new Change.SetArchive(acting.wallet().account(account), address));
    }

    @Command(name = "remove", description = "Propose to strike an archive off.")
    void remove(@Mixin Proposing proposing, @Parameters(paramLabel = ACCOUNT) String account) throws IOException {
        proposing.propose(
                (_, acting, _) -> new Change.SetArchive(acting.wallet().account(account), ""));
    }

    @Command(
            name = "require",
            description =
                    "Propose how many archives must hold a thing, beside the seats, before nodes drop it. Without a vote it is 0.")
    void require(@Mixin Proposing proposing, @Parameters(paramLabel = "COUNT") int count) throws IOException {
        proposing.propose((_, _, _) -> new Change.RequireArchives(count));
    }

    @Command(
            name = "release",
            description =
                    "If a period can never be sealed: propose that nodes may drop all history so far. What is not sealed may then be lost for good.")
    void release(@Mixin Proposing proposing) throws IOException {
        proposing.propose((session, _, _) -> {
            session.governance(); // Any answer tells of the last restart.
            Committee newest =
                    session.client().verifier().lineage().orElseThrow().newest();
            return Change.ReleaseHistory.in(newest);
        });
    }
}
