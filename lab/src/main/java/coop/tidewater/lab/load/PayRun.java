package coop.tidewater.lab.load;

import coop.tidewater.lab.check.History.Nature;
import coop.tidewater.lab.load.Errands.Errand;
import coop.tidewater.lab.load.Recorder.Sent;
import coop.tidewater.lab.workload.Traffic.Retry;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** One treasury's part of a batch: it pays each of its members once, through its home node. */
final class PayRun {
    /** Each batch has a range of the treasury's numbers to itself, far above those of the mix. */
    private static final long NUMBERS_PER_BATCH = 1L << 32;
    /** Receipts come a block at a time, so this gathers many transfers into one task for the signers. */
    private static final double TOP_UP_DELAY_SECONDS = 0.002;

    private final Stage stage;
    private final Loop loop;
    private final Recorder recorder;
    private final Errands errands;
    private final Executor signers;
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

    PayRun(Stage stage, Loop loop, Recorder recorder, Errands errands, Executor signers, int batch, int coop) {
        this.stage = stage;
        this.loop = loop;
        this.recorder = recorder;
        this.errands = errands;
        this.signers = signers;
        this.batch = batch;
        Workload workload = stage.workload();
        atSeconds = workload.batches().get(batch).atSeconds();
        treasury = stage.cast().population().treasuryOf(coop);
        payees = stage.cast().population().membersOf(coop);
        retry = workload.phases().get(workload.phaseAt(atSeconds)).traffic().retry();
        window = new Window(workload.batches().get(batch).window());
        lastReceiptSeconds = atSeconds;
    }

    void schedule() {
        loop.at(atSeconds, this::topUp);
    }

    boolean isOver() {
        return paid + givenUp == payees.length;
    }

    Performance.Payout payout() {
        return new Performance.Payout(batch, payees.length, paid, lastReceiptSeconds - atSeconds);
    }

    private void topUp() {
        isTopUpDue = false;
        int first = started;
        int end = Math.clamp((long) paid + givenUp + window.size(), first, payees.length);
        started = end;
        signers.execute(() -> {
            List<Action> transfers =
                    IntStream.range(first, end).mapToObj(this::sign).toList();
            loop.execute(() -> transfers.forEach(this::send));
        });
    }

    private Action sign(int index) {
        long number = (batch + 1) * NUMBERS_PER_BATCH + index;
        return Action.sign(
                stage.network(),
                treasury,
                stage.cast().key(treasury),
                number,
                new Operation.Transfer(payees[index], 1));
    }

    private void send(Action transfer) {
        double sentSeconds = loop.seconds();
        Sent sent = recorder.enter(transfer, Nature.MUST_SUCCEED);
        errands.start(sentSeconds, retry, stage.cast().population().homeOf(treasury), new Errands.Task() {
            @Override
            public void attempt(int node, Errand errand) {
                recorder.submit(
                        sent,
                        node,
                        errand.isRetrying(),
                        answer -> {
                            if (errand.finish(answer.seconds())) {
                                paid++;
                                lastReceiptSeconds = Math.max(lastReceiptSeconds, answer.seconds());
                                window.grow();
                                topUpSoon();
                            }
                        },
                        _ -> window.shrink(sentSeconds, loop.seconds()));
            }

            @Override
            public void timedOut() {
                window.shrink(sentSeconds, loop.seconds());
            }

            @Override
            public void gaveUp() {
                givenUp++;
                topUpSoon();
            }
        });
    }

    private void topUpSoon() {
        if (!isTopUpDue) {
            isTopUpDue = true;
            loop.at(loop.seconds() + TOP_UP_DELAY_SECONDS, this::topUp);
        }
    }
}
