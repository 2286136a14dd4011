package coop.tidewater.lab.played;

import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.store.FoundingFiles;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.node.api.ApiServer;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * All of a network but node 0, played cheaply in this process, so that what one node of 300 costs can be measured on one
 * machine. The real node cannot tell: each played node has its own keys and its own TLS link, signs its own events and
 * shares, vouches, carries batches, and answers pulls and relayed requests. What they would each do alike is done once: they share one {@link
 * PlayedGraph}, one {@link PlayedChain}, and a few doors for their clients.
 */
public final class PlayedNodes implements AutoCloseable {
    public static final int REAL_NODE = 0;
    /** Fewer would not be a supermajority without the real node. */
    public static final int MIN_ROSTER_SIZE = 4;

    public static final String DESCRIPTION =
            "all but node 0: each has its own keys, TLS link, events, vouches and shares;"
                    + " they share one graph, one ledger and one check of each action, get no replays, and their clients' waits are modelled";

    private static final int DOORS = 6;
    /** Each node sends a status this often, to one peer after another, so each also gets one this often. */
    private static final int STATUS_MILLIS = 100;

    private static final Logger LINKS_LOG = Logger.getLogger(Mesh.class.getName());

    private final Roster roster;
    private final Ledger ledger;
    private final Worker gossipThread;
    private final List<Worker> workers;
    private final ExecutorService checkers = Executors.newFixedThreadPool(
            DOORS, Thread.ofPlatform().name("played-check-", 0).daemon().factory());
    private final List<PlayedNode> nodes = new ArrayList<>();
    private final List<ApiServer> doors = new ArrayList<>();
    private final PlayedGraph graph;
    private final PlayedGossip gossip;
    private final BitSet linked = new BitSet();
    private volatile long newestRealSlot = -1;

    /** @param configs of the nodes from 1 up; the first one's data folder takes the ledger */
    public PlayedNodes(
            Genesis genesis, List<NodeConfig> configs, boolean wide, SplittableRandom random, Consumer<String> onCrash)
            throws IOException {
        LINKS_LOG.setLevel(Level.WARNING);
        roster = genesis.roster();
        NodeConfig first = configs.getFirst();
        Path founding = withOwnTreePages(
                first.foundingState().orElseThrow(), first.dataFolder().resolve("founding"));
        ledger = Ledger.open(genesis, founding, first.dataFolder().resolve("ledger"));
        gossipThread = new Worker("played-gossip", onCrash);
        var applier = new Worker("played-applier", onCrash);
        var signer = new Worker("played-signer", onCrash);
        var donor = new Worker("played-donor", onCrash);
        workers = List.of(gossipThread, donor, signer, applier);

        var chain = new PlayedChain(ledger, nodes, wide, applier, signer, this::certified);
        graph = new PlayedGraph(genesis.hash(), roster, wide, ledger::keys, chain::ordered);
        gossip = new PlayedGossip(nodes, graph, ledger, donor, random);
        for (NodeConfig config : configs) {
            NodeKeys keys = NodeKeys.read(config.keyFile());
            var pair = new Roster(roster.epoch(), List.of(roster.seat(REAL_NODE), roster.seat(config.id())));
            var link = new Mesh(config, keys.nodeKey(), Committee.first(genesis.hash(), pair), new Ear(nodes.size()));
            link.fillKeysFrom(ledger::keys);
            nodes.add(new PlayedNode(config.id(), keys, link, roster.size()));
        }
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        while (doors.size() < DOORS) {
            doors.add(ApiServer.start(anyPort, ledger, new Doorkeeper(), checkers, new PrometheusRegistry()));
        }
        // A door serves many, so it is told whose link to answer on in place of who has asked.
        nodes.forEach(node -> node.link.relayTo(
                (_, message, handled) -> doors.get(node.id % DOORS).fromPeer(node.id, message, handled)));
    }

