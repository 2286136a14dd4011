package coop.tidewater.lab.crowd;

import coop.tidewater.client.Patience;
import coop.tidewater.client.RunPayer;
import coop.tidewater.client.failover.Failover;
import coop.tidewater.client.failover.FailoverPolicy;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import java.util.Arrays;

/**
 * A pay run as {@code commons pay} sends it: many rows to a signature, paced by the library's window and failing over by its
 * policy. A receipt that says "done" proves that all the rows of that action are paid.
 */
final class BulkPayments implements PayRun {
    private final Stage stage;
    private final Timers timers;
    private final Recorder recorder;
    private final Errands errands;
    private final int batch;
    private final int treasury;
    private final int[] payees;
    private final double atSeconds;
    private final double giveUpSeconds;
    private final FailoverPolicy policy;
    private int sent;
    private int inFlight;
    private int paid;
    private long waitMillis = RunPayer.SLOW_RECEIPT_MILLIS;
    private boolean hasFailed;
    private double lastReceiptSeconds;

    BulkPayments(Stage stage, Timers timers, Recorder recorder, Errands errands, int batch, int coop) {
        this.stage = stage;
        this.timers = timers;
        this.recorder = recorder;
        this.errands = errands;
        this.batch = batch;
        Workload workload = stage.workload();
        treasury = stage.cast().population().treasuryOf(coop);
        payees = stage.cast().population().membersOf(coop);
        atSeconds = workload.batches().get(batch).atSeconds();
        giveUpSeconds = workload.phases()
                .get(workload.phaseAt(atSeconds))
                .traffic()
                .retry()
                .giveUpSeconds();
        lastReceiptSeconds = atSeconds;
        int seed = stage.random("batch %d of co-op %d".formatted(batch, coop)).nextInt();
        policy = new FailoverPolicy(
                stage.nodes(), 0, Patience.BULK.askAnotherAfter().toMillis(), seed);
    }

    @Override
    public void begin() {
        if (payees.length > 0) {
            timers.compute(
                    () -> new PaymentRun(
                            "batch " + batch,
                            Arrays.stream(payees)
                                    .mapToObj(payee -> new Operation.Transfer(payee, 1))
                                    .toList()),
                    this::topUp);
        }
    }

    @Override
    public boolean isOver() {
        return paid == payees.length || (hasFailed && inFlight == 0);
    }

    @Override
    public Performance.Payout payout() {
        return new Performance.Payout(batch, payees.length, paid, lastReceiptSeconds - atSeconds);
    }

    private void topUp(PaymentRun run) {
        while (!hasFailed && sent < run.id().batches() && inFlight < RunPayer.window(run.id(), waitMillis)) {
            inFlight++;
            send(run, sent++);
        }
    }

    private void send(PaymentRun run, int part) {
        double sentSeconds = timers.seconds();
        long sentMillis = LibraryFailover.millis(sentSeconds);
        Action action = stage.signer().sign(treasury, PayRun.firstNumberOf(batch) + part, run.batch(part));
        Recorder.Sent entered = recorder.enter(action, stage.cast().natureOf(action.operation()));
        int firstNode = part == 0 ? stage.cast().homeOf(treasury) : policy.favourite(sentMillis);
        var pursuit = new LibraryFailover(policy.begin(Failover.Kind.ACTION, firstNode, sentMillis));
        errands.start(_ -> pursuit, sentSeconds + giveUpSeconds, new Errand.Task() {
            @Override
            public void send(int node, boolean isRepeat, NodeApi.Listener listener) {
                recorder.submit(entered, isRepeat, node, listener);
            }

            @Override
            public void answered(Reply.Answered answer, int node, double seconds) {
                inFlight--;
                waitMillis = LibraryFailover.millis(seconds - sentSeconds);
                if (((Reply.Receipted) answer).outcome().succeeded()) {
                    paid += run.id().rowsIn(part);
                    lastReceiptSeconds = Math.max(lastReceiptSeconds, seconds);
                } else {
                    hasFailed = true;
                }
                topUp(run);
            }

            @Override
            public void gaveUp(String countName) {
                inFlight--;
                hasFailed = true;
            }
        });
    }
}
