package coop.tidewater.cli.operator;

import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.OwnNode;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Reading;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.net.VersionProbe;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Governance;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** No release runs both version 1 and version 2, so the network stands still until its nodes are restarted. This lets a script do that. */
@Command(
        name = "await-upgrade",
        description =
                "Beside a node of version 1, wait until that version has ended. Then restart the node with this release.")
final class AwaitUpgradeCommand implements Task {
    private static final Duration POLL_PERIOD = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A node that has halted may still be writing the last block. Without that it only has to fetch a snapshot. */
    private static final Duration LAST_WRITE = Duration.ofSeconds(1);

    /** The command that gives the last approval enacts the upgrade at once. */
    private static final Duration ENACTING = Duration.ofSeconds(10);

    @Mixin
    private Home home;

    @Parameters(paramLabel = "CONFIG", description = "The configuration file of your node.")
    private Path configFile;

    private volatile Optional<Governance> governance = Optional.empty();

    /** When the upgrade was last seen to lack approvals. */
    private volatile long undecidedNanos = System.nanoTime() - ENACTING.toNanos();

    @Override
    public void perform() throws InterruptedException {
        NodeConfig config = NodeConfig.read(configFile);
        Genesis genesis = config.readGenesis();
        // Found out now, and not at the moment of the move.
        var _ = NodeKeys.read(config.keyFile());
        home.say("Waiting for version 1 to end ...");
        List<Endpoint> own = List.of(OwnNode.endpoint(config));
        try (var client = LedgerClient.of(genesis.hash(), own, new Patience(TIMEOUT, TIMEOUT))) {
            while (!hasEnded(client, config, genesis)) {
                Thread.sleep(POLL_PERIOD);
            }
        }
        home.say("Restart the node with this release now.");
    }

    private boolean hasEnded(LedgerClient client, NodeConfig config, Genesis genesis) throws InterruptedException {
        Optional<NodeStatus> status = statusOf(client);
        if (status.filter(node -> !Version.isRetired(node.newestVersion())).isPresent()) {
            throw new CommandException("the node already runs a release that has left version 1 behind");
        }
        if (status.filter(AwaitUpgradeCommand::hasHaltedAtTheEnd).isPresent()) {
            Thread.sleep(LAST_WRITE);
            return true;
        }
        if (status.filter(this::hasItsPeers).isPresent()) {
            var _ = isJustCarried(client);
            return false;
        }
        // Peers that halt hang up, so a node that is a little behind never hears of the end. A wrong guess
        // here spoils nothing, since the new release waits for a proof itself.
        if (status.isPresent()
                && isJustCarried(client)
                        .completeOnTimeout(false, LAST_WRITE.toMillis(), TimeUnit.MILLISECONDS)
                        .join()) {
            Thread.sleep(LAST_WRITE);
            return true;
        }
        try (var probe =
                new VersionProbe(config, client.verifier().lineage().orElse(Lineage.of(genesis)), governance)) {
            probe.startCalling();
            while (statusOf(client)
                    .filter(node -> hasItsPeers(node) || hasHaltedAtTheEnd(node))
                    .isEmpty()) {
                if (probe.provesTheMoveWithin(POLL_PERIOD)) {
                    return true;
                }
            }
        }
        return false;
    }

    private CompletableFuture<Boolean> isJustCarried(LedgerClient client) {
        return client.read(new Query.OfGovernance())
                .thenApply(this::isJustCarried)
                .exceptionally(_ -> false);
    }

    private boolean isJustCarried(Reading<Governance> reading) {
        governance = reading.value();
        Governance read = reading.value().orElseThrow();
        boolean isCarried = read.proposals().stream()
                .anyMatch(proposal -> proposal.change() instanceof Change.Upgrade
                        && new CouncilState(read)
                                .isCarried(proposal, reading.block().timeMillis()));
        if (!isCarried) {
            undecidedNanos = System.nanoTime();
        }
        return isCarried && System.nanoTime() - undecidedNanos < ENACTING.toNanos();
    }

    private boolean hasItsPeers(NodeStatus node) {
        return node.isServing()
                && node.phase() != NodeStatus.Phase.STALLED
                && governance.stream()
                        .allMatch(known -> node.peers() + 1 >= known.roster().supermajority());
    }

    private static boolean hasHaltedAtTheEnd(NodeStatus node) {
        return node.phase() == NodeStatus.Phase.HALTED && node.reason().contains("the network has moved to version");
    }

    private static Optional<NodeStatus> statusOf(LedgerClient client) {
        return client.nodes()
                .getFirst()
                .status()
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(status -> Optional.of(status.node()))
                .exceptionally(_ -> Optional.empty())
                .join();
    }
}
