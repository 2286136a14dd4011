package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.PULLS_PER_PEER;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node of 300 lacks many long events, in a stall and with prompt echoes. Real nodes in that state kept their links full of copies. */
class PullBudgetTest {
    private static final int SEATS = 300;
    private static final int ROUNDS = 20;
    private static final int EVENT_KIBIBYTES = 25;
    private static final int LINK_EVENTS_PER_SECOND = 1_000;

    private final TestGraph network = new TestGraph(SEATS);
    private final TestGraph node = new TestGraph(SEATS);

    PullBudgetTest() {
        Payload payload = TestGraph.kibibytes(EVENT_KIBIBYTES);
        for (int round = 0; round < ROUNDS; round++) {
            for (int creator = 1; creator < SEATS; creator++) {
                network.add(network.make(creator, round, payload));
            }
        }
        pass(SLOW_MILLIS, _ -> false);
    }

    /** Each push that trickles in is a new holder of all that is missing. */
    @Test
    void whileNoAnswerComesItAsksForLittleOfItsLink() {
        for (Event event : network.admitted) {
            if (event.creator() >= SEATS / 2 && event.round() < ROUNDS / 2) {
                push(event);
                pass(event.creator() % 10 == 0 ? SWEEP_MILLIS : 0, _ -> false);
            }
        }

        assertThat(node.host.counters.count(Mark.EVENTS_PULLED) * 1000 / node.host.nowMillis())
                .isBetween(1L, LINK_EVENTS_PER_SECOND / 5L);
    }

    @Test
    void andGetsAllSoonAfterAnswersComeAgain() {
        pushFromSeat(SEATS / 2);
        pass(STALL_MILLIS, _ -> false);

        pass(STUCK_MILLIS, _ -> true);

        assertThat(node.graph.highestRound()).isEqualTo(ROUNDS - 1);
    }

    @Test
    void theOnlyHolderIsAskedForMoreThanItsPart() {
        pushFromSeat(0);
        Payload payload = TestGraph.kibibytes(EVENT_KIBIBYTES);
        IntStream.range(1, 100).forEach(creator -> network.add(network.make(creator, ROUNDS, payload)));
        IntStream.range(100, SEATS).forEach(creator -> push(network.add(network.make(creator, ROUNDS, payload))));
        push(network.add(network.make(SEATS - 1, ROUNDS + 1)));

        pass(STUCK_MILLIS, peer -> peer == SEATS - 1);

        assertThat(node.admitted).hasSameSizeAs(network.admitted);
    }

    @Test
    void liarsThatPushLateTakeNothingFromThePeerThatHelped() {
        assertThat(pullsLeftAfterLatePushesBy(node.roster.tolerated())).isEqualTo(pullsLeftAfterLatePushesBy(0));
    }

    @Test
    void butWhenMostPushesAreLateNoPullHasHelped() {
        assertThat(pullsLeftAfterLatePushesBy(node.roster.supermajority()))
                .isEqualTo(pullsLeftAfterLatePushesBy(0) - PULLS_PER_PEER);
    }

    private int pullsLeftAfterLatePushesBy(int creators) {
        var budget = new PullBudget(SEATS, node.host.link, node.host);
        List<Event> round = network.graph.eventsOf(0);
        round.forEach(event -> budget.helped(1, event.ref()));
        round.stream().limit(creators).forEach(event -> budget.pushedAfterAll(event.ref()));
        int pulls = 0;
        for (; budget.mayAsk(1); pulls++) {
            budget.asked(1);
        }
        return pulls;
    }

    private void pushFromSeat(int first) {
        network.admitted.stream().filter(event -> event.creator() >= first).forEach(this::push);
    }

    private void push(Event event) {
        node.buffer.receive(event.creator(), CompactEvent.bare(event));
    }

    /** Answers come once in a sweep. */
    private void pass(int millis, IntPredicate answers) {
        for (int sweep = 0; sweep < millis / SWEEP_MILLIS; sweep++) {
            node.host.link.sawEcho(node.host.peers.get(1), 20);
            node.peersHaveCertified(-1);
            node.buffer.sweep(true);
            for (int tick = 0; tick < SWEEP_MILLIS; tick++) {
                node.host.pass(1);
                node.buffer.tick(true);
            }
            for (TestNode.Sent sent : node.host.sent) {
                for (EventRequest request : ((Message.Pull) sent.message()).wants()) {
                    if (answers.test(sent.peer()) && network.graph.first(request.packedSlot()) instanceof Event event) {
                        node.buffer.receive(sent.peer(), CompactEvent.bare(event));
                    }
                }
            }
            node.host.sent.clear();
        }
    }
}
