package coop.tidewater.lab.crowd;

import coop.tidewater.lab.check.ClientHistory.Nature;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import java.util.OptionalDouble;
import java.util.function.LongSupplier;

/**
 * Finds out when a node serves. It asks that node alone for the receipt of a fresh action, and then for a read that is as new as
 * anything that any client has seen.
 */
public final class Probe {
    private static final double PERIOD_SECONDS = 0.1;
    /** A node that has died with the request may never say so. */
    private static final double SILENCE_SECONDS = 5;

    private final Stage stage;
    private final Timers timers;
    private final Recorder recorder;
    private final int node;
    private final LongSupplier numbers;
    private final Runnable onServed;
    private double submitAgainSeconds = Double.NEGATIVE_INFINITY;
    private boolean isReceipted;
    private OptionalDouble servedSeconds = OptionalDouble.empty();

    /** @param numbers the unused ones of the node's prober, whose account all probes of the node share */
    Probe(Stage stage, Timers timers, Recorder recorder, int node, LongSupplier numbers, Runnable onServed) {
        this.stage = stage;
        this.timers = timers;
        this.recorder = recorder;
        this.node = node;
        this.numbers = numbers;
        this.onServed = onServed;
    }

    public boolean isOver() {
        return servedSeconds.isPresent();
    }

    public OptionalDouble servedSeconds() {
        return servedSeconds;
    }

    public int node() {
        return node;
    }

    void ask() {
        if (isOver()) {
            return;
        }
        if (isReceipted) {
            read();
        } else if (timers.seconds() >= submitAgainSeconds) {
            submit();
        }
        timers.at(timers.seconds() + PERIOD_SECONDS, this::ask);
    }

    /** A fresh one: an earlier one may have been applied in a block that the node then skipped, whose receipts only others have. */
    private void submit() {
        submitAgainSeconds = timers.seconds() + SILENCE_SECONDS;
        Action action =
                stage.signer().sign(stage.cast().prober(node), numbers.getAsLong(), new Operation.Transfer(0, 1));
        recorder.submit(recorder.enter(action, Nature.MUST_SUCCEED), false, node, (reply, _, seconds) -> {
            if (reply instanceof Reply.Receipted) {
                isReceipted = true;
                read();
            } else if (!(reply instanceof Reply.Taken)) {
                submitAgainSeconds = seconds;
            }
        });
    }

    private void read() {
        int prober = stage.cast().prober(node);
        recorder.read(prober, new Query.OfAccount(prober), recorder.highestPosition(), node, (reply, _, seconds) -> {
            if (reply instanceof Reply.Value && !isOver()) {
                servedSeconds = OptionalDouble.of(seconds);
                onServed.run();
            }
        });
    }
}
