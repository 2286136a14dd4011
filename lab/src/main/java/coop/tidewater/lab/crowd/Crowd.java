package coop.tidewater.lab.crowd;

import coop.tidewater.client.failover.Failover;
import coop.tidewater.lab.check.ClientHistory.Nature;
import coop.tidewater.lab.crowd.Cue.Due;
import coop.tidewater.lab.crowd.Recorder.Sent;
import coop.tidewater.lab.workload.Shuffles;
import coop.tidewater.lab.workload.Traffic;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.proof.Query;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The members, honest and hostile: performs each cue, and times what comes of it. */
final class Crowd {
    private static final double MAX_RESUBMIT_DELAY_SECONDS = 0.5;
    private static final int REPLAYABLE_ACTIONS = 1 << 17;

    private final Stage stage;
    private final Timers timers;
    private final Recorder recorder;
    private final Errands errands;
    private final Tally tally;
    private final RandomGenerator random;
    private final Reservoir<Sent> receipted;
    private final double[] phaseEndSeconds;

    Crowd(Stage stage, Timers timers, Recorder recorder, Errands errands, Tally tally) {
        this.stage = stage;
        this.timers = timers;
        this.recorder = recorder;
        this.errands = errands;
        this.tally = tally;
        Workload workload = stage.workload();
        random = stage.ownRandom("follow-ups");
        receipted = new Reservoir<>(REPLAYABLE_ACTIONS / stage.slice().count(), random);
        phaseEndSeconds = IntStream.rangeClosed(1, workload.phases().size())
                .mapToDouble(workload::startSeconds)
                .toArray();
    }

    void perform(Cue cue) {
        tally.lateness().add(timers.seconds() - cue.due().seconds());
        switch (cue) {
            case Cue.Submit(Due due, Action action, int node) ->
                submit(new Cue.Submit(due, action, errands.firstNode(action.signer(), node)));
            case Cue.Read(Due due, int signer, Query<?> query, int node) ->
                read(new Cue.Read(due, signer, query, errands.firstNode(signer, node)));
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
        Sent sent =
                recorder.enter(cue.action(), stage.cast().natureOf(cue.action().operation()));
        Traffic traffic = traffic(cue.due());
        errands.start(
                cue.action().signer(),
                Failover.Kind.ACTION,
                cue.due().seconds(),
                traffic.retry(),
                cue.node(),
                new Errand.Task() {
                    @Override
                    public void send(int node, boolean isRepeat, NodeApi.Listener listener) {
                        recorder.submit(sent, isRepeat, node, listener);
                    }

                    @Override
                    public void answered(Reply.Answered answer, int node, double seconds) {
                        receipted(cue, sent, ((Reply.Receipted) answer).outcome(), node, seconds);
                    }

                    @Override
                    public void gaveUp(String countName) {
                        tally.count(countName);
                        measure(cue, Double.POSITIVE_INFINITY);
                    }
                });
        if (random.nextDouble() < traffic.hostile().resubmit()) {
            tally.count("hostile: resubmit");
            timers.at(
                    timers.seconds() + random.nextDouble(MAX_RESUBMIT_DELAY_SECONDS),
                    () -> recorder.submit(sent, otherNode(cue.node())));
        }
        if (random.nextDouble() < traffic.hostile().replay()) {
            receipted.draw().ifPresent(old -> {
                int node = random.nextInt(stage.nodes());
                // A replay ends where it arrives, but is looked up on disk. One played ledger cannot do that for 299.
                if (!recorder.isPlayed(node)) {
                    tally.count("hostile: replay");
                    recorder.submit(old, node);
                }
            });
        }
    }

    private void receipted(Cue.Submit cue, Sent sent, Outcome outcome, int node, double seconds) {
        measure(cue, seconds);
        receipted.add(sent);
        if (random.nextDouble() < traffic(cue.due()).confirm()) {
            tally.count("confirming reads");
            Due now = new Due(seconds, cue.due().phase());
            read(new Cue.Read(now, (int) cue.action().signer(), changedBy(cue.action(), outcome), otherNode(node)));
        }
    }

    private void measure(Cue.Submit cue, double receiptSeconds) {
        double wait = receiptSeconds - cue.due().seconds();
        tally.byPhase().get(cue.due().phase()).add(wait);
        tally.byCoop()
                .get(stage.cast().population().coopOf((int) cue.action().signer()))
                .add(wait);
        if (!stage.health().isUnderFault(cue.node(), cue.due().seconds())) {
            tally.healthyEntry().add(wait);
        }
        if (stage.health().isSpared(cue.node())) {
            tally.sparedEntry().add(wait);
        }
        if (cue.node() == stage.variation().watchedNode()) {
            tally.watchedEntry().add(wait);
        }
        tally.bySecond().get((int) cue.due().seconds()).add(wait);
        for (int phase = cue.due().phase(); phase < phaseEndSeconds.length; phase++) {
            if (receiptSeconds < phaseEndSeconds[phase]) {
                tally.receiptsByPhase()[phase]++;
                tally.receiptsBySecond()[(int) receiptSeconds]++;
                return;
            }
        }
    }

    private void read(Cue.Read cue) {
        Waits waits = tally.readsByPhase().get(cue.due().phase());
        long minPosition = recorder.positionSeenBy(cue.signer());
        errands.start(
                cue.signer(),
                Failover.Kind.READ,
                cue.due().seconds(),
                traffic(cue.due()).retry(),
                cue.node(),
                new Errand.Task() {
                    @Override
                    public void send(int node, boolean isRepeat, NodeApi.Listener listener) {
                        recorder.read(cue.signer(), cue.query(), minPosition, node, listener);
                    }

                    @Override
                    public void answered(Reply.Answered answer, int node, double seconds) {
                        waits.add(seconds - cue.due().seconds());
                    }

                    @Override
                    public void gaveUp(String countName) {
                        waits.add(Double.POSITIVE_INFINITY);
                    }
                });
    }

    private Sent race(Due due, Action action, int firstNode) {
        Sent sent = recorder.enter(action, Nature.RACER);
        errands.start(
                action.signer(),
                Failover.Kind.ACTION,
                due.seconds(),
                traffic(due).retry(),
                firstNode,
                new Errand.Task() {
                    @Override
                    public void send(int node, boolean isRepeat, NodeApi.Listener listener) {
                        recorder.submit(sent, isRepeat, node, listener);
                    }

                    // A racer whose rival took its number can never get a receipt.
                    @Override
                    public boolean endsWhenClosed() {
                        return true;
                    }
                });
        return sent;
    }

    private static Query<?> changedBy(Action action, Outcome outcome) {
        return switch (action.operation()) {
            case Operation.Publish _
            when outcome.created().isPresent() ->
                new Query.OfPost(outcome.created().orElseThrow());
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
