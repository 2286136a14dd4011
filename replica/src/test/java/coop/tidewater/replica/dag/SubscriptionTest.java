package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static coop.tidewater.replica.Tuning.UNSUBSCRIBED_MILLIS;
import static coop.tidewater.replica.dag.Subscription.Link.CONGESTED;
import static coop.tidewater.replica.dag.Subscription.Link.DISTANT;
import static coop.tidewater.replica.dag.Subscription.Link.PROMPT;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.peers.Peers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubscriptionTest {
    private static final int NEVER = 60_000;
    private static final int DEPTH = 20;

    private final Subscription subscription = new Subscription(DEPTH);
    private final Peers peers = new TestNode(4).peers;
    private long certifiedRound;

    @Test
    void neitherALaggingLinkNorAGapAloneEndsIt() {
        assertThat(millisUntilItChanges(0, 1, CONGESTED)).isEqualTo(NEVER);
        assertThat(millisUntilItChanges(1, 1, PROMPT)).isEqualTo(NEVER);
        assertThat(millisUntilItChanges(1, 1, CONGESTED)).isEqualTo(SLOW_MILLIS);
    }

    @Test
    void whenPeersStopItListensWhateverItsLink() {
        millisUntilItChanges(1, 1, CONGESTED);

        assertThat(millisUntilItChanges(1, 0, CONGESTED)).isEqualTo(STUCK_MILLIS);
        assertThat(millisUntilItChanges(1, 0, CONGESTED)).isEqualTo(NEVER);
    }

    @Test
    void withNoSeatToSpareItListensAtOnce() {
        millisUntilItChanges(1, 1, CONGESTED);
        peers.disconnected(3);

        assertThat(millisUntilItChanges(1, 1, CONGESTED)).isEqualTo(SWEEP_MILLIS);
        assertThat(millisUntilItChanges(1, 1, CONGESTED)).isEqualTo(NEVER);
    }

    @Test
    void aLinkThatIsPromptOnlyWhileItIsEmptyIsTriedEverMoreSeldom() {
        assertThat(Stream.generate(this::millisOff).limit(7))
                .containsExactly(500, 1_000, 2_000, 4_000, 8_000, NEEDED_MILLIS, NEEDED_MILLIS);

        millisUntilItChanges(0, 1, PROMPT);
        assertThat(millisOff()).isEqualTo(500);
    }

    @Test
    void aDistantNodeListensUntilTheFloorShouldHavePassedItsGapAndAlwaysTriesAgain() {
        for (int tries = 0; tries < 3; tries++) {
            assertThat(millisUntilItChanges(1, 1, DISTANT)).isEqualTo((2 * DEPTH + 1) * SWEEP_MILLIS);
            assertThat(millisUntilItChanges(1, 1, DISTANT)).isEqualTo(UNSUBSCRIBED_MILLIS);
        }
    }

    @Test
    void lateEchoesAreNotLaidToTheLinkWhileTheThreadIsStarvedAndStillReadsAllInGoodTime() {
        var node = new TestNode(4);
        node.link.sawEcho(node.peers.get(1), 0);
        node.pass(SLOW_MILLIS);
        assertThat(Subscription.Link.of(node.link, true, true)).isEqualTo(CONGESTED);

        node.link.sawBusy(1);
        assertThat(Subscription.Link.of(node.link, true, true)).isEqualTo(PROMPT);

        node.pass(STUCK_MILLIS);
        assertThat(Subscription.Link.of(node.link, true, true)).isEqualTo(CONGESTED);
    }

    private int millisOff() {
        millisUntilItChanges(1, 1, CONGESTED);
        return millisUntilItChanges(1, 1, PROMPT);
    }

    private int millisUntilItChanges(int roundsBehind, int roundsPerSweep, Subscription.Link link) {
        boolean wasOn = subscription.isOn();
        int millis = 0;
        for (; subscription.isOn() == wasOn && millis < NEVER; millis += SWEEP_MILLIS) {
            certifiedRound += roundsPerSweep;
            peers.quorum().sweep(certifiedRound, true, _ -> true);
            subscription.sweep(
                    certifiedRound - roundsBehind,
                    certifiedRound,
                    link,
                    peers.quorum().arePeersWaiting());
        }
        return millis;
    }
}
