package coop.tidewater.replica.create;

import static coop.tidewater.replica.Tuning.LOOK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.dag.DrawTickets;
import coop.tidewater.replica.dag.Slowdown;
import coop.tidewater.replica.dag.Tips;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.Tempo;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final int SEATS = 7;

    private final TestNode node = new TestNode(SEATS);
    private final Pace pace = Pace.standard(SEATS);
    private final Hashgraph graph = new Hashgraph(SEATS, Rules.standard(SEATS));
    private final Tempo tempo = new Tempo();
    private final Pacer pacer = new Pacer(
            node.roster,
            pace,
            graph,
            new Tips(node.roster, pace, 0, graph, node.peers, node),
            new DoubleSignGuard(node.roster.supermajority(), true, null, 0),
            new Slowdown(pace.eventMillis(), graph::decidedRound),
            tempo,
            new DrawTickets(
                    Committee.first(Hash.ZERO, node.roster),
                    TestNode.ALL_SIGNATURES_HOLD.signer(),
                    node.effects,
                    node.counters),
            node.peers,
            node,
            node.counters.spans());

    @BeforeEach
    void keepThePace() {
        tempo.keep(pace, SEATS);
    }

    @Test
    void itReadsOnUntilItsInputsPause() {
        wakeAmong(SEATS);
        assertThat(isDue()).isFalse();

        node.pass(LOOK_MILLIS);
        assertThat(isDue()).isTrue();
    }

    @Test
    void butNotIfNoSeatIsSpare() {
        wakeAmong(node.roster.supermajority());

        assertThat(isDue()).isTrue();
    }

    @Test
    void norIfTheRoundWasSlowForEverybody() {
        wakeAmong(SEATS - 1);
        assertThat(isDue()).isFalse();

        readOne(new Slot(SEATS - 1, 3, 0), node.nowMillis());

        assertThat(isDue()).isTrue();
    }

    @Test
    void aTrickleOfEventsHoldsItUpForOneBeatAtMost() {
        wakeAmong(SEATS);
        assertThat(isDue()).isFalse();

        node.pass(pace.eventMillis());
        pacer.admitted(graph.eventsOf(0).getFirst().ref());

        assertThat(isDue()).isTrue();
    }

    @Test
    void aNodeWhoseLedgerLagsCountsAsLateOnlyWhileNoSeatIsSpare() {
        assertThat(lateMillisAfterRounds(0, SEATS, true)).isZero();
        assertThat(lateMillisAfterRounds(12, node.roster.supermajority(), false))
                .isZero();
        assertThat(lateMillisAfterRounds(24, node.roster.supermajority(), true)).isGreaterThan(tempo.roundMillis());
    }

    @Test
    void itReportsWhichSeatItsEventWaitedFor() {
        int last = node.roster.supermajority() - 1;
        read(0, last, 0);
        pacer.made(new Slot(0, 0, 0));
        node.pass(pace.eventMillis() + 70);
        readOne(new Slot(last, 0, 0), node.nowMillis());

        assertThat(isDue()).isTrue();
        pacer.made(new Slot(0, 1, 0));

        assertThat(node.counters.spans().awaitedMillisBySeat()).containsExactly(Map.entry(last, 70L));
    }

    private double lateMillisAfterRounds(long first, int creators, boolean isCountersigning) {
        for (long round = first; round < first + 12; round++) {
            read(round, creators, node.nowMillis());
            pacer.pushed(round);
            pacer.sweep(0, isCountersigning, 0, 0);
            node.pass(pace.eventMillis());
        }
        return tempo.lateMillis();
    }

    private boolean isDue() {
        return pacer.nextLookMillis(true, 0) <= node.nowMillis();
    }

    /** The node wakes from a stall of five rounds, and has read the first of them. */
    private void wakeAmong(int creators) {
        for (int round = 0; round < 3; round++) {
            read(round, creators, node.nowMillis());
            node.pass(pace.eventMillis());
        }
        long stalledMillis = node.nowMillis();
        node.pass(5L * pace.eventMillis());
        read(3, creators, stalledMillis);
    }

    private void read(long round, int creators, long madeMillis) {
        for (int creator = 0; creator < creators; creator++) {
            readOne(new Slot(creator, round, 0), madeMillis);
        }
    }

    private void readOne(Slot slot, long madeMillis) {
        List<EventRef> parents =
                graph.eventsOf(slot.round() - 1).stream().map(Event::ref).toList();
        Event event = Event.create(
                Hash.ZERO,
                EpochId.first(Hash.ZERO),
                slot,
                parents,
                madeMillis,
                Payload.EMPTY,
                _ -> Signature.of(new byte[Signature.BYTES]));
        pacer.arrived(CompactEvent.bare(event), 0);
        graph.add(event);
        node.peers.quorum().admitted(event.ref());
        pacer.admitted(event.ref());
    }
}
