package coop.tidewater.cli.operator;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.demo.LocalMove;
import coop.tidewater.cli.demo.LocalUpgrade;
import coop.tidewater.cli.demo.NodeProcesses;
import coop.tidewater.cli.demo.Ports;
import coop.tidewater.cli.founding.SharedFolder;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.Patience;
import coop.tidewater.node.archive.RunningArchive;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.Version;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Run a network on this machine, with a few funded members, until interrupted.")
public final class UpCommand implements Task {
    private static final int DEFAULT_NODES = 4;
    /** A node starts by asking its peers where the network is, so it needs one. */
    private static final int MIN_NODES = 2;

    private static final int MAX_NODES = 100;
    private static final Duration UPGRADE_TIMEOUT = Duration.ofMinutes(1);

    @Mixin
    private Home home;

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes (default: 4, or as many as DIR has).")
    private @Nullable Integer nodes;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            defaultValue = "8700",
            description = "Node i serves HTTP on PORT + i (default: ${DEFAULT-VALUE}).")
    private int port;

    @Option(
            names = "--days-ahead",
            paramLabel = "N",
            description =
                    "Set the nodes' clocks ahead, to try a recovery's delay or next month's rent. The ledger's time never goes back.")
    private double daysAhead;

    // Shows what members of a real network can read. It is off so that curl and the examples need no key. Journal 682.
    @Option(
            names = "--private",
            description = "Show each account only to those who may read it, as a real network does.")
    private boolean isPrivate;

    @Option(
            names = "--unit",
            paramLabel = "NAME",
            description = "What a new network counts in, such as EUR or hour/hours (default: credits).")
    private @Nullable String unitNames;

    @Option(names = "--decimals", paramLabel = "N", description = "How many its amounts have, from 0 to 6.")
    private @Nullable Integer decimals;

    @Override
    public void perform() throws IOException, InterruptedException {
        home.refuseJson();
        var demo = new DemoNetwork(
                home.wallet(),
                Duration.ofMillis(Math.round(daysAhead * Duration.ofDays(1).toMillis())),
                isPrivate);
        Optional<Genesis> existing = demo.genesis();
        List<NodeFolder> folders = existing.isPresent() ? resume(demo, existing.get()) : found(demo);
        try (var processes = new NodeProcesses(folders)) {
            home.say((existing.isPresent() ? "Resuming" : "Starting") + " " + folders.size() + " nodes in "
                    + home.wallet().path() + " ...");
            processes.awaitServing(home.wallet().network());
            if (existing.filter(genesis -> genesis.roster().version() < Version.newest())
                    .isPresent()) {
                upgrade();
            }
            Optional<RunningArchive> archive = startArchive(demo);
            try {
                welcome(processes, archive.map(_ -> demo.archiveFolder()));
                processes.awaitEnd(home::say);
            } finally {
                archive.ifPresent(RunningArchive::close);
            }
        }
    }

    /** The network works in its old version too, and the next start tries again. */
    private void upgrade() throws IOException {
        try (var session =
                new Session(home, home.wallet().network(), Patience.STANDARD.givingUpAfter(UPGRADE_TIMEOUT), true)) {
            var upgrade = new LocalUpgrade(home.wallet(), session);
            if (upgrade.isDue()) {
                home.say("Upgrading the network to version " + Version.newest() + " ...");
                upgrade.carryOut();
            }
        } catch (CommandException | SetupException | CompletionException e) {
            home.warn("the network was not upgraded, see 'commons roster upgrade': " + Words.explain(e));
        }
    }

    /** The network works without it, and only drops nothing. */
    private Optional<RunningArchive> startArchive(DemoNetwork demo) {
        try {
            return demo.startArchive();
        } catch (IOException | CompletionException e) {
            home.warn("its archive does not run: " + Words.explain(e));
            return Optional.empty();
        }
    }

    private List<NodeFolder> found(DemoNetwork demo) throws IOException {
        int count = Objects.requireNonNullElse(nodes, DEFAULT_NODES);
        if (count < MIN_NODES || count > MAX_NODES) {
            throw new CommandException("--nodes is from " + MIN_NODES + " to " + MAX_NODES);
        }
        Ports ports = Ports.claim(port, count);
        return demo.found(ports, Optional.of(ports.spare()), unit());
    }

    private Unit unit() {
        return SharedFolder.unitOf(Optional.ofNullable(unitNames), Optional.ofNullable(decimals));
    }

    private List<NodeFolder> resume(DemoNetwork demo, Genesis genesis) throws IOException {
        int count = genesis.roster().size();
        if (nodes != null && nodes != count) {
            throw new CommandException(home.wallet().path() + " holds a network of " + count
                    + " nodes; delete it, or choose another --dir");
        }
        if ((unitNames != null || decimals != null) && !unit().equals(genesis.unit())) {
            throw new CommandException(home.wallet().path() + " holds a network that counts in steps of "
                    + genesis.unit().format(1) + "; choose another --dir");
        }
        List<NodeFolder> folders = demo.resume(genesis, Ports.claim(port, count));
        var move = new LocalMove(home.wallet().path(), folders);
        if (move.isDue(genesis)) {
            home.say("Carrying the network over from version 1 to version 2 ...");
            move.carryOut();
        }
        return folders;
    }

    private void welcome(NodeProcesses processes, Optional<Path> archive) throws IOException {
        Wallet wallet = home.wallet();
        home.say("\nNetwork " + wallet.network().id() + " is up.");
        List<Endpoint> addresses = wallet.network().nodes();
        for (int id = 0; id < addresses.size(); id++) {
            home.say("  node " + id + "  http://" + addresses.get(id) + "/  process " + processes.pid(id));
        }
        archive.ifPresent(folder -> home.say("  archive  " + folder));
        home.say("\nMembers: "
                + DemoNetwork.MEMBERS.stream()
                        .filter(wallet::hasKey)
                        .map(name -> name + " (" + AccountName.of(wallet.account(name)) + ")")
                        .collect(Collectors.joining(", "))
                + ". Their keys are in " + wallet.path().resolve("keys") + ".");
        home.say("\nIn another terminal, try:");
        if (!wallet.path().equals(Path.of(".commons"))) {
            home.say("  export COMMONS_DIR='" + wallet.path().toAbsolutePath() + "'");
        }
        home.say("""
                  ./commons pay bob 25 --as alice
                  ./commons balance bob
                  ./commons space post 0 "Hello, everyone" --as carol
                  ./commons space read 0
                  ./commons status

                Ctrl-C stops the network. The same command resumes it.""");
    }
}
