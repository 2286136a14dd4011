package coop.tidewater.ledger;

import coop.tidewater.ledger.ModelTab.Debt;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Holds each outcome, balance and list of a ledger against the {@link DebtModel}. Keys and locks are taken on the ledger's word. */
final class DebtJudge {
    /** Its first line says what differs, and the rest what led there. */
    static final class Disagreement extends AssertionError {
        private static final long serialVersionUID = 1;

        Disagreement(String message) {
            super(message);
        }
    }

    boolean areQuotasFull;

    private final Ledger ledger;
    private final Townsfolk folk;
    private final DebtModel model;
    private final DebtLists lists;
    private final Consumer<String> seen;
    private final List<Supplier<String>> story = new ArrayList<>();
    private final List<ModelTab> justEnded = new ArrayList<>();

    /** For each payer, the last month that is settled of any rent which ended before version 3. */
    private final Map<Long, Long> lastMonthOfOlderNames = new HashMap<>();

    private long lastMonthOfVersion2 = -1;

    DebtJudge(Ledger ledger, Townsfolk folk, DebtModel model, Consumer<String> seen) {
        this.ledger = ledger;
        this.folk = folk;
        this.model = model;
        this.lists = new DebtLists(folk);
        this.seen = seen;
    }

    void endVersion2() {
        lastMonthOfVersion2 = ModelTab.lastOpenMonth(folk.nowMillis());
        model.tabs()
                .filter(tab -> tab.rent == null)
                .forEach(tab -> tab.months.keySet().stream()
                        .filter(tab::isSettled)
                        .forEach(month -> lastMonthOfOlderNames.merge(tab.debtor, month, Math::max)));
    }

    void note(String event) {
        story.add(() -> event);
    }

    void check(List<Action> sent, Receipts receipts) {
        Map<Hash, Action> byId = sent.stream().collect(Collectors.toMap(Action::id, action -> action));
        model.haveQuotasBeenFull |= areQuotasFull;
        Instant now = Instant.ofEpochMilli(folk.nowMillis());
        for (int i = 0; i < receipts.size(); i++) {
            Action action = byId.get(receipts.actionId(i));
            if (action == null) {
                continue; // A row, which was judged with its batch.
            }
            Outcome outcome = receipts.outcome(i);
            story.add(() -> "%s %d: %s: %s %s"
                    .formatted(now, action.signer(), action.operation(), outcome.verdict(), outcome.skipped()));
            check(action, outcome);
        }
        justEnded.forEach(this::checkArrears);
        justEnded.clear();
        for (long account = 0; account < Town.MEMBERS; account++) {
            if (folk.account(account).balance() != model.balance(account)) {
                throw disagreement("the balance of " + account + " differs");
            }
        }
        lists.differenceFrom(model).ifPresent(what -> {
            throw disagreement(what);
        });
    }

    private void check(Action action, Outcome outcome) {
        long signer = action.signer();
        Verdict verdict = outcome.verdict();
        boolean isFirstOfficer = signer == DebtDeeds.TRUSTEES.getFirst();
        switch (action.operation()) {
            case Operation.Transfer transfer -> compare("transfer", verdict, model.transfer(signer, transfer));
            case SealedTransfer transfer ->
                compare(
                        "sealed",
                        verdict,
                        model.sealed(signer, transfer).or(Verdict.UNSEEN_NAME, lacksOlderNames(signer, transfer)));
            case Operation.PayRequest request ->
                compare(
                        ClaimCode.in(request.madeSecond()).isPresent() ? "link" : "request",
                        verdict,
                        model.request(signer, request));
            case Operation.PayFrom payment ->
                compare(
                        signer == DebtDeeds.BOOKKEEPER ? "allowance" : "approval",
                        verdict,
                        model.request(payment.treasury(), payment.invoice()).or(Verdict.APPROVED, isFirstOfficer));
            case Operation.PayDebt asked ->
                compare(
                        asked.debt().getClass().getSimpleName(),
                        verdict,
                        (asked.payer() == signer ? model.payDebt(asked) : model.payDebtFromTreasury(asked))
                                .or(Verdict.APPROVED, isFirstOfficer));
            case Operation.Collect collect -> {
                Access payer = folk.access(collect.payer());
                compare(
                        "collect",
                        verdict,
                        model.collect(signer, collect, payer.isLocked())
                                .or(Verdict.PAYER_LOCKED, payer.pending().isPresent()));
            }
            case Operation.ChangeClaim(long account, var change) ->
                compare(
                        change.deed().name(),
                        verdict,
                        model.change(account, change, ClaimCode.secretOf(action.id()))
                                .or(Verdict.APPROVED, isFirstOfficer));
            case Operation.PayBatch batch -> {
                compare("run", verdict, model.batch(signer, batch));
                for (int row = 0; outcome.succeeded() && row < batch.rows().size(); row++) {
                    compare(
                            "row",
                            outcome.skipped().getOrDefault(row, Verdict.DONE),
                            model.row(signer, batch.run().name(), batch.rows().get(row)));
                }
            }
            case Operation.Vote(long account, Motion.Grant(Mandate.Monthly mandate)) ->
                compare(
                        model.rentOf(account, mandate.name())
                                        .filter(tab -> tab.rent.isHeld())
                                        .isPresent()
                                ? "confirm"
                                : "grant",
                        verdict,
                        model.grant(account, mandate)
                                .or(Verdict.CANNOT_TELL, mandate.nextMonth() <= lastMonthOfVersion2));
            case Operation.Vote(long account, Motion.Cancel(String name)) -> {
                model.rentOf(account, name).filter(_ -> outcome.succeeded()).ifPresent(justEnded::add);
                compare("cancel", verdict, model.cancel(account, name));
            }
            case Operation.Recover(long account, var kept)
            when outcome.succeeded() -> carryIfDue(account, new Motion.KeepOnly(kept.key()), folk.nowMillis());
            case Operation.Vote(long account, Motion.Revoke revoke)
            when outcome.succeeded() -> carryIfDue(account, revoke, folk.nowMillis());
            default -> seen.accept(action.operation().getClass().getSimpleName() + " " + verdict);
        }
    }