    /**
     * A ledger takes its founding state in as hard links, so what drops the real node's files from the cache would drop these too. Blocks
     * read only the trees' pages from them, and the posts are too many to copy.
     */
    private static Path withOwnTreePages(Path founding, Path copy) throws IOException {
        Files.createDirectories(copy);
        List<Path> treePages = new FoundingFiles(founding).of(Table.TREE_PAGES);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(founding)) {
            for (Path file : files) {
                if (treePages.contains(file)) {
                    Files.copy(file, copy.resolve(file.getFileName()));
                } else {
                    Files.createLink(copy.resolve(file.getFileName()), file);
                }
            }
        }
        return copy;
    }

    public static boolean canPlayBeside(FaultPlan.Strike strike) {
        return strike.nodes().equals(List.of(REAL_NODE))
                && !strike.fault().lies()
                && !(strike.fault().effect() instanceof Fault.Leave);
    }

    /** They call the real node, and begin to make events once it has answered them all. */
    public void start() {
        nodes.forEach(node -> node.link.startCalling());
    }

    /** Where this node's clients go. */
    public InetSocketAddress doorOf(int node) {
        return doors.get(node % DOORS).address();
    }

    /** As if these had come in at the played nodes' doors, and had been checked there. */
    public void carry(List<Item> actions) {
        gossipThread.execute(() -> gossip.spread(actions));
    }

    /** Leaves a bare supermajority, which includes the real node. Its sites stay alike in size. */
    public void killAllThatAreSpare() {
        List<PlayedNode> spare = nodes.subList(roster.supermajority() - 1, nodes.size());
        spare.forEach(node -> node.isDead = true);
        spare.forEach(node -> Thread.ofVirtual().start(node.link::close));
        gossipThread.after(STATUS_MILLIS, this::tellTheRealNodeIfItIsAwaited);
    }

    public long certifiedPosition() {
        return ledger.certified().header().position();
    }

    /** Unless this is 0 the real node fell behind, and was spared the checking of those blocks' signatures. */
    public long blocksServed() {
        return gossip.blocksServed();
    }

    private void linked(PlayedNode node) {
        gossip.sendStatus(node);
        boolean isNew = !linked.get(node.id);
        linked.set(node.id);
        if (isNew && linked.cardinality() == nodes.size()) {
            gossipThread.repeat(
                    0,
                    Tuning.LOOK_MILLIS,
                    () -> nodes.stream().filter(each -> !each.isDead).forEach(graph::author));
            gossipThread.repeat(STATUS_MILLIS, STATUS_MILLIS, gossip::sendAnyStatus);
            gossipThread.repeat(STATUS_MILLIS, STATUS_MILLIS, gossip::takeBackOffers);
        }
    }

    private void certified(Receipts receipts) {
        doors.forEach(door -> door.certified(receipts));
        gossipThread.execute(
                () -> graph.certifiedThrough(receipts.block().header().round()));
        gossipThread.after(STATUS_MILLIS / 2, this::tellTheRealNodeIfItIsAwaited);
    }

    private void tellTheRealNodeIfItIsAwaited() {
        long freshRound = graph.highestRound() - Tuning.FRESH_ROUNDS;
        if (nodes.getLast().isDead
                && graph.tipOf(REAL_NODE)
                        .filter(tip -> tip.round() >= freshRound)
                        .isEmpty()) {
            nodes.forEach(gossip::sendStatus);
        }
    }

    @Override
    public void close() {
        workers.forEach(Worker::close);
        nodes.parallelStream().filter(node -> !node.isDead).forEach(node -> node.link.close());
        doors.forEach(ApiServer::close);
        checkers.close();
        ledger.close();
    }

    /** One played node's end of its link. */
    private final class Ear implements Mesh.Listener {
        private final int index;

        Ear(int index) {
            this.index = index;
        }

        @Override
        public void connected(int peer, PublicKey key) {
            gossipThread.execute(() -> linked(nodes.get(index)));
        }

        @Override
        public void disconnected(int peer) {}

        @Override
        public void received(int peer, Message message, Runnable handled) {
            if (message instanceof Message.Share share) {
                graph.realNodeHasCertified(share.certifiedHeight());
            }
            if (!isNews(message)) {
                handled.run();
                return;
            }
            gossipThread.execute(() -> {
                gossip.receive(nodes.get(index), message);
                graph.tipOf(REAL_NODE)
                        .ifPresent(tip -> newestRealSlot = tip.ref().packedSlot());
                handled.run();
            });
        }

        /** Of the 299 copies of each event one is enough, and they have no need of the real node's shares and vouches. */
        private boolean isNews(Message message) {
            return switch (message) {
                case CompactEvent compact -> compact.ref().packedSlot() > newestRealSlot;
                case Message.Share _, Message.Certified _, Message.Majority _, Vouch _ -> false;
                default -> true;
            };
        }
    }

    /** A played node always serves, never refuses, and never loses an action. */
    private final class Doorkeeper implements Host {
        @Override
        public NodeStatus status() {
            return new NodeStatus(REAL_NODE + 1, NodeStatus.Phase.SERVING, "", nodes.size(), nodes.size() + 1, 0, 0);
        }

        @Override
        public void submit(List<IncomingAction> actions, BiConsumer<IncomingAction, Submission> refused) {
            carry(actions.stream().map(IncomingAction::item).toList());
        }

        @Override
        public void settle(List<Item> actions) {}

        @Override
        public void tell(int asked, byte[] answers) {
            nodes.get(asked - 1).link.relay(REAL_NODE, answers);
        }
    }
}
