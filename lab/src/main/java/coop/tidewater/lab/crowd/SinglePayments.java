package coop.tidewater.lab.crowd;

import coop.tidewater.client.failover.Failover;
import coop.tidewater.lab.crowd.Recorder.Sent;
import coop.tidewater.lab.workload.Traffic.Retry;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import java.util.stream.IntStream;

/** A pay run with a signature for each payment, sent to the home node first. */
final class SinglePayments implements PayRun {
    /** Receipts come a block at a time, so this gathers many transfers into one task for the signers. */
    private static final double TOP_UP_DELAY_SECONDS = 0.002;

    private final Stage stage;
    private final Timers timers;
    private final Recorder recorder;
    private final Errands errands;
    private final int batch;
    private final double atSeconds;
    private final int treasury;
    private final int[] payees;
    private final Retry retry;
    private final Window window;
    private int started;
    private int paid;
    private int givenUp;
    private double lastReceiptSeconds;
    private boolean isTopUpDue;

    SinglePayments(Stage stage, Timers timers, Recorder recorder, Errands errands, int batch, int coop) {
        this.stage = stage;
        this.timers = timers;
        this.recorder = recorder;
        this.errands = errands;
        this.batch = batch;
        Workload workload = stage.workload();
        atSeconds = workload.batches().get(batch).atSeconds();
        treasury = stage.cast().population().treasuryOf(coop);
        payees = stage.cast().population().membersOf(coop);
        retry = workload.phases().get(workload.phaseAt(atSeconds)).traffic().retry();
        window = new Window(workload.batches().get(batch).window());
        lastReceiptSeconds = atSeconds;
    }

    @Override
    public void begin() {
        topUp();
    }

    @Override
    public boolean isOver() {
        return paid + givenUp == payees.length;
    }

    @Override
    public Performance.Payout payout() {
        return new Performance.Payout(batch, payees.length, paid, lastReceiptSeconds - atSeconds);
    }

    private void topUp() {
        isTopUpDue = false;
        int first = started;
        int end = Math.clamp((long) paid + givenUp + window.size(), first, payees.length);
        started = end;
        timers.compute(
                () -> IntStream.range(first, end).mapToObj(this::sign).toList(),
                transfers -> transfers.forEach(this::send));
    }

    private Action sign(int index) {
        long number = PayRun.firstNumberOf(batch) + index;
        return stage.signer().sign(treasury, number, new Operation.Transfer(payees[index], 1));
    }

    private void send(Action transfer) {
        double sentSeconds = timers.seconds();
        Sent sent = recorder.enter(transfer, stage.cast().natureOf(transfer.operation()));
        errands.start(
                treasury, Failover.Kind.ACTION, sentSeconds, retry, stage.cast().homeOf(treasury), new Errand.Task() {
                    @Override
                    public void send(int node, boolean isRepeat, NodeApi.Listener listener) {
                        recorder.submit(sent, isRepeat, node, listener);
                    }

                    @Override
                    public void answered(Reply.Answered answer, int node, double seconds) {
                        paid++;
                        lastReceiptSeconds = Math.max(lastReceiptSeconds, seconds);
                        window.grow();
                        topUpSoon();
                    }

                    @Override
                    public void failed() {
                        window.shrink(sentSeconds, timers.seconds());
                    }

                    // The library hedges early, which is not yet a timeout.
                    @Override
                    public void retrying() {
                        if (timers.seconds() >= sentSeconds + retry.afterSeconds()) {
                            failed();
                        }
                    }

                    @Override
                    public void gaveUp(String countName) {
                        givenUp++;
                        topUpSoon();
                    }
                });
    }

    private void topUpSoon() {
        if (!isTopUpDue) {
            isTopUpDue = true;
            timers.at(timers.seconds() + TOP_UP_DELAY_SECONDS, this::topUp);
        }
    }
}
