package coop.tidewater.node.startup;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.node.api.ApiBudget;
import coop.tidewater.node.api.ApiServer;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import io.netty.channel.Channel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes made-up actions and reads through a client API of its own and a small ledger in memory, so that the JIT has compiled their path
 * before members come. It listens on the loopback while it lasts, and shares nothing with the node's own ledger.
 */
public final class Rehearsal implements Host {
    public static final int BLOCKS = 250;
    public static final int SEATS = 4;
    public static final int ACTIONS_PER_EVENT = 24;

    static final int PATIENCE_SECONDS = 30;

    /** So that the clients never wait for a block, nor a block for them. */
    private static final int BLOCKS_AHEAD = 4;

    private static final int STREAMS = 8;
    private static final int ACTIONS_PER_MESSAGE = 3;
    private static final int VISITS_PER_BLOCK = 3;
    private static final int READS_PER_VISIT = 8;

    /** Members share them, since a key takes as long to make as a signature. */
    private static final int KEYS = 512;

    private static final int MEMBERS = 4_096;
    private static final int SPACES = 64;
    private static final int TEXT_BYTES = 120;
    private static final long BLOCK_MILLIS = 1_000;
    private static final long FOUNDED_MILLIS = 1L << 41;
    private static final Signature UNSIGNED = Signature.of(new byte[Signature.BYTES]);
    private static final Certificate UNCERTIFIED =
            new Certificate(BitSet.valueOf(new byte[] {7}), BlsSignature.of(new byte[BlsSignature.BYTES]));

    private final Ledger ledger;
    private final Hash network;
    private final SplittableRandom dice = new SplittableRandom(1);
    private final List<SigningKey> keys;

    private final BlockingQueue<Item> submitted = new LinkedBlockingQueue<>();
    private long number;

    private Rehearsal(Ledger ledger, List<SigningKey> keys) {
        this.ledger = ledger;
        this.keys = keys;
        this.network = ledger.genesis().hash();
    }

