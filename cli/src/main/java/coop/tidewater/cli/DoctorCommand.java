package coop.tidewater.cli;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Reading;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Governance;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "doctor",
        description =
                "Check a node's files, machine, clock and peers, whether or not it is running. Fails if it could not serve.")
final class DoctorCommand implements Task {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    /** The newest block is always a little old, so a clock may seem further ahead than behind. */
    private static final Duration MAX_AHEAD = Duration.ofSeconds(10);

    private static final Duration MAX_BEHIND = Duration.ofSeconds(2);
    private static final int MAX_NAMED_PEERS = 10;

    @Mixin
    private Home home;

    @Parameters(paramLabel = "CONFIG", description = "The node's configuration file.")
    private Path configFile;

    @Option(
            names = "--node",
            paramLabel = "ADDRESS",
            description = "A node to ask for the roster and the time, besides this one and its other-nodes.")
    private List<String> nodes = new ArrayList<>();

    private boolean hasFailed;

    @Override
    public void perform() {
        NodeConfig config = NodeConfig.read(configFile);
        Genesis genesis = config.readGenesis();
        var machine = new MachineChecks(config);
        check("config", () -> Finding.ok("node " + config.id() + " of network " + genesis.hash()));
        check("libraries", machine::libraries);
        check("disk", machine::disk);
        check("ports", machine::ports);
        check("certificate", machine::certificate);

        Optional<Reading<Governance>> newest = ask(config, genesis.hash());
        check("clock", () -> clock(config, newest));
        Roster roster = newest.flatMap(Reading::value).map(Governance::roster).orElse(genesis.roster());
        check("keys", () -> machine.keys(roster));
        check("peers", () -> peers(config, roster));
        if (hasFailed) {
            throw new CommandException("something needs mending");
        }
    }

    private void check(String subject, Callable<Finding> check) {
        Finding finding;
        try {
            finding = check.call();
        } catch (Exception | LinkageError e) {
            finding = Finding.fail(Commons.explain(e));
        }
        hasFailed |= finding.grade() == Finding.Grade.FAIL;
        home.say("%-5s %-12s %s".formatted(finding.grade(), subject, Words.harmless(finding.text())));
    }

    private Optional<Reading<Governance>> ask(NodeConfig config, Hash network) {
        var addresses = new ArrayList<>(nodes);
        addresses.addAll(config.otherNodes());
        addresses.add((config.tls().isPresent() ? "https://" : "")
                + config.api().toString().replace("0.0.0.0", "127.0.0.1"));
        try (var client = LedgerClient.of(
                network, home.wallet().endpoints(addresses), new Patience(TIMEOUT.dividedBy(5), TIMEOUT))) {
            return client.read(new Query.OfGovernance())
                    .thenApply(Optional::of)
                    .exceptionally(_ -> Optional.empty())
                    .join();
        }
    }

    /** A block's time is the median of many nodes' clocks, and is certified. */
    private static Finding clock(NodeConfig config, Optional<Reading<Governance>> newest) {
        if (newest.isEmpty()) {
            return Finding.warn(
                    "no node answered, so the clock is unchecked and the roster is the genesis's; try --node");
        }
        long aheadMillis = System.currentTimeMillis()
                + config.clockOffsetMillis()
                - newest.get().block().timeMillis();
        String text = String.format(
                Locale.ROOT,
                "%.1f s %s the newest block",
                Math.abs(aheadMillis) / 1e3,
                aheadMillis < 0 ? "behind" : "ahead of");
        if (-aheadMillis > MAX_BEHIND.toMillis()) {
            return Finding.warn(text + "; turn on NTP");
        }
        return aheadMillis > MAX_AHEAD.toMillis()
                ? Finding.warn(text + ": either this clock is wrong, or the network stands still")
                : Finding.ok(text);
    }

    private static Finding peers(NodeConfig config, Roster roster) {
        List<String> others = roster.seats().stream()
                .filter(seat -> seat.id() != config.id())
                .map(seat -> config.detours().containsKey(seat.id())
                        ? config.detours().get(seat.id()).toString()
                        : seat.address())
                .toList();
        List<String> silent = others.stream()
                .gather(Gatherers.mapConcurrent(
                        Roster.MAX_SEATS,
                        address -> takesCalls(address) ? Optional.<String>empty() : Optional.of(address)))
                .flatMap(Optional::stream)
                .toList();
        String text = (others.size() - silent.size()) + " of " + others.size() + " take calls";
        if (silent.isEmpty()) {
            return Finding.ok(text);
        }
        text += silent.stream()
                .limit(MAX_NAMED_PEERS)
                .collect(Collectors.joining(", ", "; not ", silent.size() > MAX_NAMED_PEERS ? ", ..." : ""));
        return roster.size() - silent.size() < Roster.supermajority(roster.size())
                ? Finding.fail(text + ". That is too few to order anything")
                : Finding.warn(text);
    }

    private static boolean takesCalls(String address) {
        try (var socket = new Socket()) {
            socket.connect(Address.parse(address).resolve(), (int) TIMEOUT.toMillis());
            return true;
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }
}
