package coop.tidewater.lab.sim.net;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.sim.time.Scheduler;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinksTest {
    private static final int ONE_WAY_MICROS = 10_000;

    private final Scheduler scheduler = new Scheduler(ONE_WAY_MICROS, 1);
    private final List<Port> ports = new ArrayList<>();
    private final List<Long> numbers = new ArrayList<>();
    private final List<Long> arrivalMicros = new ArrayList<>();
    private Network network;
    private int disconnections;

    private void connect(Conditions access) {
        network = new Network(
                Hash.ZERO,
                2,
                new Topology((_, _) -> ONE_WAY_MICROS, ONE_WAY_MICROS, access, Micros.ofSeconds(6)),
                true);
        for (int node = 0; node < 2; node++) {
            Actor actor = scheduler.newActor();
            ports.add(network.plug(actor, new SplittableRandom(node)));
            ports.getLast().open(new Port.Listener() {
                @Override
                public void connected(int peer) {}

                @Override
                public void disconnected(int peer) {
                    disconnections++;
                }

                @Override
                public void received(int peer, Message message) {
                    numbers.add(((Message.ForwardBatch) message).number());
                    arrivalMicros.add(actor.nowMicros());
                }
            });
        }
        passSeconds(1);
    }

    private void passSeconds(double seconds) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            ports.forEach(Port::tend);
            scheduler.runUntil(scheduler.nowMicros() + Micros.ofMillis(100));
        }
    }

    private void send(int count, int bytes) {
        for (int number = 0; number < count; number++) {
            ports.getFirst().send(1, new Message.ForwardBatch(number, List.of(new Item(new byte[bytes])), false));
        }
    }

    @Test
    void bytesAndTheirOverheadTakeTheirTime() {
        connect(new Conditions(0, 0, 8, 8));
        send(100, 10_000);
        passSeconds(2);

        // Each is 10,006 bytes, with 26 of framing and TLS, in seven segments with 52 of TCP/IP: a microsecond a byte.
        int wireBytes = 10_006 + 26 + 7 * 52;
        assertThat(ports.getFirst().uplink().bytes()).isEqualTo(100L * wireBytes);
        assertThat(arrivalMicros.getLast()).isEqualTo(Micros.ofSeconds(1) + 101L * wireBytes + ONE_WAY_MICROS);
    }

    @Test
    void aBacklogOfAnswersHoldsPeersUpOnlyByTheSocketBuffers() {
        connect(new Conditions(0, 0, 8, 8));
        var answered = new ArrayList<Long>();
        for (int answer = 0; answer < 3_000; answer++) {
            ports.getFirst().toClient(1_000, false, ONE_WAY_MICROS, answered::add);
        }
        send(1, 10);
        passSeconds(4);

        // A microsecond a byte.
        assertThat(arrivalMicros.getFirst() - Micros.ofSeconds(1) - SharedSockets.BUFFERED_BYTES)
                .isBetween(0L, 2L * ONE_WAY_MICROS);
        assertThat(answered).hasSize(3_000).isSorted();
    }

    @ParameterizedTest
    @CsvSource({"0, 200, 10000", "1, 200, 10000", "0, 1, 17000"})
    void whatWaitsInAThinLinkSpeedsUpWhenItHeals(int thinNode, int count, int bytes) {
        connect(Conditions.TARGET.withLoss(0));
        ports.get(thinNode).setConditions(new Conditions(0, 0, 0.01, 0.01));
        send(count, bytes);
        passSeconds(3);
        assertThat(numbers).isEmpty();
        ports.get(thinNode).setConditions(Conditions.TARGET);
        passSeconds(2);
        assertThat(numbers).hasSize(count).isSorted();
    }

    @Test
    void aFullQueueClosesItsLinkAndLosesAllThatHadNotLeft() {
        connect(new Conditions(0, 0, 8, 8));
        ports.getFirst().queueLimits().add(100_000);
        for (int burst = 0; burst < 3; burst++) {
            send(10, 10_000);
            passSeconds(1);
        }
        assertThat(numbers).as("what has left counts no more").hasSize(30);

        send(11, 10_000);
        passSeconds(1);
        assertThat(numbers).hasSize(30);
        assertThat(disconnections).isEqualTo(2);

        ports.getFirst().queueLimits().add(1_000);
        send(1, 10_000);
        passSeconds(3);
        assertThat(numbers).as("a new link takes one message of any size").hasSize(31);
    }

    @Test
    void aLossHoldsUpAllThatFollowsAndLosesNothing() {
        connect(Conditions.TARGET.withLoss(0.2));
        send(100, 100);
        passSeconds(10);

        assertThat(numbers).hasSize(100).isSorted();
        assertThat(arrivalMicros.get(50)).isGreaterThan(Micros.ofSeconds(1.2));
    }

    @Test
    void aShortPartitionOnlyDelays() {
        connect(Conditions.TARGET);
        network.cut(List.of(0), List.of(1));
        send(10, 100);
        passSeconds(2);
        assertThat(numbers).isEmpty();

        network.mend(List.of(0), List.of(1));
        passSeconds(3);
        assertThat(numbers).hasSize(10).isSorted();
        assertThat(disconnections).isZero();
    }

    @Test
    void aLossOfPowerCutsASendShortAndIsNoticedOnlyBySilence() {
        connect(new Conditions(0, 0, 8, 8));
        send(100, 10_000);
        passSeconds(0.5);
        ports.getFirst().shut(false);
        passSeconds(5);
        assertThat(numbers).hasSizeBetween(40, 50).isSorted();
        assertThat(disconnections).isZero();

        passSeconds(2);
        assertThat(disconnections).isOne();
    }
}
