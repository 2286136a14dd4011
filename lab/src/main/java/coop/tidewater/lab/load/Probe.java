package coop.tidewater.lab.load;

import coop.tidewater.lab.check.History.Nature;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import java.util.OptionalDouble;
import java.util.function.IntConsumer;

/**
 * Finds out when a node serves again after a fault. It asks that node alone for the receipt of a fresh action, and then for a
 * read that is as new as anything that any client has seen.
 */
final class Probe {
    private static final double PERIOD_SECONDS = 0.1;

    private final Stage stage;
    private final Loop loop;
    private final Recorder recorder;
    private final int fault;
    private final int node;
    private final IntConsumer onServed;
    private long attempts;
    private boolean isSubmitting;
    private boolean isReceipted;
    private OptionalDouble servedSeconds = OptionalDouble.empty();

    Probe(Stage stage, Loop loop, Recorder recorder, int fault, int node, IntConsumer onServed) {
        this.stage = stage;
        this.loop = loop;
        this.recorder = recorder;
        this.fault = fault;
        this.node = node;
        this.onServed = onServed;
    }

    void schedule() {
        loop.at(stage.workload().faults().get(fault).endSeconds(), this::ask);
    }

    boolean isOver() {
        return servedSeconds.isPresent();
    }

    Performance.Comeback comeback() {
        return new Performance.Comeback(fault, node, servedSeconds);
    }

    private void ask() {
        if (isOver()) {
            return;
        }
        if (isReceipted) {
            read();
        } else if (!isSubmitting) {
            isSubmitting = true;
            recorder.submit(
                    recorder.enter(freshAction(), Nature.MUST_SUCCEED),
                    node,
                    false,
                    _ -> {
                        isReceipted = true;
                        read();
                    },
                    _ -> isSubmitting = false);
        }
        loop.at(loop.seconds() + PERIOD_SECONDS, this::ask);
    }

    /** An earlier one may have been applied in a block that the node then skipped, whose receipts only other nodes have. */
    private Action freshAction() {
        int prober = stage.cast().prober(node);
        long number = attempts++ * stage.workload().faults().size() + fault;
        return Action.sign(stage.network(), prober, stage.cast().key(prober), number, new Operation.Transfer(0, 1));
    }

    private void read() {
        int prober = stage.cast().prober(node);
        recorder.read(prober, new Query.OfAccount(prober), recorder.highestPosition(), node, answer -> {
            if (!isOver()) {
                servedSeconds = OptionalDouble.of(answer.seconds());
                onServed.accept(node);
            }
        });
    }
}
