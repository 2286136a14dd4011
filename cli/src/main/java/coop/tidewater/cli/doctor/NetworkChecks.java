package coop.tidewater.cli.doctor;

import coop.tidewater.cli.user.NodeProbe;
import coop.tidewater.cli.user.OwnNode;
import coop.tidewater.cli.user.SeatNames;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Reading;
import coop.tidewater.client.transport.HttpGet;
import coop.tidewater.client.transport.NameLookup;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Governance;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * What the doctor learns from other machines.
 *
 * @param newest empty if no node answered
 * @param statuses of the nodes that answered
 */
public record NetworkChecks(
        NodeConfig config,
        Genesis genesis,
        Optional<Reading<Governance>> newest,
        List<NodeStatus> statuses,
        SeatNames names) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration FOR_A_FIRST_ANSWER = Duration.ofSeconds(15);

    /** The newest block is always a little old, so a clock may seem further ahead than behind. */
    private static final Duration MAX_AHEAD = Duration.ofSeconds(10);

    private static final Duration MAX_BEHIND = Duration.ofSeconds(2);
    private static final int MAX_NAMED_PEERS = 10;
    private static final int MAX_HEALTH_BYTES = 1 << 16;

    /** Asks those nodes, and the configured one. */
    public static NetworkChecks ask(NodeConfig config, Genesis genesis, List<Endpoint> others) {
        List<Endpoint> nodes = Stream.concat(others.stream(), Stream.of(OwnNode.endpoint(config)))
                .toList();
        try (var client = LedgerClient.of(genesis.hash(), nodes, new Patience(TIMEOUT.dividedBy(5), TIMEOUT))) {
            List<NodeStatus> statuses = NodeProbe.ask(client.nodes(), FOR_A_FIRST_ANSWER).stream()
                    .flatMap(asked -> asked.thenApply(status -> Stream.of(status.node()))
                            .exceptionally(_ -> Stream.empty())
                            .join())
                    .toList();
            Optional<Reading<Governance>> newest = client.readNewest(new Query.OfGovernance())
                    .thenApply(Optional::of)
                    .exceptionally(_ -> Optional.empty())
                    .join();
            SeatNames names = newest.isEmpty() ? SeatNames.UNKNOWN : SeatNames.askedOf(client);
            return new NetworkChecks(config, genesis, newest, statuses, names);
        }
    }

    public Roster roster() {
        return newest.flatMap(Reading::value).map(Governance::roster).orElse(genesis.roster());
    }

    /** A block's time is the median of many nodes' clocks, and is certified. */
    public Finding clock() {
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

    public Finding node() throws IOException {
        NodeStatus own = statuses.stream()
                .filter(node -> node.id() == config.id())
                .findFirst()
                .orElse(null);
        if (own == null) {
            return DataFolder.isInUse(config.dataFolder())
                    ? Finding.fail("it is running, and does not answer. Unless it has only just started, see its log")
                    : Finding.warn("it does not answer, since it is not running");
        }
        if (own.phase() == NodeStatus.Phase.HALTED) {
            return Finding.fail("it has HALTED: " + own.reason());
        }
        if (HttpGet.from(OwnNode.endpoint(config), "/health?threads=1", MAX_HEALTH_BYTES, FOR_A_FIRST_ANSWER)
                .isEmpty()) {
            return Finding.fail("it is not healthy, as when a thread is stuck. /ready and its log say more");
        }
        if (own.phase() == NodeStatus.Phase.STALLED) {
            return Finding.warn("it answers reads, and gets no action ordered: " + own.reason());
        }
        return own.isServing() ? Finding.ok("it serves") : Finding.warn("it does not serve yet: " + own.reason());
    }

    public Finding version() {
        int running = roster().version();
        return Version.adviceFor(running)
                .map(Finding::fail)
                .orElse(Finding.ok("the network runs version " + running
                        + " of the protocol, and this release speaks up to " + Version.newest()));
    }

    private String addressOf(Seat seat) {
        return newest.flatMap(Reading::value)
                .map(governance -> governance.addressOf(seat))
                .orElse(seat.address());
    }

    /** Tried from this machine, so a firewall further out may still be in the way. */
    public Finding address() throws IOException {
        int creator = roster().creatorOf(config.id());
        String address = creator < 0 ? Seat.NO_ADDRESS : addressOf(roster().seat(creator));
        if (address.equals(Seat.NO_ADDRESS)) {
            return Finding.ok("it has none, and only dials out");
        }
        if (!DataFolder.isInUse(config.dataFolder())) {
            return takesCalls(address)
                    ? Finding.warn(
                            "something else answers at " + address + ". Make sure that no other machine runs this node")
                    : Finding.ok("peers will call " + address + "; start the node to have that checked");
        }
        return takesCalls(address)
                ? Finding.ok(address + " answers")
                : Finding.warn(
                        address
                                + " does not answer, so this node can only dial out. Open that port, or use 'commons roster move'");
    }

    public Finding copies() throws IOException {
        return statuses.stream()
                .filter(node -> node.id() == config.id())
                .findFirst()
                .map(node -> node.isBack()
                        ? Finding.ok("it has every block and post that is not released")
                        : Finding.warn((node.phase() == NodeStatus.Phase.STALLED
                                        ? "it gets no new blocks"
                                        : "it is not back yet")
                                + ", so give no other node a new disk"
                                + (node.reason().isEmpty() ? "" : "; " + node.reason())))
                .orElse(
                        DataFolder.isInUse(config.dataFolder())
                                ? Finding.warn("it does not say what it has, so give no other node a new disk")
                                : Finding.ok("start the node to have them checked"));
    }

    /** An open port proves nothing: a peer may be unable to sign, and one that only dials out takes no call. So a node is asked. */
    public Finding peers() {
        Roster roster = roster();
        List<String> others = peersAddresses();
        List<String> silent = others.stream()
                .gather(Gatherers.mapConcurrent(
                        Roster.MAX_SEATS,
                        address -> takesCalls(address) ? Optional.<String>empty() : Optional.of(address)))
                .flatMap(Optional::stream)
                .toList();
        String text = (others.size() - silent.size()) + " of " + others.size() + " take calls";
        if (!silent.isEmpty()) {
            text += silent.stream()
                    .limit(MAX_NAMED_PEERS)
                    .map(address -> Words.harmless(address) + ownerOf(address))
                    .collect(Collectors.joining(", ", "; not ", silent.size() > MAX_NAMED_PEERS ? ", ..." : ""));
        }
        Optional<NodeStatus> asked = statuses.stream()
                .filter(node -> node.phase() != NodeStatus.Phase.HALTED)
                .min(Comparator.comparing((NodeStatus node) -> node.id() != config.id())
                        .thenComparingInt(NodeStatus::signers));
        if (asked.isEmpty()) {
            return others.size() - silent.size() + 1 < roster.supermajority()
                    ? Finding.fail(text + ". That is too few to order anything")
                    : Finding.warn(text + ". No node answered, so it is not known how many can sign; try --node");
        }
        NodeStatus node = asked.get();
        text += "; %s is linked to %d, and counts %d that can sign"
                .formatted(
                        node.id() == config.id() ? "this node" : "node " + names.of(node.id()),
                        node.peers(),
                        node.signers());
        int spare = node.signers() - roster.supermajority();
        if (spare < 0) {
            return Finding.fail(text + ". That is too few to order anything");
        }
        // Nodes that only dial out meet at one that takes calls, so one such must remain.
        boolean hasAddress = roster.seats().stream()
                .anyMatch(seat -> seat.id() == config.id() && !addressOf(seat).equals(Seat.NO_ADDRESS));
        spare = Math.clamp(others.size() - silent.size() + (hasAddress ? 1 : 0) - 1L, 0, spare);
        text += ". The network can lose " + spare + " more";
        return spare > 0 && silent.isEmpty() ? Finding.ok(text) : Finding.warn(text);
    }

    private String ownerOf(String address) {
        return roster().seats().stream()
                .filter(seat -> dialled(seat).equals(address))
                .map(seat -> " of seat " + names.withContact(seat.id()))
                .findFirst()
                .orElse("");
    }

    private String dialled(Seat seat) {
        return config.detours().containsKey(seat.id())
                ? config.detours().get(seat.id()).toString()
                : addressOf(seat);
    }

    private List<String> peersAddresses() {
        return roster().seats().stream()
                .filter(seat -> seat.id() != config.id())
                .map(this::dialled)
                .filter(address -> !address.equals(Seat.NO_ADDRESS))
                .toList();
    }

    public Finding packets() {
        return new LongPackets(config.dialFrom(), TIMEOUT).to(peersAddresses());
    }

    public Finding seats() throws IOException {
        return statuses.stream().anyMatch(node -> node.id() == config.id())
                ? SlowSeats.seenBy(OwnNode.endpoint(config), TIMEOUT, names)
                : Finding.ok("only a node that answers can tell who is slow");
    }

    private static boolean takesCalls(String address) {
        try (var socket = new Socket()) {
            Address peer = Address.parse(address);
            socket.connect(NameLookup.addressOf(peer.host(), peer.port()), (int) TIMEOUT.toMillis());
            return true;
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }
}
