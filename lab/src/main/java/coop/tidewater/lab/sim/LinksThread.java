package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.sim.cpu.EventLoop;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.cpu.SharedHost;
import coop.tidewater.lab.sim.cpu.Tunnel;
import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.node.runtime.ReplicaInputs;
import coop.tidewater.protocol.event.UnknownKeyException;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Takes the time of the thread that reads and writes a node's links, and hands what it has read to the replica's. */
final class LinksThread {
    private static final long LINKS_GATHER_MICROS_PER_SEAT = 10;

    /** A message passes the links' thread and a tunnel's, at either end. */
    private static final int LINK_WAKE_UPS = 4;

    private record Input(int peer, @Nullable Message message, LongConsumer afterMillis) {}

    private final World world;
    private final Machine machine;
    private final NodeLedger ledger;
    private final Processor processor;
    private final EventLoop replicaThread;
    private final EventLoop loop;
    private final Tunnel tunnel;

    /** What the links' thread has read in this turn. */
    private final List<Input> read = new ArrayList<>();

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
        this.tunnel = machine.host()
                .map(SharedHost::tunnel)
                .orElseGet(
                        () -> new Tunnel(processor, world.plan().costs().hosts().byteMicros()));
        this.loop = new EventLoop(
                processor,
                Math.round(LINKS_GATHER_MICROS_PER_SEAT * seats * machine.scale()),
                Integer.MAX_VALUE,
                LINK_WAKE_UPS,
                this::handOver);
    }

    void send(int peer, Message message) {
        loop.charge(Costs.MESSAGE * machine.scale());
        chargePacket(sentMillis, peer);
        passTunnel(message.wireBytes(), () -> machine.port().send(peer, message));
    }

    /** @param then is also told how many milliseconds the message has waited for the replica's thread */
    void receive(int peer, Message message, ObjLongConsumer<Message> then) {
        chargePacket(receivedMillis, peer);
        passTunnel(message.wireBytes(), () -> read(peer, message, then));
    }

    /** News of a link stays in order with its messages. */
    void report(int peer, Runnable news) {
        passTunnel(0, () -> pass(peer, null, 0, _ -> news.run()));
    }

    /** A shared tunnel outlives this process, and runs on while it is frozen. */
    private void passTunnel(long bytes, Runnable then) {
        tunnel.pass(bytes, machine.host().isPresent() ? () -> processor.later(0, then) : then);
    }

    private void read(int peer, Message message, ObjLongConsumer<Message> then) {
        double micros =
                (Costs.MESSAGE + (message instanceof CompactEvent ? Costs.EVENT_SIGNATURE : 0)) * machine.scale();
        if (message instanceof CompactEvent event && event.omitsKeys()) {
            pass(
                    peer,
                    message,
                    micros + event.payload().count() * Costs.KEY_LOOKUP,
                    waitedMillis -> withKeys(event).ifPresent(whole -> then.accept(whole, waitedMillis)));
        } else {
            pass(peer, message, micros, waitedMillis -> then.accept(message, waitedMillis));
        }
    }

    private Optional<Message> withKeys(CompactEvent sent) {
        if (!world.plan().isRealistic()) {
            return Optional.of(sent);
        }
        var bytes = new Encoder();
        sent.encodeInTheSameEpoch(bytes);
        try {
            var restored = (CompactEvent) Decoder.whole(
                    bytes.toBytes(),
                    in -> Message.decode(in, world.genesis().hash(), Optional.of(sent.epochId()), ledger.keys()));
            if (!restored.ref().equals(sent.ref())) {
                world.monitor().broken(Promise.P2, "node " + machine.id() + " put other keys into " + sent);
            }
            machine.count("keys_restored");
            return Optional.of(restored);
        } catch (UnknownKeyException e) {
            machine.count("keys_unknown");
            return Optional.empty();
        }
    }

    /** Messages of the same moment share one. */
    private void chargePacket(long[] lastMillis, int peer) {
        if (lastMillis[peer] != machine.nowMillis()) {
            lastMillis[peer] = machine.nowMillis();
            processor.passPackets(machine.scale());
        }
    }

    private void pass(int peer, @Nullable Message message, double workMicros, LongConsumer input) {
        loop.post(() -> {
            loop.charge(workMicros);
            read.add(new Input(peer, message, input));
        });
    }

    private void handOver() {
        long postedMillis = machine.nowMillis();
        for (Input input : read) {
            replicaThread.post(
                    machine.host().isPresent() ? input.peer : ReplicaInputs.OWN,
                    input.message,
                    () -> input.afterMillis.accept(machine.nowMillis() - postedMillis));
        }
        read.clear();
    }
}
