package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.replica.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LeapingClocksTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3);
    private static final int SECONDS = 25;

    private long blockMillis;

    @Test
    void clocksThatAreAYearAheadForAWhileLeaveNoTraceInBlockTime() {
        assertThat(blockSecondsAfter(Duration.ofDays(400), 13)).isBetween(SECONDS - 3L, SECONDS + 3L);
    }

    /** As when the machines wake. */
    @Test
    void aLeapThatLastsIsBelieved() {
        assertThat(blockSecondsAfter(Duration.ofHours(2), SECONDS)).isBetween(7200L + SECONDS - 3, 7200L + SECONDS + 3);
    }

    @Test
    void soIsOneThatOnlySetsSlowClocksRight() {
        assertThat(blockSecondsAfter(Duration.ofDays(-400), 13)).isBetween(SECONDS - 3L, SECONDS + 3L);
    }

    @Test
    void oneLeapDoesNotStopANetworkThatNeedsItsNode() {
        assertThat(blockSecondsAfter(withOneDownAndOneAhead())).isBetween(SECONDS - 3L, SECONDS + 3L);
    }

    @Test
    void norDoesAPeerThatThenRestarts() {
        assertThat(blockSecondsAfter(withAPeerBehindItsLogFrom(12))).isBetween(SECONDS - 3L, SECONDS + 3L);
    }

    @Test
    void norOneThatHadRestartedIntoTheStall() {
        assertThat(blockSecondsAfter(withAPeerBehindItsLogFrom(4))).isBetween(SECONDS - 3L, SECONDS + 3L);
    }

    private static Script withAPeerBehindItsLogFrom(int seconds) {
        return withOneDownAndOneAhead().during(seconds, SECONDS, new Wiretap(1, _ -> new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                links.pass(
                        peer,
                        message instanceof Message.Status status
                                ? new Message.Status(
                                        status.epoch(),
                                        status.certifiedHeight(),
                                        status.round(),
                                        status.tips(),
                                        status.yourNewest(),
                                        status.listening(),
                                        Message.Witness.BEHIND_ITS_LOG,
                                        status.token())
                                : message);
            }
        }));
    }

    @Test
    void butTheNextLeapDoesBeforeTheTwoMoveBlockTime() {
        Script script = withOneDownAndOneAhead().during(13, SECONDS, aYearAhead(1));

        assertThat(blockSecondsAfter(script)).isBetween(11L, 14L);
    }

    @Test
    void aPeerThatRestartsBesideThatNodeAnswersAgain() {
        var answers = new AtomicBoolean();

        blockSecondsAfter(withOneDownAndOneAhead()
                .during(11, 12, new SimFault.Crash(List.of(1), false))
                .during(
                        SECONDS - 1,
                        SECONDS - 1,
                        new Moment(world -> answers.set(
                                world.machines().get(1).progress().orElseThrow().isCurrent()))));

        assertThat(answers).isTrue();
    }

    private static Script withOneDownAndOneAhead() {
        return new Script(ALL.size())
                .during(1, SECONDS, new SimFault.Crash(List.of(3), false))
                .during(3, SECONDS, aYearAhead(2));
    }

    private static SimFault aYearAhead(int node) {
        return new SimFault.WrongClock(List.of(node), Duration.ofDays(365).toMillis());
    }

    private long blockSecondsAfter(Duration leap, int untilSeconds) {
        return blockSecondsAfter(
                new Script(ALL.size()).during(3, untilSeconds, new SimFault.WrongClock(ALL, leap.toMillis())));
    }

    private long blockSecondsAfter(Script script) {
        Result result = script.during(
                        SECONDS - 1,
                        SECONDS - 1,
                        new Moment(world -> blockMillis =
                                world.machines().getFirst().ledger().certified().timeMillis()))
                .run(SECONDS);

        assertThat(result.violations()).isEmpty();
        return Duration.ofMillis(blockMillis - InitialState.FOUNDED_MILLIS).toSeconds();
    }
}
