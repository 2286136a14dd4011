package coop.tidewater.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeUsageTest {
    private static NodeUsage.Sample sample(double seconds, int restarts, double events, boolean isHalted) {
        return new NodeUsage.Sample(
                seconds, NodeUsage.Totals.NONE, restarts, isHalted, seconds >= 10, events, 0, 0, Map.of(), 0);
    }

    @Test
    void eventsMadeJustBeforeAPauseAreNoVoteAfterIt() {
        var usage =
                new NodeUsage(List.of(sample(1, 0, 10, false), sample(5.25, 0, 14, false), sample(6, 0, 15, false)));
        assertThat(usage.secondsToVote(5)).isEqualTo(1);
        assertThat(usage.secondsToVote(6)).isInfinite();
    }

    @Test
    void aNewProcessVotesWithItsFirstEvent() {
        var usage = new NodeUsage(List.of(sample(1, 0, 10, false), sample(7, 1, 1, false)));
        assertThat(usage.secondsToVote(5)).isEqualTo(2);
        assertThat(usage.restartsAfter(2)).isOne();
        assertThat(usage.restartsAfter(7)).isZero();
    }

    @Test
    void aHaltCountsEvenIfTheNodeMendsItself() {
        var usage = new NodeUsage(List.of(sample(1, 0, 1, false), sample(2, 0, 1, true), sample(3, 0, 2, false)));
        assertThat(usage.wasHaltedAfter(1)).isTrue();
        assertThat(usage.wasHaltedAfter(2.5)).isFalse();
    }

    @Test
    void aNodeThatOnlyRelaysHasNotServedYet() {
        var usage = new NodeUsage(List.of(sample(5, 0, 0, false), sample(10, 0, 0, false), sample(12, 0, 0, false)));

        assertThat(usage.servingFrom(4)).isEqualTo(10);
        assertThat(usage.servingFrom(11)).isEqualTo(12);
    }
}
