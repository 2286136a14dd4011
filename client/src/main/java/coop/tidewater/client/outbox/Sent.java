package coop.tidewater.client.outbox;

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

    static Optional<Sent> successOf(Action earlier, Fate fate) {
        return fate instanceof Fate.Applied(Receipt receipt)
                ? Optional.of(new Sent(earlier, receipt, true)).filter(Sent::succeeded)
                : Optional.empty();
    }
}