    /** Gives the number of actions that succeeded. */
    public static long run(Optional<NodeConfig.Tls> tls, BooleanSupplier isTimeUp)
            throws IOException, InterruptedException {
        var store = new MemoryStore();
        List<SigningKey> keys =
                Stream.generate(SigningKey::generate).limit(KEYS).toList();
        try (Ledger ledger = Ledger.open(found(store, keys), store);
                ExecutorService intake = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("warmup").daemon().factory())) {
            var rehearsal = new Rehearsal(ledger, keys);
            var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            try (ApiServer api = ApiServer.start(
                            anyPort,
                            tls,
                            Privacy.OPEN,
                            ApiBudget.withAnyUplink(),
                            ledger,
                            rehearsal,
                            intake,
                            new PrometheusRegistry());
                    var clients = new RehearsalClients(api.address(), tls.isPresent())) {
                return rehearsal.play(api, clients, isTimeUp);
            }
        }
    }

    private long play(ApiServer api, RehearsalClients clients, BooleanSupplier isTimeUp)
            throws IOException, InterruptedException {
        List<Channel> streams =
                Stream.generate(clients::openStream).limit(STREAMS).toList();
        long succeeded = 0;
        for (int round = -BLOCKS_AHEAD; round < BLOCKS && !isTimeUp.getAsBoolean(); round++) {
            if (round + BLOCKS_AHEAD < BLOCKS) {
                sendForABlock(clients, streams);
            }
            if (round >= 0) {
                Receipts receipts = makeBlock(round);
                api.certified(receipts);
                succeeded += IntStream.range(0, receipts.size())
                        .filter(index -> receipts.outcome(index).succeeded())
                        .count();
            }
        }
        return succeeded;
    }

    private void sendForABlock(RehearsalClients clients, List<Channel> streams) {
        for (int message = 0; message < SEATS * ACTIONS_PER_EVENT / ACTIONS_PER_MESSAGE; message++) {
            var requests = new ArrayList<Request>();
            for (int count = 0; count < ACTIONS_PER_MESSAGE; count++) {
                requests.add(new Request.Submit(newAction()));
                requests.add(newRead());
            }
            if (message == 0 && requests.getFirst() instanceof Request.Submit first) {
                requests.add(new Request.Submit(first.action(), true));
            }
            clients.send(streams.get(message % STREAMS), requests);
        }
        for (int visit = 0; visit < VISITS_PER_BLOCK; visit++) {
            clients.visit(Stream.generate(this::newRead).limit(READS_PER_VISIT).toList());
        }
    }

    private static Genesis found(MemoryStore store, List<SigningKey> keys) {
        try (Founding founding = Founding.inStore(store, FOUNDED_MILLIS)) {
            IntStream.range(0, SPACES).forEach(_ -> founding.addSpace("", true));
            for (int member = 0; member < MEMBERS; member++) {
                founding.addAccount(
                        Account.member(keys.get(member % KEYS).publicKey(), member % SEATS, Integer.MAX_VALUE));
                founding.grant(member, member % SPACES, Role.MEMBER);
            }
            List<Seat> seats = IntStream.range(0, SEATS)
                    .mapToObj(id -> new Seat(
                            id,
                            keyOf(-1 - id),
                            BlsSecretKey.generate().publicKey(),
                            keyOf(MEMBERS + id),
                            Seat.NO_ADDRESS))
                    .toList();
            return founding.finish("rehearsal", new Roster(0, seats), Genesis.Discipline.OFF);
        }
    }

    private static PublicKey keyOf(int owner) {
        return PublicKey.of(Hash.of(new Encoder().fixed64(owner)).bytes());
    }

    private Receipts makeBlock(int round) throws IOException, InterruptedException {
        long timeMillis = FOUNDED_MILLIS + round * BLOCK_MILLIS;
        var events = new ArrayList<CheckedEvent>();
        for (int seat = 0; seat < SEATS; seat++) {
            Event event = Event.create(
                    network,
                    ledger.committee().id(),
                    new Slot(seat, round, 0),
                    List.of(),
                    timeMillis,
                    payload(),
                    _ -> UNSIGNED);
            events.add(CheckedEvent.of(event, ledger.committee(), _ -> true));
        }
        BlockHeader header =
                ledger.apply(0, round, timeMillis, events).orElseThrow().header();
        return ledger.certify(new CertifiedHeader(header, UNCERTIFIED));
    }

    private Payload payload() throws IOException, InterruptedException {
        var items = new ArrayList<Item>();
        while (items.size() < ACTIONS_PER_EVENT) {
            items.add(Optional.ofNullable(submitted.poll(PATIENCE_SECONDS, TimeUnit.SECONDS))
                    .orElseThrow(() -> new IOException("a made-up action did not get through")));
        }
        var wire = new Encoder();
        Payload.of(items).encode(wire);
        return Decoder.whole(wire.toBytes(), Payload::decode);
    }

    private Item newAction() {
        int member = dice.nextInt(MEMBERS);
        Operation operation = dice.nextInt(4) == 0
                ? Operation.Publish.of(member % SPACES, new byte[TEXT_BYTES])
                : new Operation.Transfer((member + dice.nextInt(1, MEMBERS)) % MEMBERS, dice.nextInt(1, 100_000));

        return Action.sign(network, member, keys.get(member % KEYS), ++number, operation)
                .toItem();
    }

    private Request newRead() {
        return new Request.Read(
                dice.nextInt(4) == 0
                        ? new Query.OfNewestPost(dice.nextInt(SPACES))
                        : new Query.OfAccount(dice.nextInt(MEMBERS)),
                0);
    }

    @Override
    public NodeStatus status() {
        return new NodeStatus(0, NodeStatus.Phase.SERVING, "", SEATS - 1, SEATS, 0, 0);
    }

    @Override
    public void submit(List<IncomingAction> actions, BiConsumer<IncomingAction, Submission> refused) {
        actions.forEach(action -> submitted.add(action.item()));
    }

    @Override
    public void settle(List<Item> actions) {}
}