    /** A program that was written for version 2 does not say that it has looked at that version's marks. */
    private boolean lacksOlderNames(long payer, SealedTransfer transfer) {
        return ModelTab.firstOpenMonth(folk.nowMillis()) <= lastMonthOfOlderNames.getOrDefault(payer, -1L)
                && !transfer.otherNames().contains(0L);
    }

    /** Tells the model of a change of keys, unless it still waits. */
    void carryIfDue(long account, Motion motion, long sinceMillis) {
        Access access = folk.access(account);
        if (!access.hasVoteFor(motion)) {
            seen.accept(motion.getClass().getSimpleName() + " " + Verdict.DONE);
            model.keepOnly(account, access.keys(), sinceMillis);
        }
    }

    private void compare(String deed, Verdict verdict, ModelAnswer answer) {
        seen.accept(deed + " " + verdict);
        // Version 2 gave other reasons for what it rightly refused.
        boolean anyRefusalWillDo =
                ledger.roster().version() < Version.THIRD && !answer.allowed().contains(Verdict.DONE);
        if (!answer.or(Verdict.OVER_BUDGET, areQuotasFull)
                .or(Verdict.CANNOT_TELL, !model.isInVersion4() && answer.isAnyRefusal())
                .or(verdict, anyRefusalWillDo && verdict != Verdict.DONE)
                .allowed()
                .contains(verdict)) {
            throw disagreement("%s got %s, and the model expects %s".formatted(deed, verdict, answer));
        }
        if (verdict == Verdict.DONE || verdict == Verdict.PAYER_SHORT) {
            answer.effect().run();
        }
    }

    /** The months that an ended mandate leaves owed. With a full quota older versions may add them up, and the model then follows suit. */
    private void checkArrears(ModelTab tab) {
        var listed = new TreeMap<Long, Claim>();
        Optional.ofNullable(Town.list(ledger, Sorts.RENTS_OWED, tab.debtor, ClaimKey.firstOf(0))
                        .get(ClaimKey.of(tab.creditor, tab.name, 0)))
                .ifPresent(rent -> {
                    seen.accept("months kept without room");
                    rent.months(rent.firmMonths() - 1)
                            .forEach(
                                    month -> listed.put(month, rent.month(month).orElseThrow()));
                });
        Town.list(ledger, Sorts.DEBTS, tab.debtor, ClaimKey.firstOf(0)).forEach((key, claim) -> {
            if (key.isOfRent() && key.hasNameOf(ClaimKey.of(tab.creditor, tab.name, 0))) {
                listed.put(key.month(), claim);
            }
        });
        List<Debt> owed = tab.months.values().stream().filter(Debt::isOpen).toList();
        if (listed.values().stream().mapToLong(Claim::left).sum()
                != owed.stream().mapToLong(Debt::left).sum()) {
            throw disagreement("an ended mandate leaves another sum owed\n" + listed);
        }
        if (listed.entrySet().stream()
                .allMatch(month -> tab.months.containsKey(month.getKey())
                        && tab.months.get(month.getKey()).left()
                                == month.getValue().left())) {
            return;
        }
        if (!areQuotasFull || model.isInVersion4()) {
            throw disagreement("an ended mandate leaves other months owed\n" + listed);
        }
        seen.accept("months added up");
        tab.months.values().removeIf(Debt::isOpen);
        listed.forEach((month, claim) -> {
            var sum = new Debt(claim.amount());
            sum.paid = claim.paid();
            sum.forgiven = claim.forgiven();
            sum.isFirm = true;
            tab.months.put(month, sum);
        });
    }

    private Disagreement disagreement(String what) {
        return new Disagreement(String.join(
                "\n",
                what,
                story.stream().map(Supplier::get).collect(Collectors.joining("\n")),
                model.tabs()
                        .filter(tab -> tab.rent != null
                                || !tab.months.isEmpty()
                                || tab.invoiceAndRefund().findAny().isPresent())
                        .map(ModelTab::toString)
                        .collect(Collectors.joining("\n"))));
    }
}
