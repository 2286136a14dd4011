package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubscriptionTest {
    private static final int NEVER = 60_000;

    private final Subscription subscription = new Subscription();
    private long certifiedRound;

    @Test
    void neitherALaggingLinkNorAGapAloneEndsIt() {
        assertThat(millisUntilItChanges(0, 1, true)).isEqualTo(NEVER);
        assertThat(millisUntilItChanges(1, 1, false)).isEqualTo(NEVER);
        assertThat(millisUntilItChanges(1, 1, true)).isEqualTo(SLOW_MILLIS);
    }

    @Test
    void whenPeersStopItListensWhateverItsLink() {
        millisUntilItChanges(1, 1, true);

        assertThat(millisUntilItChanges(1, 0, true)).isEqualTo(STUCK_MILLIS);
        assertThat(millisUntilItChanges(1, 0, true)).isEqualTo(NEVER);
    }

    @Test
    void aLinkThatIsPromptOnlyWhileItIsEmptyIsTriedEverMoreSeldom() {
        assertThat(Stream.generate(this::millisOff).limit(7))
                .containsExactly(500, 1_000, 2_000, 4_000, 8_000, NEEDED_MILLIS, NEEDED_MILLIS);

        millisUntilItChanges(0, 1, false);
        assertThat(millisOff()).isEqualTo(500);
    }

    private int millisOff() {
        millisUntilItChanges(1, 1, true);
        return millisUntilItChanges(1, 1, false);
    }

    private int millisUntilItChanges(int roundsBehind, int roundsPerSweep, boolean isLinkLagging) {
        boolean wasOn = subscription.isOn();
        int millis = 0;
        for (; subscription.isOn() == wasOn && millis < NEVER; millis += SWEEP_MILLIS) {
            certifiedRound += roundsPerSweep;
            subscription.sweep(certifiedRound - roundsBehind, certifiedRound, isLinkLagging);
        }
        return millis;
    }
}
