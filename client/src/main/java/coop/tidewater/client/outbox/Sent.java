package coop.tidewater.client.outbox;

import coop.tidewater.client.Ending;
import coop.tidewater.client.Fate;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.proof.Receipt;
import java.util.Optional;

/**
 * An action that has taken a position, whatever its outcome.
 *
 * @param isEarlier it was in the folder before this call
 */
public record Sent(Action action, Receipt receipt, boolean isEarlier) {
    public boolean succeeded() {
        return receipt.outcome().succeeded();
    }

    /** Whether it is refused, and for a reason that an equal action from another device cannot have caused. */
    public boolean isNever() {
        return new Ending.Applied(action, receipt).isNever(Ending.Earlier.UNSEEN);
    }

    static Optional<Sent> of(Action earlier, Fate fate) {
        return fate instanceof Fate.Applied(Receipt receipt)
                ? Optional.of(new Sent(earlier, receipt, true))
                : Optional.empty();
    }

    static Optional<Sent> successOf(Action earlier, Fate fate) {
        return of(earlier, fate).filter(Sent::succeeded);
    }
}
