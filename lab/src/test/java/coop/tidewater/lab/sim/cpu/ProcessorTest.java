package coop.tidewater.lab.sim.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ProcessorTest {
    private static final Processor.Pauses NO_PAUSES = new Processor.Pauses(() -> Long.MAX_VALUE, () -> 0);

    @AutoClose
    private final Scheduler scheduler = new Scheduler(1_000, 1);

    private final Actor actor = scheduler.newActor();
    private final List<String> ended = new ArrayList<>();

    private Runnable note(String name) {
        return () -> ended.add(name + "@" + actor.nowMicros());
    }

    private List<String> play() {
        scheduler.runUntil(100_000);
        return ended;
    }

    @Test
    void aSlowMachineTakesLongerAndOneThreadTakesJobsByRank() {
        var thread = new ThreadPool(new Processor(actor, 2, NO_PAUSES), 1, Niceness.NORMAL);
        thread.run(5, 100, note("first"));
        thread.run(5, 100, note("last"));
        thread.run(1, 100, note("urgent"));

        assertThat(play()).containsExactly("first@200", "urgent@400", "last@600");
    }

    @Test
    void aThrottledMachineSharesWhatItIsAllowed() {
        var processor = new Processor(actor, 1, NO_PAUSES);
        processor.holdTo(() -> 0.5);
        processor.spend(100, Niceness.NORMAL, note("alone"));
        processor.spend(100, Niceness.NORMAL, note("sharing"));

        assertThat(play()).containsExactly("alone@200", "sharing@400");
    }

    @Test
    void backgroundThreadsGetTheCoresThatAreLeft() {
        var processor = new Processor(actor, 1, NO_PAUSES);
        for (int thread = 1; thread < Processor.CORES; thread++) {
            processor.spend(1_000, Niceness.NORMAL, () -> {});
        }
        processor.spend(100, Niceness.HUMBLE, note("alone"));
        processor.spend(100, Niceness.HUMBLE, note("sharing"));
        processor.spend(100, Niceness.NORMAL, note("foreground"));
        processor.spend(100, Niceness.HUMBLE, note("starved"));

        assertThat(play()).containsExactly("alone@100", "foreground@100", "sharing@200", "starved@1000");
    }

    @Test
    void aPauseHoldsUpWorkThatIsUnderWayAndWorkThatFollows() {
        var processor = new Processor(actor, 1, new Processor.Pauses(() -> 1_000, () -> 5_000));
        processor.spend(900, Niceness.NORMAL, note("before"));
        processor.later(200, () -> processor.spend(100, Niceness.NORMAL, note("cause")));

        assertThat(play()).containsExactly("cause@5300", "before@5900");
    }

    @Test
    void aLoopEndsItsTurnOnlyWhenItsInputsArePaidFor() {
        var processor = new Processor(actor, 1, NO_PAUSES);
        var loop = new EventLoop(processor, 1_000, 2, 1, note("turn"));
        for (int input = 0; input < 3; input++) {
            loop.post(() -> loop.charge(100));
        }
        processor.later(400, () -> loop.post(() -> {}));

        assertThat(play()).containsExactly("turn@200", "turn@300", "turn@1200");
    }

    @Test
    void nothingEndsAfterAKill() {
        var processor = new Processor(actor, 1, NO_PAUSES);
        processor.spend(100, Niceness.NORMAL, note("work"));
        processor.later(100, note("timer"));
        processor.kill();

        assertThat(play()).isEmpty();
    }

    @Test
    void aBusyHostKeepsBackItsShareOfTheTime() {
        var processor = new Processor(actor, 1, NO_PAUSES);
        processor.suffer(new Contention(0.4, Contention.Stalls.LONG, 0, 0), new SplittableRandom(1));
        var thread = new ThreadPool(processor, 1, Niceness.NORMAL);
        for (int job = 0; job < 10_000; job++) {
            thread.run(0, 100_000, note("job"));
        }

        scheduler.runUntil(1_000_000_000);

        assertThat(ended).hasSizeBetween(5_800, 6_200);
    }
}
