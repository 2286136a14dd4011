package coop.tidewater.client.payments;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.Debt;

/**
 * Where an earlier payment of the same may lie, if the client has read the month or what is paid so far by itself. The ledger would take a
 * repeat for the next part, so nothing is signed until the statement has been searched that far, however many lines it takes.
 *
 * @param hasParts what is paid of the debt has room for an equal part, which may be of any age
 * @param monthMillis since then an equal payment may have gone to an earlier month; the largest long if the month is stated
 */
public record Doubt(boolean hasParts, long monthMillis) {
    public static final Doubt NONE = new Doubt(false, Long.MAX_VALUE);

    public static Doubt of(PaymentPlan plan) {
        Debt debt = plan.meant().orElse(null);
        if (!(debt instanceof Debt.Claimed) || plan.naming() == PaymentPlan.Naming.PART) {
            return NONE;
        }
        return new Doubt(
                plan.toSign() instanceof Operation.PayDebt part && part.paid() >= part.amount(),
                debt instanceof Debt.Month && plan.naming() == PaymentPlan.Naming.NAME
                        ? PaymentPlan.beginMillisOf(debt)
                        : Long.MAX_VALUE);
    }

    /** The largest long if there is no doubt. */
    long sinceMillis() {
        return hasParts ? 0 : monthMillis;
    }

    /** What is left of it for the lines before that payment, which says what was paid until then. */
    Doubt before(Operation earlier, PaymentPlan plan) {
        return hasParts
                        && earlier instanceof Operation.PayDebt part
                        && plan.toSign() instanceof Operation.PayDebt now
                        && PaymentPlan.areOne(part.debt(), now.debt())
                ? new Doubt(part.paid() >= now.amount(), monthMillis)
                : this;
    }
}
