package coop.tidewater.lab.load;

import coop.tidewater.client.ActionClosedException;
import coop.tidewater.lab.check.History.Nature;
import coop.tidewater.lab.load.Cue.Due;
import coop.tidewater.lab.load.Errands.Errand;
import coop.tidewater.lab.load.Recorder.Answer;
import coop.tidewater.lab.load.Recorder.Sent;
import coop.tidewater.lab.workload.Shuffles;
import coop.tidewater.lab.workload.Traffic;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The members, honest and hostile: performs each cue, and times what comes of it. */
final class Crowd {
    private static final double MAX_RESUBMIT_DELAY_SECONDS = 0.5;
    private static final int REPLAYABLE_ACTIONS = 1 << 17;

    private final Stage stage;
    private final Loop loop;
    private final Recorder recorder;
    private final Errands errands;
    private final Tally tally;
    private final RandomGenerator random;
    private final Reservoir<Sent> receipted;
    private final double[] phaseEndSeconds;

    Crowd(Stage stage, Loop loop, Recorder recorder, Errands errands, Tally tally) {
        this.stage = stage;
        this.loop = loop;
        this.recorder = recorder;
        this.errands = errands;
        this.tally = tally;
        Workload workload = stage.workload();
        random = workload.random("follow-ups of share " + stage.share().index());
        receipted = new Reservoir<>(REPLAYABLE_ACTIONS, random);
        phaseEndSeconds = IntStream.rangeClosed(1, workload.phases().size())
                .mapToDouble(workload::startSeconds)
                .toArray();
    }

    void perform(Cue cue) {
        tally.lateness().add(loop.seconds() - cue.due().seconds());
        switch (cue) {
            case Cue.Submit submit -> submit(submit);
            case Cue.Read read -> read(read);
            case Cue.Forgery forgery -> {
                tally.count("hostile: bad signature");
                recorder.submit(recorder.enter(forgery.action(), Nature.FORGED), forgery.node());
            }
            case Cue.Race race -> {
                tally.count(
                        race.action().operation() instanceof Operation.Transfer
                                ? "hostile: double spend"
                                : "hostile: role race");
                recorder.raced(
                        race(race.due(), race.action(), race.node()), race(race.due(), race.rival(), race.rivalNode()));
            }
        }
    }

    private void submit(Cue.Submit cue) {
        boolean isJoin = cue.action().operation() instanceof Operation.Join;
        Sent sent = recorder.enter(cue.action(), isJoin ? Nature.MAY_BE_REJECTED : Nature.MUST_SUCCEED);
        Traffic traffic = traffic(cue.due());
        errands.start(cue.due().seconds(), traffic.retry(), cue.node(), new Errands.Task() {
            @Override
            public void attempt(int node, Errand errand) {
                recorder.submit(
                        sent,
                        node,
                        errand.isRetrying(),
                        answer -> {
                            if (errand.finish(answer.seconds())) {
                                receipted(cue, sent, answer);
                            }
                        },
                        _ -> {});
            }

            @Override
            public void gaveUp() {
                measure(cue, Double.POSITIVE_INFINITY);
            }
        });
        if (random.nextDouble() < traffic.hostile().resubmit()) {
            tally.count("hostile: resubmit");
            loop.at(
                    loop.seconds() + random.nextDouble(MAX_RESUBMIT_DELAY_SECONDS),
                    () -> recorder.submit(sent, otherNode(cue.node())));
        }
        if (random.nextDouble() < traffic.hostile().replay()) {
            receipted.draw().ifPresent(old -> {
                int node = random.nextInt(stage.nodes());
                // A replay ends where it arrives, but is looked up on disk. One played ledger cannot do that for 299.
                if (!stage.connections().isPlayed(node)) {
                    tally.count("hostile: replay");
                    recorder.submit(old, node);
                }
            });
        }
    }

    private void receipted(Cue.Submit cue, Sent sent, Answer<Receipt> answer) {
        measure(cue, answer.seconds());
        receipted.add(sent);
        if (random.nextDouble() < traffic(cue.due()).confirm()) {
            tally.count("confirming reads");
            Due now = new Due(answer.seconds(), cue.due().phase());
            read(new Cue.Read(
                    now,
                    (int) cue.action().signer(),
                    changedBy(cue.action(), answer.value()),
                    otherNode(answer.node())));
        }
    }

    private void measure(Cue.Submit cue, double receiptSeconds) {
        double wait = receiptSeconds - cue.due().seconds();
        tally.byPhase().get(cue.due().phase()).add(wait);
        tally.byCoop()
                .get(stage.cast().population().coopOf((int) cue.action().signer()))
                .add(wait);
        if (!stage.faults().isUnderFault(cue.node(), cue.due().seconds())) {
            tally.healthyEntry().add(wait);
        }
        if (stage.faults().isSpared(cue.node())) {
            tally.sparedEntry().add(wait);
        }
        for (int phase = cue.due().phase(); phase < phaseEndSeconds.length; phase++) {
            if (receiptSeconds < phaseEndSeconds[phase]) {
                tally.receiptsByPhase()[phase]++;
                return;
            }
        }
    }

    private void read(Cue.Read cue) {
        Waits waits = tally.readsByPhase().get(cue.due().phase());
        long minPosition = recorder.positionSeenBy(cue.signer());
        errands.start(cue.due().seconds(), traffic(cue.due()).retry(), cue.node(), new Errands.Task() {
            @Override
            public void attempt(int node, Errand errand) {
                recorder.read(cue.signer(), cue.query(), minPosition, node, answer -> {
                    if (errand.finish(answer.seconds())) {
                        waits.add(answer.seconds() - cue.due().seconds());
                    }
                });
            }

            @Override
            public void gaveUp() {
                waits.add(Double.POSITIVE_INFINITY);
            }
        });
    }

    /** A racer whose rival took its number can never get a receipt. The proof of that is its answer. */
    private Sent race(Due due, Action action, int firstNode) {
        Sent sent = recorder.enter(action, Nature.RACER);
        errands.start(
                due.seconds(),
                traffic(due).retry(),
                firstNode,
                (node, errand) -> recorder.submit(
                        sent, node, errand.isRetrying(), answer -> errand.finish(answer.seconds()), failure -> {
                            if (failure instanceof ActionClosedException) {
                                errand.finish(loop.seconds());
                            }
                        }));
        return sent;
    }

    private static Query<?> changedBy(Action action, Receipt receipt) {
        return switch (action.operation()) {
            case Operation.Publish _
            when receipt.outcome().succeeded() ->
                new Query.OfPost(receipt.outcome().created().orElseThrow());
            case Operation.SetRole change -> new Query.OfAccount(change.member());
            default -> new Query.OfAccount(action.signer());
        };
    }

    private int otherNode(int node) {
        return Shuffles.other(node, stage.nodes(), random);
    }

    private Traffic traffic(Due due) {
        return stage.workload().phases().get(due.phase()).traffic();
    }
}
