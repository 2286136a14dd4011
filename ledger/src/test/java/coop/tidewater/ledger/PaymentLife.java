package coop.tidewater.ledger;

import coop.tidewater.ledger.InvoiceModel.Bill;
import coop.tidewater.ledger.InvoiceModel.Id;
import coop.tidewater.ledger.PaymentModel.Link;
import coop.tidewater.ledger.PaymentModel.Terms;
import coop.tidewater.ledger.Townsfolk.Deed;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Three parties' deeds, before and after the upgrade. Outcomes, balances and both sides' lists must be as the {@link PaymentModel} says. */
final class PaymentLife {
    /** The busiest, and the only one whose quota is ever full. */
    private static final long MEMBER = 4;

    private static final List<Long> PARTIES = List.of(MEMBER, 5L, 6L);
    private static final List<Long> OFFICERS = List.of(7L, 8L);
    private static final long BYSTANDER = 9;
    private static final Set<String> NEED_ROOM =
            Set.of("BILL", "REFUND", "REFUND_AS_SEARCHED", "Request", "terms", "PayBatch");

    private final Town town = Town.inVersion(Version.THIRD);
    private final Ledger ledger = town.open();
    private final List<String> story = new ArrayList<>();
    /** Dialogs that stay open, on this device or another. */
    private final List<Deed> dialogs = new ArrayList<>();

    private final Set<Link> paidLinks = new HashSet<>();
    private final Townsfolk folk;
    private final PaymentDeeds deeds;
    private final Consumer<String> seen;
    private PaymentModel model = new PaymentModel();
    private boolean isFull;
    private int lastSecret;

    /** @param seen is told what kinds of things happen */
    PaymentLife(long seed, Consumer<String> seen) {
        this.folk = new Townsfolk(new Random(new Random(seed).nextLong()), town, ledger);
        this.deeds = new PaymentDeeds(folk, PARTIES);
        this.seen = seen;
        for (long party : PARTIES) {
            long more = folk.oneIn(4) ? 1 : 2_000;
            town.vote(ledger, new Change.Issue(party, more));
            model.balances.put(party, Town.BALANCE + more);
        }
        if (folk.oneIn(2)) {
            model.treasury = PARTIES.get(1);
            var officers = OFFICERS.stream()
                    .map(officer ->
                            new Board.Trustee(officer, Town.keyOf(officer).publicKey()))
                    .toList();
            town.perform(
                    ledger,
                    model.treasury,
                    new Operation.Vote(model.treasury, new Motion.Appoint(Board.ofOfficers(officers, 2))));
        }
        pass(Duration.ofDays(2).toSeconds());
    }

