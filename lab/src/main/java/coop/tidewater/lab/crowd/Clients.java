package coop.tidewater.lab.crowd;

import coop.tidewater.client.failover.Failover;
import coop.tidewater.lab.check.ClientHistory;
import coop.tidewater.lab.workload.Traffic;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** One share of a workload's honest clients and their hostile items. Whoever has the time feeds it the {@link DueRequests}' cues. */
public final class Clients {
    private final Stage stage;
    private final Timers timers;
    private final Tally tally;
    private final Recorder recorder;
    private final Errands errands;
    private final Crowd crowd;
    private final List<PayRun> payRuns = new ArrayList<>();
    private final long[] probesSigned;

    public Clients(Stage stage, Timers timers, NodeApi nodes, ClientHistory history) {
        this(stage, timers, nodes, history, Room.unbounded());
    }

    /**
     * The pay runs are scheduled at once.
     *
     * @param room a request that does not fit when it falls due is given up unsent
     */
    public Clients(Stage stage, Timers timers, NodeApi nodes, ClientHistory history, Room room) {
        this.stage = stage;
        this.timers = timers;
        tally = Tally.empty(stage.workload());
        recorder = new Recorder(stage, timers, nodes, tally, history);
        errands = new Errands(stage, timers, tally, room);
        crowd = new Crowd(stage, timers, recorder, errands, tally);
        probesSigned = new long[stage.nodes()];
        List<Workload.Batch> batches = stage.workload().batches();
        for (int batch = 0; batch < batches.size(); batch++) {
            for (int coop = batches.get(batch).firstCoop();
                    coop <= batches.get(batch).lastCoop();
                    coop++) {
                if (stage.plays(stage.cast().population().treasuryOf(coop))) {
                    PayRun run = batches.get(batch).bulk()
                            ? new BulkPayments(stage, timers, recorder, errands, batch, coop)
                            : new SinglePayments(stage, timers, recorder, errands, batch, coop);
                    payRuns.add(run);
                    timers.at(batches.get(batch).atSeconds(), run::begin);
                }
            }
        }
    }

    public void perform(Cue cue) {
        crowd.perform(cue);
    }

    /** From that time on, until the node serves. Only one share may probe a node. */
    public Probe probe(int node, double fromSeconds, Runnable onServed) {
        var probe = new Probe(stage, timers, recorder, node, () -> probesSigned[node]++, onServed);
        timers.at(fromSeconds, probe::ask);
        return probe;
    }

    /**
     * Sends an action that is not the workload's, such as an operator's, as the last phase's clients would. It counts in no wait.
     *
     * @param onEnd is given its position, or 0 if it was given up
     */
    public void send(Action action, int firstNode, LongConsumer onEnd) {
        Recorder.Sent sent = recorder.enter(action, ClientHistory.Nature.MAY_BE_REJECTED);
        Traffic.Retry retry = stage.workload().phases().getLast().traffic().retry();
        errands.start(action.signer(), Failover.Kind.ACTION, timers.seconds(), retry, firstNode, new Errand.Task() {
            @Override
            public void send(int node, boolean isRepeat, NodeApi.Listener listener) {
                recorder.submit(sent, isRepeat, node, listener);
            }

            @Override
            public void answered(Reply.Answered answer, int node, double seconds) {
                onEnd.accept(((Reply.Receipted) answer).position());
            }

            @Override
            public void gaveUp(String countName) {
                onEnd.accept(0);
            }
        });
    }

    public int requestsOpen() {
        return errands.open();
    }

    public boolean areDone() {
        return errands.open() == 0 && haveEndedTheirPayRuns();
    }

    public boolean haveEndedTheirPayRuns() {
        return payRuns.stream().allMatch(PayRun::isOver);
    }

    /** Of all the actions so far, each counted once. */
    public long actionBytes() {
        return recorder.actionBytes();
    }

    public Tally tally() {
        return tally;
    }

    public List<Performance.Payout> payouts() {
        return payRuns.stream().map(PayRun::payout).toList();
    }
}
