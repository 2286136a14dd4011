package coop.tidewater.lab.load;

import coop.tidewater.lab.check.History;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Plays one share of a workload against running nodes, open loop, and then drains. Make it well before the start: it signs ahead. */
public final class Driver implements AutoCloseable {
    /** Requests that fall due for one node within a turn may share a message. */
    public static final Duration TURN = Duration.ofMillis(1);

    /** How long a node has to serve again after the last fault has ended. Only a node that is stuck should need it. */
    private static final double COMEBACK_PATIENCE_SECONDS = 300;

    private static final double PROGRESS_PERIOD_SECONDS = 10;
    private static final int MAX_SIGNERS = 4;

    private final Stage stage;
    private final History history;
    private final Tally tally;
    private final ExecutorService signers = Executors.newFixedThreadPool(
            Math.min(MAX_SIGNERS, Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().name("signer-", 0).daemon().factory());
    private final Prompter prompter;

    public Driver(Stage stage, History history) {
        this.stage = stage;
        this.history = history;
        tally = Tally.empty(stage.workload());
        prompter = new Prompter(stage.cast(), stage.network(), stage.share(), signers);
    }

    public void awaitHeadStart() throws InterruptedException {
        prompter.awaitHeadStart();
    }

    /** @param onServed told of each node as it serves again after a fault */
    public Performance run(RunClock clock, IntConsumer onServed, Consumer<String> progress)
            throws InterruptedException {
        Workload workload = stage.workload();
        Loop loop = new Loop(clock);
        Recorder recorder = new Recorder(stage, loop, tally, history);
        Errands errands = new Errands(stage, loop, tally);
        Crowd crowd = new Crowd(stage, loop, recorder, errands, tally);
        List<PayRun> payRuns = payRuns(loop, recorder, errands);
        List<Probe> probes = probes(loop, recorder, onServed);
        payRuns.forEach(PayRun::schedule);
        probes.forEach(Probe::schedule);
        reportProgress(loop, PROGRESS_PERIOD_SECONDS, progress);

        double loadEnd = workload.seconds();
        double drainEnd = loadEnd + workload.longestGiveUpSeconds();
        double faultsEnd =
                workload.faults().stream().mapToDouble(Fault::endSeconds).max().orElse(0);
        boolean isOver = false;
        while (!isOver) {
            double now = clock.seconds();
            prompter.prompt(now, crowd::perform);
            if (loop.turn()) {
                boolean isDrained = now > drainEnd
                        || (errands.areAllOver() && payRuns.stream().allMatch(PayRun::isOver));
                boolean areAllBack = now > faultsEnd + COMEBACK_PATIENCE_SECONDS
                        || probes.stream().allMatch(Probe::isOver);
                isOver = prompter.isFinished() && now > Math.max(loadEnd, faultsEnd) && isDrained && areAllBack;
                LockSupport.parkNanos(TURN.toNanos());
            }
            if (Thread.interrupted()) {
                throw new InterruptedException("the run was interrupted");
            }
        }
        return new Performance(
                tally,
                payRuns.stream().map(PayRun::payout).toList(),
                probes.stream().map(Probe::comeback).toList(),
                clock.seconds());
    }

    @Override
    public void close() {
        prompter.close();
        signers.shutdownNow();
    }

    private List<PayRun> payRuns(Loop loop, Recorder recorder, Errands errands) {
        List<PayRun> payRuns = new ArrayList<>();
        List<Workload.Batch> batches = stage.workload().batches();
        for (int batch = 0; batch < batches.size(); batch++) {
            for (int coop = batches.get(batch).firstCoop();
                    coop <= batches.get(batch).lastCoop();
                    coop++) {
                if (stage.share()
                        .owns(stage.cast().homeOf(stage.cast().population().treasuryOf(coop)))) {
                    payRuns.add(new PayRun(stage, loop, recorder, errands, signers, batch, coop));
                }
            }
        }
        return payRuns;
    }

    private List<Probe> probes(Loop loop, Recorder recorder, IntConsumer onServed) {
        List<Probe> probes = new ArrayList<>();
        for (int fault = 0; fault < stage.faults().strikes().size(); fault++) {
            for (int node : stage.faults().strikes().get(fault).nodes()) {
                if (stage.share().owns(node) && stage.faults().isHonest(node)) {
                    probes.add(new Probe(stage, loop, recorder, fault, node, onServed));
                }
            }
        }
        return probes;
    }

    private void reportProgress(Loop loop, double seconds, Consumer<String> progress) {
        loop.at(seconds, () -> {
            Waits waits = Waits.sum(tally.byPhase());
            progress.accept("%.0f s: %,d receipted, %,d given up, %,d retries; p99 so far %.0f ms"
                    .formatted(
                            seconds,
                            waits.count() - waits.givenUp(),
                            waits.givenUp(),
                            tally.counts().getOrDefault("retries", 0L),
                            waits.millisAt(99)));
            reportProgress(loop, seconds + PROGRESS_PERIOD_SECONDS, progress);
        });
    }
}
