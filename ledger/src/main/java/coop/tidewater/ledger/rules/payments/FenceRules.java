package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;

/** Keeps each key's highest {@link Fence}, and holds its payments against that. */
public record FenceRules(Trees trees, Meter meter) {
    /** @param nextFree the lowest number above all that were used before this one */
    public Verdict put(Action fence, long nextFree) {
        if (!Fence.isHighEnough(fence.number(), nextFree)) {
            return Verdict.FENCE_TOO_LOW;
        }
        Entries<PublicKey, Long> fences = trees.of(Sorts.FENCES, fence.signer());
        if (fences.get(fence.key()).isEmpty() && !meter.tryToHold(fence.signer(), Prices.FENCE_BYTES)) {
            return Verdict.OVER_BUDGET;
        }
        fences.put(fence.key(), fence.number());
        return Verdict.DONE;
    }

    public boolean stop(Action action) {
        return Fence.canStop(action)
                && action.number()
                        < trees.of(Sorts.FENCES, action.signer())
                                .get(action.key())
                                .orElse(0L);
    }
}
