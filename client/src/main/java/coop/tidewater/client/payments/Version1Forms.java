package coop.tidewater.client.payments;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Payments and invitations as a network of version 1 can read them, since members get this release before their network moves. In any later version
 * they stay as they are. It goes by the newest epoch that the verifier knows, so read something first.
 */
public final class Version1Forms {
    /** For a requester's clock, and for a transfer that was on its way at the move. */
    static final long SLACK_SECONDS = 24 * 3600;

    private Version1Forms() {}

    /**
     * Version 1 paid requests by plain transfers, which the ledger does not hold against them. If this one is old enough for that, it
     * gives the newest equal payment on the payer's proved statement, and fails if no node gives that statement. While the network seems
     * to be in version 1, it fails without a current answer too.
     */
    public static Optional<StatementLine> paymentOf(Operation.PayRequest request, long payer, LedgerClient client) {
        if (ClaimCode.in(request.madeSecond()).isPresent()
                || client.verifier()
                        .lineage()
                        .filter(known -> isAfterVersion1(request.madeSecond(), known))
                        .isPresent()) {
            return Optional.empty();
        }
        Reading<Account> present = client.readNewest(new Query.OfAccount(payer)).join();
        if (isAfterVersion1(request.madeSecond(), client.verifier().lineage().orElseThrow())) {
            return Optional.empty();
        }
        if (isInVersion1(client.verifier())) {
            // On an old answer, a node could hide the move and all that has been paid since.
            present = client.read(new Query.OfAccount(payer)).join();
        }
        long fromSecond = Math.clamp(
                request.madeSecond() - SLACK_SECONDS, 0, present.block().timeMillis() / 1000);
        return new EqualPayments(client, payer, present).newestSince(1000 * fromSecond, request.transfer());
    }

    /** What to sign once {@link #paymentOf} has been heeded. From version 3 on, the ledger pays an old request in no other form. */
    public static Operation searched(Operation payment, Verifier verifier) {
        LongPredicate needsTheWord = madeSecond -> verifier.lineage()
                .filter(known ->
                        known.newest().roster().version() >= Version.THIRD && !isAfterVersion1(madeSecond, known))
                .isPresent();
        return switch (payment) {
            case Operation.PayRequest request when needsTheWord.test(request.madeSecond()) -> request.asSearched();
            case Operation.PayDebt asked
            when asked.debt() instanceof Debt.Request request && needsTheWord.test(request.madeSecond()) ->
                asked.asSearched();
            default -> payment;
        };
    }

    private static boolean isAfterVersion1(long madeSecond, Lineage known) {
        return known.genesis().roster().version() > Version.FIRST
                || known.changes().stream()
                        .anyMatch(change -> change.next().version() > Version.FIRST
                                && change.lastBlock().header().timeMillis() / 1000 + SLACK_SECONDS < madeSecond);
    }

    public static Operation ifNeeded(Operation operation, Verifier verifier) {
        if (!isInVersion1(verifier)) {
            return operation;
        }
        return switch (operation) {
            case Operation.PayRequest request
            when ClaimCode.in(request.madeSecond()).isEmpty() -> request.transfer();
            case Operation.Collect rent ->
                new Operation.Collect(rent.payer(), rent.name(), rent.recipient(), rent.amount());
            case Operation.OfferAccount offer when offer.account().isEmpty() -> new Operation.Enrol(offer.newKey());
            default -> operation;
        };
    }

    public static PaymentRun ifNeeded(PaymentRun run, Verifier verifier) {
        return isInVersion1(verifier) ? run.withoutReferences() : run;
    }

    /** Of the newest epoch that the verifier knows. */
    public static int versionOf(Verifier verifier) {
        return verifier.lineage()
                .map(known -> known.newest().roster().version())
                .orElse(Version.newest());
    }

    public static boolean isInVersion1(Verifier verifier) {
        return versionOf(verifier) == Version.FIRST;
    }
}
