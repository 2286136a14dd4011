package coop.tidewater.client.payments;

import coop.tidewater.client.Due;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.Debt;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * What to sign for an operation, once a payment's name has been looked up among the payer's debts.
 *
 * @param meant the debt that it pays first, if that is known
 * @param undecided the debts to that payee, if there are any and it names none
 */
public record PaymentPlan(Operation toSign, Optional<Debt> meant, Naming naming, List<Due> undecided) {
    /** How much the payer has said. The more, the fewer earlier payments on the same terms can be this one. */
    public enum Naming {
        /** At most a name, which may stand for several months. */
        NAME,
        DEBT,
        /** The debt, and what is paid of it so far. */
        PART
    }

    /** It blocks. */
    public static PaymentPlan of(LedgerClient client, long signer, Operation wish, boolean isPartSeen) {
        return switch (wish) {
            case Operation.Transfer transfer -> new Planner(client, signer, signer).byName(wish, transfer, true);
            case Operation.PayRequest request -> new Planner(client, signer, signer).ofRequest(wish, request);
            case Operation.PayFrom asked -> new Planner(client, signer, asked.treasury()).ofTreasury(asked);
            case Operation.PayDebt asked -> new Planner(client, signer, asked.payer()).ofDebt(asked, isPartSeen);
            case Operation.SettleEscrow _ when isPartSeen -> stated(wish, Optional.empty());
            default -> plain(wish);
        };
    }

    static PaymentPlan plain(Operation toSign) {
        return new PaymentPlan(toSign, Optional.empty(), Naming.NAME, List.of());
    }

    /** For one that says how things stand before it, so that the ledger refuses its repeat. */
    static PaymentPlan stated(Operation toSign, Optional<Debt> meant) {
        return new PaymentPlan(toSign, meant, Naming.PART, List.of());
    }

    /** Whether it takes nothing to be paid of an invoice that the payer cannot read. The ledger's refusal says how much is. */
    public boolean isGuess() {
        return naming == Naming.NAME
                && toSign instanceof Operation.PayDebt part
                && part.debt() instanceof Debt.Invoice invoice
                && invoice.debtor() != part.payer();
    }

    /** In place of a guess. */
    public PaymentPlan withPaid(long paid) {
        return isGuess() && toSign instanceof Operation.PayDebt part
                ? signing(new Operation.PayDebt(part.payer(), part.debt(), paid, part.amount(), part.searched()))
                : this;
    }

    PaymentPlan signing(Operation other) {
        return new PaymentPlan(other, meant, naming, undecided);
    }

    PaymentPlan beside(List<Due> debts) {
        return new PaymentPlan(toSign, meant, naming, debts);
    }

    /** Whether this may be the repeat of that action, which has the same {@link PaymentId}. */
    public boolean mayRepeat(Operation earlier, long doneMillis) {
        if (meant.isEmpty()) {
            // The same may be left of a rent each month, so only the ledger can tell such a treasury's payment from its
            // repeat.
            return naming != Naming.PART || (toSign instanceof Operation.SettleEscrow && toSign.equals(earlier));
        }
        Debt debt = meant.get();
        long paid = toSign instanceof Operation.PayDebt now ? now.paid() : 0;
        if (earlier instanceof Operation.PayDebt before) {
            if (areOne(before.debt(), debt)) {
                return naming != Naming.PART || before.paid() == paid;
            }
            return naming == Naming.NAME && doneMillis >= beginMillisOf(debt);
        }
        boolean isAccountedFor =
                debt instanceof Debt.Claimed && (naming == Naming.PART || (naming == Naming.DEBT && paid == 0));
        return !isAccountedFor && doneMillis >= beginMillisOf(debt);
    }

    /** An invoice's debtor may give its secret or not. */
    static boolean areOne(Debt one, Debt other) {
        return one instanceof Debt.Invoice first && other instanceof Debt.Invoice second
                ? first.debtor() == second.debtor()
                : one.differsOnlyInName(other);
    }

    /** No payment before then can have been for it, unless it named it. */
    static long beginMillisOf(Debt debt) {
        return switch (debt) {
            case Debt.Month rent ->
                Months.named(rent.month())
                        .atDay(1)
                        .atStartOfDay()
                        .toInstant(ZoneOffset.ofHours(14))
                        .toEpochMilli();
            case Debt.Request request -> TimeUnit.SECONDS.toMillis(request.madeSecond());
            case Debt.Invoice _, Debt.Refund _ -> 0;
        };
    }
}
