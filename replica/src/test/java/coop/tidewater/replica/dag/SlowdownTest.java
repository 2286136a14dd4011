package coop.tidewater.replica.dag;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.Tuning;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seven seats, so two may lie. This node has the first, and 50 events are free. */
class SlowdownTest {
    private static final int FREE = 50;
    private static final int DOUBLING = Tuning.EVENTS_PER_DOUBLING;

    private long decidedRound = 9;
    private final Slowdown slowdown = new Slowdown(7, 2, 0, 100, () -> decidedRound);

    @Test
    void ownEventsAreSlowedOnlyWhileTheirRoundsAreUndecided() {
        slowdown.admitted(event(0, 9), 1_000);
        slowdown.admitted(event(0, 10), FREE);
        assertThat(slowdown.ofOwnEvents()).isEqualTo(1);
        slowdown.admitted(event(0, 11), 2 * DOUBLING);
        assertThat(slowdown.ofOwnEvents()).isEqualTo(4);
        assertThat(slowdown.ofSponsor(3)).isEqualTo(4);
        decidedRound = 11;
        assertThat(slowdown.ofOwnEvents()).isEqualTo(1);
    }

    @Test
    void aLiarGainsNothingByFillingDecidedRounds() {
        slowdown.admitted(event(6, 3), FREE + DOUBLING);
        assertThat(slowdown.ofCreator(6)).isEqualTo(2);
        decidedRound++;
        assertThat(slowdown.ofCreator(6)).isEqualTo(1);
    }

    @Test
    void aCountIsFreeOnceAnHonestCreatorHasReachedIt() {
        IntStream.of(5, 6).forEach(creator -> slowdown.admitted(event(creator, 10), FREE + 3 * DOUBLING));
        assertThat(slowdown.ofCreator(6)).isEqualTo(8);
        slowdown.admitted(event(4, 10), 3 * DOUBLING);
        assertThat(slowdown.ofCreator(6)).isEqualTo(1);
    }

    @Test
    void inAStallASponsorMayPayForAChainOfEachLiars() {
        slowdown.sponsored(3, event(6, 10), 2 * FREE);
        assertThat(slowdown.ofSponsor(3)).isEqualTo(1);
        slowdown.sponsored(3, event(6, 2), 2 * DOUBLING);
        assertThat(slowdown.ofSponsor(3)).isEqualTo(2);
        assertThat(slowdown.ofSponsor(4)).isEqualTo(1);
    }

    private static EventRef event(int creator, long round) {
        return new EventRef(new Slot(creator, round, 0), Hash.ZERO);
    }
}
