package coop.tidewater.lab.sim;

import java.util.function.Supplier;
import java.util.HashMap;
import java.util.Map;
import coop.tidewater.protocol.event.LostPartException;
import coop.tidewater.protocol.event.PayloadParts;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.sim.cpu.EventLoop;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.cpu.Tunnel;
import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.protocol.event.UnknownKeyException;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Takes the time of the thread that reads and writes a node's links, and hands what it has read to the replica's. */
final class LinksThread {
    private static final long LINKS_GATHER_MICROS_PER_SEAT = 10;

    /** A message passes the links' thread and a tunnel's, at either end. */
    private static final int LINK_WAKE_UPS = 4;

    private final World world;
    private final Machine machine;
    private final NodeLedger ledger;
    private final Processor processor;
    private final EventLoop replicaThread;
    private final EventLoop loop;
    private final Tunnel tunnel;

    /** What the links' thread has read in this turn. */
    private final List<Runnable> read = new ArrayList<>();

    private final Map<Integer, PayloadParts> instalments = new HashMap<>();

    /** By peer, of the last packet. */
    private final long[] sentMillis;

    private final long[] receivedMillis;

    LinksThread(
            World world, Machine machine, NodeLedger ledger, Processor processor, EventLoop replicaThread, int seats) {
        this.world = world;
        this.machine = machine;
        this.ledger = ledger;
        this.processor = processor;
        this.replicaThread = replicaThread;
        this.sentMillis = new long[world.plan().nodes()];
        this.receivedMillis = new long[world.plan().nodes()];
        this.tunnel = new Tunnel(processor, world.plan().costs().hosts().byteMicros());
        this.loop = new EventLoop(
                processor, LINKS_GATHER_MICROS_PER_SEAT * seats, Integer.MAX_VALUE, LINK_WAKE_UPS, this::handOver);
    }

    void send(int peer, Message message) {
        loop.charge(Costs.MESSAGE);
        chargePacket(sentMillis, peer);
        tunnel.pass(message.wireBytes(), () -> machine.port().send(peer, message));
    }

    void receive(int peer, Message message, Consumer<Message> then) {
        chargePacket(receivedMillis, peer);
        tunnel.pass(message.wireBytes(), () -> read(peer, message, then));
    }

    /** News of a link stays in order with its messages. */
    void report(int peer, Runnable news) {
        tunnel.pass(
                0,
                () -> pass(0, () -> {
                    instalments.remove(peer);
                    news.run();
                }));
    }

    private void read(int peer, Message message, Consumer<Message> then) {
        if (message instanceof CompactEvent event && event.omitsKeys()) {
            pass(
                    Costs.MESSAGE + Costs.EVENT_SIGNATURE + event.payload().count() * Costs.KEY_LOOKUP,
                    () -> restored(message, () -> withKeys(peer, event)).ifPresent(then));
        } else if (message instanceof Message.Instalment instalment) {
            pass(Costs.MESSAGE, () -> restored(message, () -> kept(peer, instalment)).ifPresent(then));
        } else {
            pass(
                    Costs.MESSAGE + (message instanceof CompactEvent ? Costs.EVENT_SIGNATURE : 0),
                    () -> then.accept(message));
        }
    }

    private Optional<Message> restored(Message sent, Supplier<Message> restoring) {
        try {
            return Optional.of(world.plan().isRealistic() ? restoring.get() : sent);
        } catch (UnknownKeyException | LostPartException e) {
            machine.count("keys_unknown");
            return Optional.empty();
        }
    }

    private PayloadParts instalmentsOf(int peer) {
        return instalments.computeIfAbsent(peer, _ -> new PayloadParts());
    }

    private Message kept(int peer, Message.Instalment instalment) {
        instalmentsOf(peer)
                .add(instalment.itemsBefore(), instalment.items(), world.genesis().hash(), ledger.keys());
        return instalment;
    }

    private Message withKeys(int peer, CompactEvent sent) {
        var bytes = new Encoder();
        sent.encodeInTheSameEpoch(bytes);
        var restored = (CompactEvent) Decoder.whole(
                bytes.toBytes(),
                in -> Message.decode(
                        in, world.genesis().hash(), Optional.of(sent.epochId()), ledger.keys(), instalmentsOf(peer)));
        if (!restored.ref().equals(sent.ref())) {
            world.monitor().broken(Promise.P2, "node " + machine.id() + " put other keys into " + sent);
        }
        machine.count("keys_restored");
        return restored;
    }

    /** Messages of the same moment share one. */
    private void chargePacket(long[] lastMillis, int peer) {
        if (lastMillis[peer] != machine.nowMillis()) {
            lastMillis[peer] = machine.nowMillis();
            processor.passPacket();
        }
    }

    private void pass(double workMicros, Runnable input) {
        loop.post(() -> {
            loop.charge(workMicros);
            read.add(input);
        });
    }

    private void handOver() {
        read.forEach(replicaThread::post);
        read.clear();
    }
}