    void live(int steps) {
        int beforeUpgrade = folk.random.nextInt(steps / 2);
        try {
            for (int step = 0; step < steps; step++) {
                if (step == beforeUpgrade) {
                    upgrade();
                }
                step();
                PARTIES.forEach(this::compare);
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(e.getMessage() + "\n" + String.join("\n", story), e);
        }
    }

    private void upgrade() {
        if (folk.oneIn(4)) {
            forgetClaims();
        }
        if (folk.oneIn(4)) {
            dropMarks();
        }
        story.add("upgrade");
        town.upgrade(ledger);
        model.upgradeSecond = model.nowSecond;
    }

    /** Version 3 drops claims that are long over as new ones end. The model learns which, and lets no others go. */
    private void forgetClaims() {
        pass(PaymentModel.HORIZON_SECONDS + Duration.ofDays(2).toSeconds());
        InvoiceModel invoices = model.invoices;
        invoices.bills.keySet().stream()
                .filter(id -> !invoices.bills.get(id).isOpen())
                .forEach(invoices.longOver::add);
        long customer = PARTIES.getLast();
        for (int i = folk.random.nextInt(3); i > 0; i--) {
            check(new Deed(MEMBER, new Operation.ChangeClaim(MEMBER, ClaimChange.bill(customer, "Late " + i, 1, 0))));
            check(new Deed(customer, new Operation.Transfer(MEMBER, 1, "Late " + i)));
        }
        for (Id id : invoices.longOver) {
            if (!listed(Sorts.SETTLED, id.creditor(), true).containsKey(id)) {
                model.invoices.bills.remove(id);
                seen.accept("a claim is forgotten");
            }
        }
    }

    /** Without room, version 3 drops the marks of old payments for those of new ones. The model learns which. */
    private void dropMarks() {
        fillQuota();
        for (int i = folk.random.nextInt(80); i > 0; i--) {
            if (perform(MEMBER, new Operation.PayRequest(BYSTANDER, 1, "Filler " + i, model.nowSecond))
                    .succeeded()) {
                model.balances.merge(MEMBER, -1L, Long::sum);
            }
        }
        model.keepOnly(MEMBER, Town.list(ledger, Sorts.REQUESTS, MEMBER).keySet());
    }

    private void fillQuota() {
        story.add("the quota is full");
        town.spendShare(ledger, MEMBER);
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));
        isFull = true;
    }

    private void step() {
        if (isFull && folk.oneIn(20)) {
            story.add("there is room");
            town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE));
            isFull = false;
        } else if (!isFull && model.isInVersion4() && folk.oneIn(150)) {
            fillQuota();
        }
        if (folk.oneIn(8)) {
            passTime();
        } else if (!dialogs.isEmpty() && folk.oneIn(4)) {
            check(folk.oneIn(2) ? dialogs.getLast() : folk.oneOf(dialogs));
        } else {
            dialogs.add(deeds.next(model));
            if (!folk.oneIn(8)) {
                check(dialogs.getLast());
            }
        }
    }

    private void passTime() {
        long lapses = folk.some(deeds.links).map(Debt.Request::madeSecond).orElse(0L) + PaymentModel.HORIZON_SECONDS;
        pass(
                switch (folk.random.nextInt(10)) {
                    case 0 -> model.isInVersion4() ? Math.max(1, lapses + folk.random.nextInt(2) - model.nowSecond) : 1;
                    case 1, 2 ->
                        Duration.ofDays(folk.random.nextInt(1, model.isInVersion4() ? 300 : 10))
                                .toSeconds();
                    default -> folk.oneOf(List.of(1L, 600L, PaymentModel.HOUR_SECONDS));
                });
    }

    private void pass(long seconds) {
        town.pass(1000 * seconds);
        model.nowSecond = town.nowMillis() / 1000;
        story.add("second " + model.nowSecond);
    }

    private void check(Deed deed) {
        long signer = deed.signer();
        Outcome outcome = signer == model.treasury ? approve(deed.operation()) : perform(signer, deed.operation());
        story.add(signer + " " + deed.operation() + " " + outcome.verdict() + outcome.skipped());
        String kind = (model.isInVersion4() ? "" : "old ")
                + (signer == model.treasury ? "treasury's " : "")
                + kindOf(deed.operation());
        seen.accept(kind + " " + outcome.verdict());
        outcome.skipped().values().forEach(verdict -> seen.accept(kind + " skips " + verdict));
        if (isFull && signer == MEMBER && NEED_ROOM.contains(kind) && outcome.verdict() == Verdict.OVER_BUDGET) {
            return;
        }
        PaymentModel next = model.copy();
        try {
            Outcome expected = next.perform(signer, deed.operation(), lastSecret);
            same(kind, outcome, expected);
            noteClaimsPaid(signer, next);
            model = next;
            notePaidOnce(deed);
        } catch (Refusal refusal) {
            if (!refusal.outcomes.contains(outcome)) {
                same(kind, outcome, refusal.outcomes);
            }
        }
    }

    private void noteClaimsPaid(long payer, PaymentModel next) {
        List<Id> paid = model.invoices.bills.keySet().stream()
                .filter(id -> next.invoices.bills.get(id).paid()
                        > model.invoices.bills.get(id).paid())
                .toList();
        for (Id id : paid) {
            seen.accept(
                    id.debtor() == payer
                            ? "the debtor pays"
                            : id.debtor() == ClaimKey.ANYBODY ? "anybody pays" : "another pays");
            if (paid.contains(new Id(id.creditor(), id.debtor(), id.name(), !id.isRefund()))) {
                seen.accept("an invoice and a refund are paid together");
            }
        }
    }

    /** Whatever the records say, a payer pays a link once, unless they falsely say that they have searched for a lost payment. */
    private void notePaidOnce(Deed deed) {
        switch (deed.operation()) {
            case Operation.PayDebt payment
            when payment.debt() instanceof Debt.Request link -> notePaidOnce(deed.signer(), link, payment.searched());
            case Operation.PayRequest request
            when isLink(request) -> notePaidOnce(deed.signer(), request.request(), false);
            case Operation.PayFrom payment
            when isLink(payment.invoice()) && payment.left() == 0 ->
                notePaidOnce(deed.signer(), payment.invoice().request(), false);
            default -> {}
        }
    }

    private void notePaidOnce(long payer, Debt.Request link, boolean isSearched) {
        Terms terms = Terms.of(payer, link.transfer(), link.madeSecond());
        if (paidLinks.stream().anyMatch(earlier -> earlier.terms().equals(terms))) {
            seen.accept("a new link on old terms is paid");
        }
        if (!paidLinks.add(new Link(terms, link.madeSecond())) && !(isSearched && model.hasLost(terms))) {
            throw new AssertionError("a link is paid twice");
        }
    }

    private static boolean isLink(Operation.PayRequest request) {
        return ClaimCode.in(request.madeSecond()).isEmpty();
    }

    private Outcome approve(Operation operation) {
        Outcome first = perform(OFFICERS.getFirst(), operation);
        if (first.verdict() != Verdict.APPROVED) {
            return first;
        }
        Outcome second = perform(OFFICERS.getLast(), operation);
        if (!second.succeeded()) {
            OFFICERS.forEach(officer ->
                    perform(officer, new Operation.Vote(model.treasury, new Motion.Withdraw(Optional.empty()))));
        }
        return second;
    }

    private Outcome perform(long signer, Operation operation) {
        Action action = town.unsigned(
                signer, Town.keyOf(signer).publicKey(), town.nextNumber(signer), Action.NO_EXPIRY, operation);
        lastSecret = ClaimCode.secretOf(action.id());
        return ledger.certify(Town.certified(town.applyUnchecked(ledger, List.of(action))))
                .outcome(0);
    }

    private String kindOf(Operation operation) {
        return switch (operation) {
            case Operation.ChangeClaim claim -> claim.change().deed().name();
            case Operation.PayDebt payment -> payment.debt().getClass().getSimpleName();
            case Operation.PayRequest request -> isLink(request) ? "terms" : "code";
            default -> operation.getClass().getSimpleName();
        };
    }

    private void compare(long party) {
        same("balance", folk.account(party).balance(), model.balances.get(party));
        compare(Sorts.CLAIMS, party, true, Bill::isOpen);
        compare(Sorts.DEBTS, party, false, bill -> bill.isOpen() && bill.consent() == Claim.Consent.ACCEPTED);
        compare(Sorts.OFFERS, party, false, bill -> bill.isOpen() && bill.consent() == Claim.Consent.OFFERED);
        compare(Sorts.SETTLED, party, true, bill -> !bill.isOpen());
    }

    private Map<Id, Bill> listed(Sort<ClaimKey, Claim> sort, long party, boolean isCreditor) {
        var listed = new HashMap<Id, Bill>();
        Town.list(ledger, sort, party, ClaimKey.firstOf(ClaimKey.ANYBODY))
                .forEach((key, claim) -> listed.put(
                        new Id(
                                isCreditor ? party : key.party(),
                                isCreditor ? key.party() : party,
                                claim.name(),
                                key.slot() == ClaimKey.REFUND),
                        new Bill(claim.amount(), claim.paid(), claim.forgiven(), claim.consent(), claim.secret())));
        return listed;
    }

    private void compare(Sort<ClaimKey, Claim> sort, long party, boolean isCreditor, Predicate<Bill> belongs) {
        var expected = new HashMap<>(model.invoices.bills);
        expected.entrySet()
                .removeIf(entry -> !belongs.test(entry.getValue())
                        || party
                                != (isCreditor
                                        ? entry.getKey().creditor()
                                        : entry.getKey().debtor()));
        same("sort " + sort.tag(), listed(sort, party, isCreditor), expected);
    }

    private static void same(String what, Object inLedger, Object inModel) {
        if (!inLedger.equals(inModel)) {
            throw new AssertionError("%s: ledger %s, model %s".formatted(what, inLedger, inModel));
        }
    }
}
