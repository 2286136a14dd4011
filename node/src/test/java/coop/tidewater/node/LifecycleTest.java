package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.runtime.SystemPlatform;
import coop.tidewater.node.runtime.Threads;
import coop.tidewater.node.startup.StrandedException;
import coop.tidewater.protocol.api.NodeStatus.Phase;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Mode;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.host.Submission;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LifecycleTest implements Clock {
    private final Threads threads = new Threads(new SystemPlatform(this));
    private final Lifecycle lifecycle = new Lifecycle(0, threads, this);
    private long millis;

    @Test
    void aNodeAnswersOnlyOnceReadersSeeTheBlockWithWhichItCaughtUp() {
        assertThat(phase()).isEqualTo(Phase.STARTING);

        lifecycle.observe(currentAt(639, true), Submission.TAKEN, 633);
        assertThat(phase()).isEqualTo(Phase.CATCHING_UP);

        lifecycle.observe(currentAt(645, true), Submission.TAKEN, 639);
        assertThat(phase()).isEqualTo(Phase.SERVING);
    }

    @Test
    void aColdNodeSaysThatItServesOnlyOnceItIsWarm() {
        var isWarm = new AtomicBoolean();
        lifecycle.serveOnlyOnce(isWarm::get);
        lifecycle.observe(currentAt(1, true), Submission.TAKEN, 1);
        assertThat(phase()).isEqualTo(Phase.STARTING);
        assertThat(lifecycle.status().reason()).contains("warm up");

        isWarm.set(true);
        assertThat(phase()).isEqualTo(Phase.SERVING);
    }

    @ParameterizedTest
    @EnumSource(names = {"STALLED", "CATCHING_UP", "UNSEATED"})
    void aNodeThatTakesNobodysActionsSaysSoEvenWhileItFillsIn(Submission refusal) {
        for (boolean isBack : new boolean[] {false, true}) {
            lifecycle.observe(currentAt(1, isBack), refusal, 1);

            assertThat(phase()).isEqualTo(Phase.STALLED);
            assertThat(lifecycle.status().givesReceipts()).isFalse();
            assertThat(lifecycle.status().reason()).isNotEmpty();
        }
    }

    /** Such a node still gains a block now and then, and by all that it has read it is level with its peers. */
    @Test
    void aNodeThatReadsMostPeersSecondsLateIsCatchingUpButOnePeerCannotMakeItSo() {
        assertThat(phaseAfterHearing(1, 30_000)).isEqualTo(Phase.SERVING);
        assertThat(phaseAfterHearing(2, 30_000)).isEqualTo(Phase.CATCHING_UP);
        assertThat(lifecycle.status().reason()).contains("messages");
        assertThat(phaseAfterHearing(2, 10)).isEqualTo(Phase.SERVING);
    }

    @Test
    void soIsOneWhoseReplicaHangs() {
        lifecycle.observe(currentAt(1, true), Submission.TAKEN, 1);
        millis += 6_000;

        assertThat(phase()).isEqualTo(Phase.CATCHING_UP);
    }

    @Test
    void aNodeThatStopsToStartAgainIsNotHaltedUnlessItsSupervisorLeavesItSo() {
        threads.fail(new StrandedException("for a test"));
        assertThat(phase()).isEqualTo(Phase.STARTING);

        lifecycle.settle(Lifecycle.State.HALTED);
        assertThat(phase()).isEqualTo(Phase.HALTED);
    }

    private Phase phaseAfterHearing(int peer, long waitedMillis) {
        lifecycle.heard(peer, waitedMillis);
        lifecycle.observe(currentAt(1, true), Submission.TAKEN, 1);
        return phase();
    }

    private Phase phase() {
        return lifecycle.status().phase();
    }

    private static Progress currentAt(long height, boolean isBack) {
        return new Progress(
                0,
                height,
                height,
                height,
                height,
                3,
                4,
                0,
                0,
                0,
                true,
                true,
                isBack,
                Mode.FULL,
                false,
                List.of(),
                List.of(),
                Optional.empty());
    }

    @Override
    public long nowMillis() {
        return millis;
    }

    @Override
    public long wallMillis() {
        return millis;
    }
}
