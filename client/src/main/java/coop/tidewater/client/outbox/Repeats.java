package coop.tidewater.client.outbox;

import coop.tidewater.client.Dues;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.payments.Doubt;
import coop.tidewater.client.payments.EqualPayments;
import coop.tidewater.client.payments.PaymentId;
import coop.tidewater.client.payments.PaymentPlan;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.PaidRequests;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Tells whether an action would do once more what is done already, by this folder or by another device. */
record Repeats(LedgerClient client, OutboxFolder folder, Intention intent, PaymentPlan plan) {
    /**
     * @param freeNumber the account's next one before its statement was searched. A payment that the search has missed was signed
     *     with that number too, so the ledger applies only one of the two
     */
    record Decision(Operation operation, OptionalLong freeNumber, boolean isGuess) {}

    /** Which of a member's own payments the statement is searched for. */
    enum Search {
        NONE,
        /** Those that would add to what has just been read of a debt. */
        DEBTS,
        /** Also any other that has a reference, in the recent lines. */
        ALL
    }

    /**
     * What to sign, once it is checked that the intent knows of the newest equal action. A call that has made an action cannot name it,
     * so no repeat of that call passes here. The ledger pays a request once, so one that is meant once more goes as a plain transfer.
     */
    Decision after(Optional<Sent> lastEqual, Search search) {
        Optional<Sent> last = lastEqual.filter(done -> plan.mayRepeat(
                done.action().operation(), done.receipt().block().header().timeMillis()));
        Operation operation = plan.toSign();
        Optional<StatementLine> paid = Optional.empty();
        Optional<Operation.PayRequest> link = ownLink();
        boolean isUnguarded = false;
        if (link.isPresent()) {
            Operation.PayRequest request = link.get();
            isUnguarded = (last.isPresent() || intent.again().isPresent()) && wouldBeRefused(request);
            if (last.isEmpty()) {
                paid = Version1Forms.paymentOf(request, intent.account(), client);
            }
            if (isUnguarded && paid.isEmpty()) {
                paid = paidElsewhereAfter(last.map(Sent::receipt), request);
            }
            operation = isUnguarded ? request.transfer() : Version1Forms.searched(operation, client.verifier());
        }
        OptionalLong freeNumber = OptionalLong.empty();
        long payer =
                PaymentId.of(intent.account(), operation).map(PaymentId::payer).orElse(intent.account());
        if (paid.isEmpty() && EqualPayments.termsOf(operation).isPresent()) {
            if (payer != intent.account()) {
                paid = paidByOtherOfficers(payer, operation);
            } else if (search == Search.ALL || (search == Search.DEBTS && !doubt().equals(Doubt.NONE))) {
                long free = client.member(intent.account(), intent.key()).join().nextNumber();
                boolean namesItsPart =
                        operation instanceof Operation.PayDebt asked && asked.debt() instanceof Debt.Claimed;
                freeNumber = namesItsPart ? OptionalLong.empty() : OptionalLong.of(free);
                paid = paidByOtherDevices(
                        last.map(own -> own.receipt().position()).orElse(0L), operation, search == Search.ALL);
            }
        }
        if (paid.isPresent()) {
            if (!intent.again().equals(OptionalLong.of(paid.get().position()))) {
                throw new OutboxException(new OutboxException.PaidBefore(paid.get()));
            }
        } else if (last.isPresent()) {
            if (!intent.knowsOf(last.get())) {
                throw new OutboxException(new OutboxException.DoneBefore(last.get()));
            }
        } else if (intent.again().isPresent()
                && intent.isRemembered()
                && (lastEqual.isEmpty() || isUnguarded)
                // What it names may be another officer's action, or a part that only the ledger's refusal will tell of.
                && payer == intent.account()
                && !plan.isGuess()) {
            throw new OutboxException(
                    new OutboxException.NothingToRepeat(intent.again().getAsLong()));
        }
        return new Decision(operation, freeNumber, plan.isGuess());
    }

    private Doubt doubt() {
        return intent.isPartSeen() ? Doubt.NONE : Doubt.of(plan);
    }

    private Optional<Operation.PayRequest> ownLink() {
        return switch (plan.toSign()) {
            case Operation.PayRequest request
            when ClaimCode.in(request.madeSecond()).isEmpty() -> Optional.of(request);
            case Operation.PayDebt asked
            when asked.payer() == intent.account() && asked.debt() instanceof Debt.Request ->
                asked.inVersion3(intent.account()).map(Operation.PayRequest.class::cast);
            default -> Optional.empty();
        };
    }

    private boolean wouldBeRefused(Operation.PayRequest request) {
        long payer = intent.account();
        if (Version1Forms.isInVersion1(client.verifier())) {
            return true;
        }
        if (Version1Forms.versionOf(client.verifier()) > Version.THIRD) {
            Operation.PayDebt asked =
                    plan.toSign() instanceof Operation.PayDebt dated ? dated : Operation.PayDebt.of(payer, request);
            return Dues.ofAnyAge(client, payer)
                    .find(asked.debt())
                    .filter(Claim::isOpen)
                    .isEmpty();
        }
        var entry = new Query.OfEntry<>(Sorts.REQUESTS, payer, request.request().mark());
        var summary = new Query.OfEntry<>(Sorts.REQUESTS_SUMMARY, payer, true);
        return client.readNewest(entry).join().value().isPresent()
                || client.readNewest(summary)
                        .join()
                        .value()
                        .orElse(PaidRequests.NONE)
                        .mayHaveForgotten(request);
    }

    /** Or since the link was made. */
    private Optional<StatementLine> paidElsewhereAfter(Optional<Receipt> own, Operation.PayRequest request) {
        long fromMillis = own.map(receipt -> receipt.block().header().timeMillis())
                .orElse(TimeUnit.SECONDS.toMillis(request.madeSecond()));
        return statementOf(intent.account())
                .newestSince(fromMillis, request.transfer())
                .filter(line -> line.position() > own.map(Receipt::position).orElse(0L));
    }

    private Optional<StatementLine> paidByOtherDevices(long after, Operation toSign, boolean looksAtRecent) {
        EqualPayments own = statementOf(intent.account());
        try {
            return own.twinOf(toSign, after, plan, doubt(), looksAtRecent, folder::openingOf);
        } catch (CompletionException noStatement) {
            if (doubt().equals(Doubt.NONE)) {
                return Optional.empty(); // Payments must go on while history is being mended.
            }
            throw new CompletionException(
                    new LedgerException(
                            Problem.Code.NOT_FOUND,
                            "the statement, which would show whether this is paid already. Without it, say which month is meant and what is paid so far"));
        }
    }

    /** No folder knows what they have paid, and a late officer would begin a vote on the next part. */
    private Optional<StatementLine> paidByOtherOfficers(long treasury, Operation asked) {
        boolean isOpenToRepeats = plan.meant().isPresent()
                && plan.naming() != PaymentPlan.Naming.PART
                && Version1Forms.versionOf(client.verifier()) > Version.THIRD;
        if (!isOpenToRepeats) {
            return Optional.empty();
        }
        try {
            return statementOf(treasury).twinOf(asked, 0, plan, doubt(), true, _ -> Optional.empty());
        } catch (CompletionException failure) {
            if (LedgerException.isDenial(failure)) {
                return Optional.empty(); // A bookkeeper has read no part either, so the ledger takes only a first one.
            }
            throw failure;
        }
    }

    private EqualPayments statementOf(long payer) {
        return new EqualPayments(
                client, payer, client.readNewest(new Query.OfAccount(payer)).join());
    }
}
