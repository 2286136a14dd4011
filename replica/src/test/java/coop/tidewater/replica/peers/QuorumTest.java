package coop.tidewater.replica.peers;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.OVERDUE_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.TestNode;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seat 0 of 300, with all its links up unless a test cuts them. */
class QuorumTest {
    private static final int SEATS = 300;
    private static final int BARE = 201;

    private final TestNode node = new TestNode(SEATS);
    private final Quorum quorum = node.peers.quorum();
    private Consumer<EventRef> reading = quorum::admitted;
    private IntPredicate isHeeded = _ -> true;
    private boolean hasVoted = true;
    private long round = 10;

    @Test
    void aSilentDeathShowsOnceTheRoundIsOverdue() {
        roundsBy(0, SEATS, 5);
        assertThat(quorum.isNeeded()).isFalse();
        assertThat(quorum.hasSpareSeats()).isTrue();

        roundsBy(1, BARE, 1);
        assertThat(quorum.isNeeded()).isFalse();
        sweepFor(OVERDUE_MILLIS);

        assertThat(quorum.isNeeded()).isTrue();
    }

    @Test
    void closedLinksShowAtOnce() {
        roundsBy(0, SEATS, 5);
        IntStream.range(BARE, SEATS).forEach(node.peers::disconnected);

        assertThat(quorum.isNeeded()).isTrue();
    }

    @Test
    void anIdleNetworkNeedsNobody() {
        roundsBy(0, SEATS, 5);
        sweepFor(STUCK_MILLIS / 2);

        assertThat(quorum.isNeeded()).isFalse();
    }

    @Test
    void seatsThatAreLinkedAndDoNotVoteAreNotSpare() {
        roundsBy(0, BARE, 5);

        assertThat(quorum.isNeeded()).isTrue();
        assertThat(quorum.isBare()).isTrue();
        assertThat(quorum.patienceMillis()).isEqualTo(LATE_MILLIS);
    }

    @Test
    void norAreThoseThatNobodyBuildsOn() {
        isHeeded = creator -> creator < BARE;
        roundsBy(0, SEATS, 5);

        assertThat(quorum.isNeeded()).isTrue();
    }

    @Test
    void norThoseWhoseEventsCannotBeAdmitted() {
        for (int i = 0; i < 5; i++) {
            IntStream.range(BARE, SEATS).forEach(liar -> quorum.arrived(eventOf(liar, round + 100)));
            roundsBy(0, BARE, 1);
        }

        assertThat(quorum.voters()).isEqualTo(BARE);
    }

    @Test
    void seatsThatBeginToVoteAreReliedOnOnlyAfterAWhile() {
        roundsBy(0, BARE, 5);

        roundsBy(0, SEATS, NEEDED_MILLIS / SWEEP_MILLIS - 1);
        assertThat(quorum.isNeeded()).isTrue();

        roundsBy(0, SEATS, 1);
        assertThat(quorum.isNeeded()).isFalse();
    }

    @Test
    void behindASlowLinkEventsThatComeRoundsApartAreNoSignOfNeed() {
        node.pass(STALL_MILLIS);
        roundsBy(0, SEATS, 5);

        IntStream.range(1, SEATS / 2).forEach(creator -> quorum.arrived(eventOf(creator, round + 5)));
        for (int creator = SEATS / 2; creator < SEATS / 2 + LATE_MILLIS / SWEEP_MILLIS; creator++) {
            quorum.arrived(eventOf(creator, round + 1));
            sweepFor(SWEEP_MILLIS);
        }
        assertThat(quorum.isNeeded()).isFalse();

        sweepFor(SWEEP_MILLIS);
        assertThat(quorum.isNeeded()).isTrue();
    }

    @Test
    void aGraphThatIsBehindGoesByWhatArrives() {
        reading = quorum::arrived;
        roundsBy(1, SEATS, 5);
        sweepFor(LATE_MILLIS);
        assertThat(quorum.isAwaited()).isFalse();

        roundsBy(1, BARE, 1);
        sweepFor(LATE_MILLIS);
        assertThat(quorum.isAwaited()).isTrue();
    }

    @Test
    void aNodeThatIsStartingIsNotAwaitedInASlowRound() {
        reading = quorum::arrived;
        hasVoted = false;
        roundsBy(1, BARE + 1, 5);
        roundsBy(1, BARE, 1);

        sweepFor(STALL_MILLIS - 2 * SWEEP_MILLIS);
        assertThat(quorum.isAwaited()).isFalse();
        assertThat(quorum.arePeersMoving()).isTrue();

        sweepFor(SWEEP_MILLIS);
        assertThat(quorum.isAwaited()).isTrue();
    }

    @Test
    @ExpectedToFail("A node that is sent no events goes by links, which outlast a loss of power")
    void aNodeThatFollowsOnlyTheBlocksNoticesASilentDeathAsSoon() {
        roundsBy(0, 0, 5);

        sweepFor(LATE_MILLIS);

        assertThat(quorum.isAwaited()).isTrue();
    }

    /** Each takes a sweep. */
    private void roundsBy(int firstCreator, int endCreator, int rounds) {
        for (int i = 0; i < rounds; i++) {
            round++;
            IntStream.range(firstCreator, endCreator).forEach(creator -> reading.accept(eventOf(creator, round)));
            sweepFor(SWEEP_MILLIS);
        }
    }

    private void sweepFor(int millis) {
        for (int left = millis; left > 0; left -= SWEEP_MILLIS) {
            quorum.sweep(round - 3, hasVoted, isHeeded);
        }
    }

    private static EventRef eventOf(int creator, long round) {
        return new EventRef(Slot.pack(creator, round, 0), Hash.ZERO);
    }
}
