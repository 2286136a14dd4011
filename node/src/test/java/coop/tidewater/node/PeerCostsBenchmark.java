package coop.tidewater.node;

import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.node.signatures.ActionVerifier;
import coop.tidewater.node.signatures.GoodActions;
import coop.tidewater.node.signatures.SignaturePool;
import coop.tidewater.node.signatures.SpotChecker;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import coop.tidewater.verifier.BatchVerifier;
import coop.tidewater.verifier.VectorUnit;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What the links and the checks of others' actions cost one of 300 nodes at the peak, over loopback. It is the source of the simulator's
 * costs of a message and of a signature. Run it with {@code ./commons test -Dtest=PeerCostsBenchmark}.
 */
class PeerCostsBenchmark implements Mesh.Listener {
    private static final int SEATS = 300;
    private static final int ROUNDS_PER_SECOND = 10;
    private static final int ITEMS_PER_EVENT = 14;
    private static final int CHECKED_CREATORS = Integer.getInteger("checked", 120);
    private static final int PASSES = 5;
    private static final int SECONDS_PER_PASS = 5;
    private static final Hash NETWORK = Hash.ZERO;
    private static final Logger LINKS_LOG = Logger.getLogger(Mesh.class.getName());

    private final List<NodeKeys> keys =
            Stream.generate(NodeKeys::generate).limit(SEATS).toList();
    private final Address address = FreePorts.next();
    private final List<Seat> seats = IntStream.range(0, SEATS)
            .mapToObj(id ->
                    keys.get(id).seat(id, keys.get(id).nodeKey().publicKey(), id == 0 ? address : FreePorts.next()))
            .toList();
    private final Committee committee = Committee.first(NETWORK, new Roster(0, seats));
    private final List<Payload> payloads = Stream.generate(
                    () -> Payload.of(Stream.generate(PeerCostsBenchmark::transfer)
                            .limit(ITEMS_PER_EVENT)
                            .toList()))
            .limit(SEATS)
            .toList();
    private final BlsShare share = keys.getFirst().blockKey().signShare(NETWORK);
    private final Set<Thread> linkThreads = ConcurrentHashMap.newKeySet();
    private final Set<Thread> checkingThreads = ConcurrentHashMap.newKeySet();
    private final ExecutorService checkers = Executors.newFixedThreadPool(3, work -> {
        Thread thread = Thread.ofPlatform().name("signatures").daemon().unstarted(work);
        checkingThreads.add(thread);
        return thread;
    });
    private final ExecutorService replica = Executors.newSingleThreadExecutor();
    private final SignaturePool signatures = new SignaturePool(
            new ActionVerifier(NETWORK, new BatchVerifier(), new GoodActions(1)),
            new SpotChecker(NETWORK, 0, new SecureRandom(), (_, _) -> {}),
            checkers,
            checkers,
            2,
            MemoryBudget.STANDARD.decodedBytes(),
            _ -> {});
    private final CountDownLatch linked = new CountDownLatch(2 * (SEATS - 1));

    @Test
    void main() throws InterruptedException {
        LINKS_LOG.setLevel(Level.SEVERE);
        System.out.println(VectorUnit.OF_THIS_PROCESS.test().join());
        List<Mesh> meshes = IntStream.range(0, SEATS).mapToObj(this::meshOf).toList();
        meshes.getFirst().start();
        meshes.stream().skip(1).forEach(Mesh::startCalling);
        linked.await();
        for (int pass = 0, round = 1; pass < PASSES; pass++) {
            double links = secondsOf(linkThreads);
            double checks = secondsOf(checkingThreads);
            for (int left = SECONDS_PER_PASS * ROUNDS_PER_SECOND; left > 0; left--) {
                play(round++, meshes);
            }
            System.out.printf(
                    "Cores: links %.3f, signatures %.3f%n",
                    (secondsOf(linkThreads) - links) / SECONDS_PER_PASS,
                    (secondsOf(checkingThreads) - checks) / SECONDS_PER_PASS);
        }
        meshes.parallelStream().forEach(Mesh::close);
        replica.close();
    }

    private void play(long round, List<Mesh> meshes) {
        long beganNanos = System.nanoTime();
        List<EventRef> before = IntStream.range(0, SEATS)
                .mapToObj(creator -> new EventRef(new Slot(creator, round - 1, 0), NETWORK))
                .toList();
        Vouch vouch = Vouch.of(0, before.subList(0, CHECKED_CREATORS));
        for (int id = 0; id < SEATS; id++) {
            var parents = new ArrayList<>(before);
            parents.addFirst(parents.remove(id));
            SigningKey key = keys.get(id).nodeKey();
            Event event = Event.create(
                    NETWORK,
                    committee.id(),
                    new Slot(id, round, 0),
                    parents,
                    0,
                    payloads.get(id),
                    hash -> key.sign(hash.bytes()));
            send(meshes, id, CompactEvent.bare(event), vouch);
            send(meshes, (id + SEATS / 2) % SEATS, new Message.Share(round, round, 0, share));
            LockSupport.parkNanos(
                    beganNanos + (id + 1) * 1_000_000_000L / ROUNDS_PER_SECOND / SEATS - System.nanoTime());
        }
        signatures.forgetBelow(0, round - 5);
    }

    private static void send(List<Mesh> meshes, int from, Message... messages) {
        for (Message message : messages) {
            meshes.get(from).send(from == 0 ? IntStream.range(1, SEATS).toArray() : new int[1], message);
        }
        meshes.get(from).flush();
    }

    @Override
    public void connected(int peer, PublicKey key) {
        if (peer != 0) {
            linkThreads.add(Thread.currentThread());
            Thread.currentThread().setName("measured-links");
        }
        linked.countDown();
    }

    @Override
    public void disconnected(int peer) {}

    @Override
    public void received(int peer, Message message, Runnable handled) {
        handled.run();
        if (peer != 0 && message instanceof CompactEvent compact) {
            replica.execute(() -> {
                var event = new Event(
                        compact.ref(),
                        compact.signed().header(),
                        compact.signed().signature(),
                        List.of(),
                        compact.payload());
                // Those that it checks arrive evenly through the round.
                if (peer * 101 % SEATS < CHECKED_CREATORS) {
                    signatures.check(event, committee, event.round(), () -> {});
                } else {
                    signatures.trust(event, committee);
                }
            });
        }
    }

    private Mesh meshOf(int id) {
        Path none = Path.of("");
        var config = new NodeConfig(
                id,
                none,
                Optional.empty(),
                none,
                none,
                address,
                Optional.empty(),
                Privacy.OPEN,
                address,
                List.of(),
                Optional.empty(),
                Map.of(),
                1,
                true,
                0,
                0,
                0,
                1);
        Committee known =
                id == 0 ? committee : Committee.first(NETWORK, new Roster(0, List.of(seats.getFirst(), seats.get(id))));
        return new Mesh(config, keys.get(id).nodeKey(), known, this);
    }

    private static Item transfer() {
        return Action.sign(NETWORK, 1_000_000, SigningKey.generate(), 0, new Operation.Transfer(1_000_001, 1_000))
                .toItem();
    }

    private static double secondsOf(Set<Thread> threads) {
        return threads.stream()
                .mapToDouble(thread ->
                        (double) ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()) / 1e9)
                .sum();
    }
}
