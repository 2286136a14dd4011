package coop.tidewater.client.payments;

import coop.tidewater.client.Due;
import coop.tidewater.client.Dues;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Payables;
import coop.tidewater.client.Reading;
import coop.tidewater.client.payments.PaymentPlan.Naming;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Numbering;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Makes a {@link PaymentPlan}. It reads the payer's account once, and more only if that may owe the payee anything. */
final class Planner {
    private final LedgerClient client;
    private final long signer;
    private final long payer;
    /** Empty for a bookkeeper, who may pay but not read. */
    private final Optional<Reading<Account>> present;

    Planner(LedgerClient client, long signer, long payer) {
        this.client = client;
        this.signer = signer;
        this.payer = payer;
        this.present = readPayer();
    }

    private Optional<Reading<Account>> readPayer() {
        try {
            return Optional.of(client.readNewest(new Query.OfAccount(payer)).join())
                    .filter(found -> found.value().isPresent());
        } catch (CompletionException failure) {
            if (LedgerException.isDenial(failure)) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    /** @param mayBeNone false if it is for a debt or for nothing, so that there is nothing to ask */
    PaymentPlan byName(Operation wish, Operation.Transfer terms, boolean mayBeNone) {
        // An invoice that is not accepted shows only in a further read, which a member's plain transfer is spared.
        Payables payables = payablesTo(terms.recipient(), !mayBeNone || signer != payer);
        if (Version1Forms.isInVersion1(client.verifier()) && mayBeNone) {
            return PaymentPlan.plain(wish).beside(payables.offers()); // It counts only collections.
        }
        Operation toSign = payables.paidBy(terms.reference(), terms.amount())
                .filter(_ -> namesDebts())
                .<Operation>map(due -> due.namedPayment(terms.amount()))
                .or(() -> ofSeveralMonths(terms, payables))
                .orElse(wish);
        return new PaymentPlan(
                toSign,
                payables.called(terms.reference()).stream().findFirst().map(Due::debt),
                Naming.NAME,
                mayBeNone && payables.needsChoice(terms.reference()) ? payables.offers() : List.of());
    }

    /** It names all that is owed under that name. The ledger counts a month once it has begun anywhere. */
    private Optional<Operation> ofSeveralMonths(Operation.Transfer sum, Payables payables) {
        if (signer != payer
                || !new Mends(Version1Forms.versionOf(client.verifier())).has(Mend.SUM_FOR_SEVERAL_MONTHS)) {
            return Optional.empty();
        }
        long lastMonth =
                Months.latestAt(present.map(own -> own.block().timeMillis()).orElse(0L));
        long left = payables.all()
                .filter(due -> due.key().isOfRent()
                        && due.isCalled(sum.reference())
                        && due.key().month() <= lastMonth)
                .mapToLong(due -> due.claim().left())
                .reduce(0, (all, each) -> all + Math.min(each, Long.MAX_VALUE - all));
        // The coming month of a held rent is not listed, so near a month's end its sum is not known.
        boolean isKnown = payables.called(sum.reference()).stream().allMatch(payables.offers()::contains);
        return isKnown && !payables.called(sum.reference()).isEmpty() && sum.amount() <= left
                ? Optional.of(Operation.PayFrom.ofOwn(payer, sum, left))
                : Optional.empty();
    }

    PaymentPlan ofRequest(Operation wish, Operation.PayRequest request) {
        Optional<ClaimCode> code = ClaimCode.in(request.madeSecond());
        if (code.isEmpty()) {
            // It stays known by its terms alone, since a program may sign its retry with a new time.
            return PaymentPlan.plain(wish)
                    .beside(byName(wish, request.transfer(), true).undecided());
        }
        if (code.get().secret() == 0) {
            return byName(wish, request.transfer(), false);
        }
        if (!namesDebts()) {
            return PaymentPlan.plain(wish);
        }
        if (!code.get().isOf(payer)) {
            return signer == payer ? ofAnothers(request, code.get()) : PaymentPlan.plain(wish);
        }
        var invoice = new Debt.Invoice(
                request.recipient(), request.reference(), payer, code.get().secret());
        return present.flatMap(_ -> Dues.ofAnyAge(client, payer).find(invoice))
                .map(seen -> ofDebt(new Operation.PayDebt(payer, invoice, seen.paid(), request.amount(), false), false))
                .orElseGet(() -> PaymentPlan.plain(wish));
    }

    /** Only its parties can read what is paid of it. */
    private PaymentPlan ofAnothers(Operation.PayRequest request, ClaimCode code) {
        if (PaymentName.fold(request.reference()).isEmpty()) {
            return PaymentPlan.plain(request);
        }
        Numbering numbering =
                client.answer(new Query.OfCard(payer)).join().proof().summary().numbering();
        var invoice = new Debt.Invoice(
                request.recipient(),
                request.reference(),
                code.numbered(numbering).debtor(),
                code.secret());
        return new PaymentPlan(
                new Operation.PayDebt(payer, invoice, 0, request.amount(), false),
                Optional.of(invoice),
                Naming.NAME,
                List.of());
    }

    /** A payment by hand is known by its terms alone, unless it names a debt. */
    PaymentPlan ofTreasury(Operation.PayFrom asked) {
        Operation.PayRequest request = asked.invoice();
        return joining(request.transfer(), asked, _ -> true).orElseGet(() -> {
            if (asked.left() > 0) {
                return PaymentPlan.stated(asked, Optional.empty());
            }
            return ClaimCode.in(request.madeSecond()).isPresent()
                    ? ofRequest(asked, request)
                    : byName(asked, request.transfer(), true);
        });
    }

    PaymentPlan ofDebt(Operation.PayDebt asked, boolean isPartSeen) {
        if (asked.debt() instanceof Debt.Request) {
            return ofLink(asked);
        }
        if (namesDebts()) {
            return new PaymentPlan(asked, Optional.of(asked.debt()), isPartSeen ? Naming.PART : Naming.DEBT, List.of());
        }
        // The old form pays the oldest month, whichever is meant.
        Optional<Debt> oldest = payablesTo(asked.debt().creditor(), true)
                .called(asked.debt().name())
                .stream()
                .findFirst()
                .map(Due::debt);
        if (asked.debt() instanceof Debt.Month
                && oldest.filter(first -> PaymentPlan.areOne(first, asked.debt()))
                        .isEmpty()) {
            throw notYet();
        }
        Operation old = inOldForm(asked);
        if (old instanceof Operation.PayFrom part && isPartSeen && present.isPresent()) {
            long left = Dues.ofAnyAge(client, payer)
                    .find(asked.debt())
                    .map(claim -> claim.amount() - claim.forgiven() - asked.paid())
                    .orElse(0L);
            if (left > 0) {
                return PaymentPlan.stated(new Operation.PayFrom(payer, part.invoice(), left), Optional.empty());
            }
        }
        return new PaymentPlan(old, oldest, Naming.NAME, List.of());
    }

    private PaymentPlan ofLink(Operation.PayDebt asked) {
        var request = (Debt.Request) asked.debt();
        Operation.Transfer terms = request.transfer();
        PaymentPlan own = namesDebts()
                ? new PaymentPlan(asked, Optional.of(request), Naming.DEBT, List.of())
                : PaymentPlan.plain(inOldForm(asked));
        if (signer != payer && namesDebts() && !terms.reference().isBlank()) {
            var byHand = new Operation.PayRequest(
                    terms.recipient(), terms.amount(), terms.reference(), request.madeSecond());
            Optional<PaymentPlan> begun = joining(terms, new Operation.PayFrom(payer, byHand), request::isSameAs);
            if (begun.isPresent()) {
                return asked.searched() ? own : begun.get();
            }
        }
        return own.beside(byName(own.toSign(), terms, true).undecided());
    }

    /** Votes count together only if they are for the same motion, so an officer agrees to one that another has begun. */
    private Optional<PaymentPlan> joining(Operation.Transfer terms, Operation.PayFrom byHand, Predicate<Debt> isMeant) {
        return present.stream()
                .flatMap(found ->
                        found.value().orElseThrow().accessAt(found.block().timeMillis()).votes().stream())
                .<Operation>flatMap(vote -> switch (vote.motion()) {
                    case Motion.PayDebt(Debt debt, long paid, long amount)
                    when debt.creditor() == terms.recipient()
                            && amount == terms.amount()
                            && PaymentName.same(ClaimReference.of(debt.name()), terms.reference())
                            && isMeant.test(debt) -> Stream.of(new Operation.PayDebt(payer, debt, paid, amount, false));
                    case Motion.Pay begun when Motion.haveSameTerms(begun, byHand.motion()) -> Stream.of(byHand);
                    default -> Stream.empty();
                })
                .findFirst()
                .map(begun -> begun instanceof Operation.PayDebt part
                        ? PaymentPlan.stated(part, Optional.of(part.debt()))
                        : byHand.left() > 0 ? PaymentPlan.stated(begun, Optional.empty()) : PaymentPlan.plain(begun));
    }

    private Payables payablesTo(long payee, boolean isThorough) {
        if (present.isEmpty()) {
            return Payables.NONE;
        }
        Dues dues = Dues.at(client, payer, present.get()).with(payee);
        return isThorough || !dues.creditorsAt(present.get()).isEmpty() ? dues.payables() : Payables.NONE;
    }

    private boolean namesDebts() {
        return Version1Forms.versionOf(client.verifier()) > Version.THIRD;
    }

    private Operation inOldForm(Operation.PayDebt asked) {
        return asked.inVersion3(signer).orElseThrow(Planner::notYet);
    }

    private static IllegalArgumentException notYet() {
        return new IllegalArgumentException(
                "nothing was signed, because the network must first be upgraded to version 4."
                        + " Until then it takes a rent's oldest month first, once that has begun, and a treasury pays only its own invoices");
    }
}
