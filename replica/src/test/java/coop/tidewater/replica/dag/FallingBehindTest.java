package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.EVENTS_PER_TICK;
import static coop.tidewater.replica.Tuning.MOVING_MILLIS;
import static coop.tidewater.replica.Tuning.RATIONED_PULLS_PER_SECOND;
import static coop.tidewater.replica.Tuning.SAVED_SECONDS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** One node of a hundred that has missed the first rounds. Its work is counted, and not timed. */
class FallingBehindTest {
    private static final int SEATS = 100;
    private static final int MISSED_ROUNDS = 52;
    private static final int ROUND_MILLIS = 100;

    /** Each holder's part may be overdrawn once. */
    private static final int SAVED_PULLS = SAVED_SECONDS * RATIONED_PULLS_PER_SECOND + SEATS;

    private final TestGraph network = new TestGraph(SEATS);
    private final TestGraph node = new TestGraph(SEATS);
    private final int depth = node.graph.depth();

    FallingBehindTest() {
        for (int round = 0; round <= MISSED_ROUNDS + depth + 5; round++) {
            for (int creator = 1; creator < SEATS; creator++) {
                network.add(network.make(creator, round));
            }
        }
    }

    @Test
    void whatOneParentSetsFreeIsAdmittedOverSeveralTicks() {
        network.admitted.stream().skip(1).forEach(this::push);
        int before = node.admitted.size();

        push(network.admitted.getFirst());
        assertThat(node.admitted).hasSize(before + 1 + EVENTS_PER_TICK);

        while (node.buffer.tick(false) <= node.host.nowMillis()) {
            assertThat(node.buffer.size()).isPositive();
        }
        assertThat(node.admitted).hasSameSizeAs(network.admitted);
    }

    @Test
    void itPullsAGapAtOnce() {
        hearOnlyOf(MISSED_ROUNDS);

        assertThat(node.graph.highestRound()).isEqualTo(MISSED_ROUNDS);
    }

    @Test
    void butLeavesTheNextToTheBlocks() {
        useUpItsPullsForGaps();
        long before = pulls();

        listenThroughTheDepth(_ -> true);

        assertThat(node.graph.highestRound()).isEqualTo(network.graph.highestRound());
        int atTheFront = 4 * SEATS;
        assertThat(pulls() - before)
                .isLessThanOrEqualTo(
                        atTheFront + SAVED_PULLS + node.host.nowMillis() * RATIONED_PULLS_PER_SECOND / 1000);
    }

    /** Or it would never get ahead of the floor. */
    @Test
    void meanwhileItPullsAllThatAThirdKeepFromIt() {
        useUpItsPullsForGaps();
        listenThroughTheDepth(event -> event.creator() > node.roster.tolerated());

        assertThat(node.graph.highestRound()).isEqualTo(network.graph.highestRound());
    }

    @Test
    void ifNoBlocksComeItIsNeededAndPullsTheWholeGap() {
        useUpItsPullsForGaps();
        long untilMillis = node.host.nowMillis() + SLOW_MILLIS;
        hearOnlyOf(MISSED_ROUNDS);
        assertThat(node.graph.highestRound()).isNegative();

        while (node.host.nowMillis() < untilMillis) {
            passARound();
        }

        assertThat(node.graph.highestRound()).isEqualTo(MISSED_ROUNDS);
    }

    /** After a pause each link's backlog is read in one piece, so the first peer's events name thousands that are only unread. */
    @Test
    void whileItsEchoesQueueItPullsOnlyARation() {
        node.host.pass(STALL_MILLIS);
        network.admitted.stream().filter(event -> event.creator() < 20).forEach(this::push);

        for (int sweep = 0; sweep < 5; sweep++) {
            node.host.pass(SWEEP_MILLIS);
            node.buffer.sweep(true);
            answerPulls();
        }

        assertThat(pulls()).isLessThanOrEqualTo(SAVED_PULLS + RATIONED_PULLS_PER_SECOND);
    }

    @Test
    void aPeerThatUsesUpItsPartLeavesTheOthersTheirs() {
        node.host.pass(STALL_MILLIS);
        Event lost = network.admitted.getFirst();
        network.graph.eventsOf(0).stream().skip(1).forEach(this::push);
        network.admitted.stream()
                .filter(event -> event.creator() > 80 && event.round() > 5)
                .forEach(this::push);

        push(network.graph.eventsOf(1).get(1));
        node.host.pass(SWEEP_MILLIS / 2);
        answerPulls();

        assertThat(node.admitted).contains(lost);
    }

    @Test
    void afterAShortStopItReadsItsLinksBeforeItPulls() {
        push(network.graph.eventsOf(1).getFirst());
        node.host.pass(SWEEP_MILLIS - 1);
        answerPulls();
        assertThat(pulls()).isZero();

        node.host.pass(1);
        answerPulls();
        assertThat(pulls()).isPositive();
    }

    @Test
    void eventsThatTheFloorHasPassedUnreadStillNameTheParentsOfThoseAbove() {
        node.buffer.certifiedThrough(MISSED_ROUNDS);

        network.admitted.forEach(this::push);

        assertThat(node.graph.highestRound()).isEqualTo(network.graph.highestRound());
    }

    private void hearOnlyOf(long round) {
        node.buffer.certifiedThrough(round - 3);
        network.graph.eventsOf(round).forEach(this::push);
        for (int millis = ROUND_MILLIS; millis < MOVING_MILLIS; millis += ROUND_MILLIS) {
            passARound();
        }
    }

    private void useUpItsPullsForGaps() {
        hearOnlyOf(depth + 5);
    }

    private void listenThroughTheDepth(Predicate<Event> isPushed) {
        for (long round = MISSED_ROUNDS; round <= network.graph.highestRound(); round++) {
            node.buffer.certifiedThrough(round - 3);
            network.graph.eventsOf(round).stream().filter(isPushed).forEach(this::push);
            passARound();
        }
    }

    private void passARound() {
        node.host.link.sawEcho(node.host.peers.get(1), 20);
        node.peersHaveCertified(node.graph.floor() + depth);
        node.buffer.sweep(true);
        for (int trip = 0; trip < 10; trip++) {
            node.host.pass(ROUND_MILLIS / 10);
            answerPulls();
        }
    }

    private void answerPulls() {
        while (node.buffer.tick(true) <= node.host.nowMillis()) {
            // Each tick does a part.
        }
        List<TestNode.Sent> pulls = List.copyOf(node.host.sent);
        node.host.sent.clear();
        for (TestNode.Sent sent : pulls) {
            for (EventRequest request : ((Message.Pull) sent.message()).wants()) {
                if (network.graph.first(request.packedSlot()) instanceof Event event && request.isMetBy(event.ref())) {
                    node.buffer.receive(
                            sent.peer(), request.isExact() ? CompactEvent.whole(event) : CompactEvent.bare(event));
                }
            }
        }
    }

    private void push(Event event) {
        node.buffer.receive(event.creator(), CompactEvent.bare(event));
    }

    private long pulls() {
        return node.host.counters.count(Mark.EVENTS_PULLED) + node.host.counters.count(Mark.EVENTS_PULLED_WHOLE);
    }
}
