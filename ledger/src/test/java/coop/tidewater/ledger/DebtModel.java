package coop.tidewater.ledger;

import static coop.tidewater.ledger.ModelAnswer.CHANGES_NOTHING;
import static coop.tidewater.ledger.ModelAnswer.REFUSED;
import static coop.tidewater.ledger.ModelAnswer.done;
import static coop.tidewater.ledger.ModelAnswer.only;

import coop.tidewater.ledger.ModelTab.Debt;
import coop.tidewater.ledger.ModelTab.Rent;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim.Consent;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt.Invoice;
import coop.tidewater.protocol.claim.Debt.Month;
import coop.tidewater.protocol.claim.Debt.Refund;
import coop.tidewater.protocol.crypto.PublicKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * What people owe each other, and what each way of paying must do about it. It follows docs/MEMBERS.md and the comment on protocol.claim, and shares
 * no code with the rules. Change it only to follow those pages.
 */
final class DebtModel {
    private static final int REMEMBERED_REQUESTS = 32;
    private static final Duration LIFE_OF_LINK = Duration.ofDays(400);
    private static final int MAX_MANDATES = 16;
    private static final int MAX_SETTLED_RENTS = 24;

    private record Between(long debtor, long creditor, String name) {}

    private record Request(ModelTab tab, long amount) {}

    private record Run(long payer, String name) {}

    private final Map<Between, ModelTab> tabs = new LinkedHashMap<>();
    private final Map<Long, Long> balances = new HashMap<>();
    /** With the time at which each was made. */
    private final Map<Request, Long> paidRequests = new HashMap<>();

    /** With the times at which they were paid. */
    private final Map<Request, Set<Long>> paidRows = new HashMap<>();

    private final Map<Run, List<Operation.Transfer>> runs = new HashMap<>();
    private final Set<Request> paidInVersion1 = new HashSet<>();

    /** With its month. From version 3 on, only those whose mandates had ended by then. */
    private final Map<ModelTab, Long> collectedInVersion1 = new HashMap<>();

    /** A later mandate may be spelt otherwise, and then says nothing of what version 1 collected. */
    private final Set<Rent> rentsOfVersion1 = new HashSet<>();

    /** By their terms and dates. */
    private final Map<Request, Set<Long>> paidLinks = new HashMap<>();

    /** Those who had paid more than an older version promised to remember. */
    private final Set<Long> mayHaveLostMarks = new HashSet<>();

    /** When version 4 began. Until then the model follows the manual of version 3. */
    private long datedFromSecond = Long.MAX_VALUE;

    private long lastMonthOfVersion2 = -1;
    private long nowMillis;

    long lastSecondOfVersion1 = -1;
    boolean haveQuotasBeenFull;
    boolean isInVersion5;

    ModelTab tab(long debtor, long creditor, String name) {
        return tabs.computeIfAbsent(
                new Between(debtor, creditor, fold(name)), key -> new ModelTab(debtor, creditor, key.name));
    }

    Stream<ModelTab> tabs() {
        return tabs.values().stream();
    }

    Stream<ModelTab> rentsOf(long payer) {
        return tabs().filter(tab -> tab.debtor == payer && tab.rent != null);
    }

    Optional<ModelTab> rentOf(long payer, String name) {
        return rentsOf(payer).filter(tab -> tab.name.equals(fold(name))).findAny();
    }

    long balance(long account) {
        return balances.getOrDefault(account, Town.BALANCE);
    }

    void credit(long account, long amount) {
        balances.put(account, balance(account) + amount);
    }

    void passTo(long millis) {
        nowMillis = millis;
        tabs().toList().forEach(tab -> tab.passTo(millis, reverseOf(tab), !isInVersion4()));
    }

    void collectInVersion1(ModelTab tab, long month) {
        collectedInVersion1.put(tab, month);
        rentsOfVersion1.add(tab.rent);
    }

    private boolean hasSettledAnUnknownRent(long payer) {
        boolean mayHaveLostTheEarlierMonth = isInVersion4() && ModelTab.firstOpenMonth(nowMillis) < lastMonthOfVersion2;
        return mayHaveLostTheEarlierMonth
                || collectedInVersion1.entrySet().stream()
                        .anyMatch(rent ->
                                rent.getKey().debtor == payer && rent.getValue() >= ModelTab.firstOpenMonth(nowMillis));
    }

    void endVersion2() {
        lastMonthOfVersion2 = ModelTab.lastOpenMonth(nowMillis);
        collectedInVersion1.keySet().removeIf(tab -> tab.rent != null && rentsOfVersion1.contains(tab.rent));
        tabs().toList().forEach(tab -> tab.endVersion2(nowMillis, reverseOf(tab)));
    }

    boolean isInVersion4() {
        return datedFromSecond != Long.MAX_VALUE;
    }

    /** @param isStillHeld whether the creditor's tree has the ended claim in that slot, though the older version took it for forgotten */
    void beginVersion4(long second, boolean wasVersion2Long, BiPredicate<ModelTab, Long> isStillHeld) {
        tabs().map(tab -> tab.debtor).filter(this::mayHaveForgotten).forEach(mayHaveLostMarks::add);
        datedFromSecond = second;
        tabs().forEach(tab -> {
            tab.invoice =
                    tab.invoice == null && isStillHeld.test(tab, ClaimKey.INVOICE) ? tab.lastInvoice : tab.invoice;
            tab.refund = tab.refund == null && isStillHeld.test(tab, ClaimKey.REFUND) ? tab.lastRefund : tab.refund;
        });
        tabs().toList().forEach(tab -> tab.endVersion3(nowMillis, reverseOf(tab), wasVersion2Long));
    }

    ModelAnswer payDebt(Operation.PayDebt asked) {
        long payer = asked.payer();
        ModelTab tab = tab(payer, asked.debt().creditor(), asked.debt().name());
        return switch (asked.debt()) {
            case Invoice invoice -> {
                Debt found = tab(invoice.debtor(), tab.creditor, tab.name).invoice;
                boolean mayPay = found != null
                        && found.consent != Consent.DECLINED
                        && (found.secret == invoice.secret() || (invoice.secret() == 0 && invoice.debtor() == payer));
                yield payPart(asked, mayPay ? found : null);
            }
            case Refund _ ->
                payPart(asked, tab.refund)
                        .or(Verdict.NO_SUCH_CLAIM, hasRefundInDoubt(tab) && tab.refund != null && !tab.refund.isOpen());
            case Month month -> payMonth(asked, tab, month.month());
            case coop.tidewater.protocol.claim.Debt.Request link ->
                once(payer, link.transfer(), link.madeSecond(), asked.searched(), isDated(link.madeSecond()));
        };
    }

    /** If the treasury owes more under that name, its terms are recorded as a request's are. */
    ModelAnswer payDebtFromTreasury(Operation.PayDebt asked) {
        ModelTab tab = tab(asked.payer(), asked.debt().creditor(), asked.debt().name());
        boolean isItsClaim = switch (asked.debt()) {
            case Invoice invoice -> invoice.debtor() == asked.payer();
            case Refund _, Month _ -> true;
            case coop.tidewater.protocol.claim.Debt.Request _ -> false;
        };
        return isItsClaim
                        && Stream.concat(
                                                tab.payable(true).stream(),
                                                tab.invoiceAndRefund().filter(Debt::isOpen))
                                        .mapToLong(Debt::left)
                                        .sum()
                                > asked.amount()
                ? payDebt(asked)
                        .then(() -> paidRequests.merge(new Request(tab, asked.amount()), nowMillis / 1000, Math::max))
                : payDebt(asked);
    }

    private ModelAnswer payPart(Operation.PayDebt asked, Debt debt) {
        if (debt == null || !debt.isOpen()) {
            return only(debt == null ? Verdict.NO_SUCH_CLAIM : Verdict.ALREADY_PAID);
        }
        if (asked.paid() != debt.paid || asked.amount() > debt.left()) {
            return only(asked.paid() != debt.paid ? Verdict.PAID_MEANWHILE : Verdict.BEYOND_CLAIM);
        }
        return pay(asked.payer(), asked.debt().creditor(), asked.amount(), List.of(debt));
    }

    private ModelAnswer payMonth(Operation.PayDebt asked, ModelTab tab, long month) {
        boolean isComing =
                tab.rent != null && month >= tab.rent.firstMonth && month > ModelTab.lastOpenMonth(nowMillis);
        Debt debt = tab.months.getOrDefault(month, isComing ? new Debt(tab.rent.amount) : null);
        ModelAnswer notOwed = only(tab.rent == null ? Verdict.NO_SUCH_CLAIM : Verdict.NOT_DUE);
        if (debt == null) {
            return notOwed;
        }
        ModelAnswer answer = payPart(asked, debt).then(() -> tab.months.put(month, debt));
        if (debt.isSettled()) {
            boolean mayLackItsRecord = (month < ModelTab.firstOpenMonth(nowMillis)
                            && (haveQuotasBeenFull || debt.isForgottenAt(nowMillis)))
                    || debt.lastChangeDay <= Duration.ofSeconds(datedFromSecond).toDays();
            return mayLackItsRecord ? answer.or(notOwed) : answer;
        }
        boolean isOutOfTurn = isComing && month > Math.max(tab.nextMonth(), ModelTab.lastOpenMonth(nowMillis) + 1);
        return isOutOfTurn ? REFUSED : answer;
    }

    private boolean isDated(long madeSecond) {
        return madeSecond > 0 && madeSecond >= datedFromSecond;
    }

    private boolean hasLapsed(long madeSecond) {
        return isDated(madeSecond) && nowMillis / 1000 - madeSecond > LIFE_OF_LINK.toSeconds();
    }

    private boolean hasPaidALink(Request terms) {
        return paidLinks.containsKey(terms);
    }

    /** A request under version 4. */
    private ModelAnswer once(long payer, Operation.Transfer request, long made, boolean isSearched, boolean isALink) {
        Request terms = termsOf(payer, request);
        boolean isThatLink = paidLinks.getOrDefault(terms, Set.of()).contains(made);
        boolean isPaid = isThatLink
                || (isALink
                        ? timesOf(terms).anyMatch(time -> time >= made)
                        : timesOf(terms).findAny().isPresent() || hasPaidALink(terms));
        boolean isNamedLikeARun = !isALink && runs.containsKey(new Run(payer, terms.tab.name));
        boolean isInDoubt =
                (!isALink && mayHaveLostMarks.contains(payer)) || (!isSearched && made <= lastSecondOfVersion1);
        ModelAnswer answer;
        if (isPaid) {
            answer = only(Verdict.ALREADY_PAID)
                    .or(Verdict.CLAIM_EXISTS, !terms.tab.payable(false).isEmpty());
        } else if (hasLapsed(made) || isNamedLikeARun) {
            answer = only(Verdict.REQUEST_TOO_OLD);
        } else if (!isSearched && made <= lastSecondOfVersion1 && paidInVersion1.contains(terms)) {
            answer = only(Verdict.CANNOT_TELL);
        } else {
            answer = payByName(terms.tab, request.amount(), false).then(() -> {
                if (isALink) {
                    paidLinks.computeIfAbsent(terms, _ -> new HashSet<>()).add(made);
                } else {
                    paidRequests.put(terms, made > 0 ? made : nowMillis / 1000);
                }
            });
        }
        return answer.or(Verdict.CANNOT_TELL, isInDoubt)
                .or(Verdict.REQUEST_TOO_OLD, hasLapsed(made) || isNamedLikeARun);
    }

    ModelAnswer transfer(long payer, Operation.Transfer transfer) {
        return payByName(tab(payer, transfer.recipient(), transfer.reference()), transfer.amount(), false);
    }

    ModelAnswer sealed(long payer, SealedTransfer transfer) {
        List<ModelTab> between = tabs().filter(tab -> tab.debtor == payer && tab.creditor == transfer.recipient())
                .toList();
        long claims = between.stream()
                .mapToLong(
                        tab -> tab.payable(true).size() + tab.invoiceAndRefund().count())
                .sum();
        return between.stream()
                        .allMatch(tab -> !mustBeListed(tab, transfer)
                                || transfer.otherNames().contains(ClaimKey.markOf(tab.name)))
                ? pay(payer, transfer.recipient(), transfer.amount(), List.of())
                        .or(Verdict.CANNOT_TELL, hasSettledAnUnknownRent(payer))
                        .or(
                                Verdict.UNSEEN_NAME,
                                claims > SealedTransfer.MAX_NAMES
                                        || between.stream()
                                                .anyMatch(tab -> (hasRefundInDoubt(tab)
                                                                || !isOrdinary(tab)
                                                                || tab.hasAMonthOwed())
                                                        && !transfer.otherNames()
                                                                .contains(ClaimKey.markOf(tab.name))))
                : REFUSED.or(Verdict.CANNOT_TELL, hasSettledAnUnknownRent(payer));
    }

    /** From version 4 on, an invoice or a refund that ended long ago counts only for its own amount, and only if it ended under that version. */
    private boolean mustBeListed(ModelTab tab, SealedTransfer transfer) {
        boolean isOld = isInVersion4()
                && tab.rent == null
                && tab.payable(false).isEmpty()
                && !tab.hasSettledFrom(ModelTab.firstOpenMonth(nowMillis))
                && tab.invoiceAndRefund()
                        .filter(Debt::isSettled)
                        .allMatch(debt -> debt.isForgottenAt(nowMillis)
                                && (debt.amount != transfer.amount()
                                        || debt.lastChangeDay
                                                <= Duration.ofSeconds(datedFromSecond)
                                                        .toDays()));
        return !isOld && !isOrdinary(tab);
    }

    void payInVersion1(long payer, Operation.Transfer request) {
        paidInVersion1.add(termsOf(payer, request));
    }

    boolean wasPaidInVersion1(long payer, Operation.Transfer request) {
        return paidInVersion1.contains(termsOf(payer, request));
    }

    private Request termsOf(long payer, Operation.Transfer request) {
        return new Request(tab(payer, request.recipient(), request.reference()), request.amount());
    }

    ModelAnswer request(long payer, Operation.PayRequest signed) {
        Operation.PayRequest request = signed.asAsked();
        ModelTab tab = tab(payer, request.recipient(), request.reference());
        Optional<ClaimCode> code = ClaimCode.in(request.madeSecond());
        ModelAnswer first = code.map(link -> payByLink(payer, request, link))
                .orElseGet(() -> payByName(tab, request.amount(), false));
        if (code.isPresent()) {
            return first;
        }
        if (isInVersion4()) {
            return once(payer, request.transfer(), request.madeSecond(), signed.isSearched(), false);
        }
        var terms = new Request(tab, request.amount());
        if (!signed.isSearched() && request.madeSecond() <= lastSecondOfVersion1) {
            first = paidInVersion1.contains(terms) ? REFUSED : first.or(Verdict.CANNOT_TELL, true);
        }
        ModelAnswer answer = first.then(() -> paidRequests.put(terms, request.madeSecond()));
        if (timesOf(terms).findAny().isPresent()) {
            answer = repeat(terms, request.madeSecond());
        }
        return answer.or(
                Verdict.REQUEST_TOO_OLD, mayHaveForgotten(payer) || runs.containsKey(new Run(payer, tab.name)));
    }

    private Stream<Long> timesOf(Request terms) {
        return Stream.concat(
                Stream.ofNullable(paidRequests.get(terms)), paidRows.getOrDefault(terms, Set.of()).stream());
    }

    private ModelAnswer repeat(Request terms, long madeSecond) {
        List<Debt> owed = terms.tab.payable(false);
        boolean isTheSame = madeSecond != 0 && timesOf(terms).anyMatch(time -> time == madeSecond);
        return REFUSED.or(Verdict.ALREADY_PAID, isTheSame || owed.isEmpty());
    }

    private ModelAnswer payByLink(long payer, Operation.PayRequest request, ClaimCode code) {
        ModelTab tab = tab(code.debtor(), request.recipient(), request.reference());
        if (code.secret() == 0) {
            return payer != tab.debtor || isOrdinary(tab)
                    ? REFUSED.or(Verdict.CANNOT_TELL, hasRefundInDoubt(tab))
                    : payByName(tab, request.amount(), false)
                            .or(Verdict.NO_SUCH_CLAIM, tab.payable(false).isEmpty() && hasSettledAnUnknownRent(payer));
        }
        if (tab.invoice == null || tab.invoice.secret != code.secret()) {
            return REFUSED;
        }
        return request.amount() > tab.invoice.left()
                ? REFUSED.or(Verdict.ALREADY_PAID, tab.invoice.isSettled())
                : pay(payer, tab.creditor, request.amount(), List.of(tab.invoice));
    }

    /** Of the batch as a whole. If it is done, ask about each {@link #row}. */
    ModelAnswer batch(long payer, Operation.PayBatch batch) {
        var run = new Run(payer, fold(batch.run().name()));
        ModelAnswer answer = runs.containsKey(run)
                ? only(runs.get(run).equals(batch.rows()) ? Verdict.ALREADY_PAID : Verdict.RUN_DIFFERS)
                : done(() -> runs.put(run, batch.rows()))
                        .or(Verdict.INSUFFICIENT_FUNDS, batch.credits().orElseThrow() > balance(payer));
        return answer.or(
                Verdict.OVER_BUDGET,
                !isInVersion4() && settledRents(payer) + batch.rows().size() > MAX_SETTLED_RENTS);
    }

    ModelAnswer row(long payer, String run, Operation.Transfer row) {
        boolean isBare = row.reference().isEmpty();
        ModelTab tab = tab(payer, row.recipient(), isBare ? run : row.reference());
        var terms = new Request(tab, row.amount());
        ModelAnswer answer = payByName(tab, row.amount(), isBare);
        if (!isBare && isOrdinary(tab) && (paidRequests.containsKey(terms) || hasPaidALink(terms))) {
            answer = only(Verdict.ALREADY_PAID)
                    .or(Verdict.CANNOT_TELL, mayHaveForgotten(payer) || hasRefundInDoubt(tab));
        }
        answer = answer.or(
                Verdict.CANNOT_TELL,
                isInVersion4()
                        && ((!isBare && isOrdinary(tab) && mayHaveForgotten(payer)) || hasSettledAnUnknownRent(payer)));
        return isBare
                ? answer
                : answer.then(() ->
                        paidRows.computeIfAbsent(terms, _ -> new HashSet<>()).add(nowMillis / 1000));
    }

    private boolean mayHaveForgotten(long payer) {
        if (isInVersion4()) {
            return mayHaveLostMarks.contains(payer);
        }
        return Stream.concat(paidRequests.keySet().stream(), paidRows.keySet().stream())
                        .filter(request -> request.tab.debtor == payer)
                        .distinct()
                        .count()
                > REMEMBERED_REQUESTS;
    }

    private boolean isOrdinary(ModelTab tab) {
        return tab.payable(false).isEmpty()
                && refusalWithNothingOwed(tab, false).isEmpty();
    }

    private ModelAnswer payByName(ModelTab tab, long amount, boolean rentOnly) {
        List<Debt> owed = tab.payable(rentOnly);
        Optional<Verdict> refusal = owed.isEmpty()
                ? refusalWithNothingOwed(tab, rentOnly)
                : Optional.of(Verdict.BEYOND_CLAIM)
                        .filter(_ ->
                                amount > owed.stream().mapToLong(Debt::left).sum());
        return refusal.map(ModelAnswer::only)
                .orElseGet(() -> pay(tab.debtor, tab.creditor, amount, owed))
                .or(Verdict.CANNOT_TELL, owed.isEmpty() && !tab.name.isEmpty() && hasSettledAnUnknownRent(tab.debtor))
                .or(Verdict.CANNOT_TELL, owed.isEmpty() && !rentOnly && hasRefundInDoubt(tab))
                .or(Verdict.NOT_DUE, owed.isEmpty() && tab.rent != null && hasSettledAnUnknownRent(tab.debtor))
                .or(Verdict.INSUFFICIENT_FUNDS, amount > balance(tab.debtor))
                .or(Verdict.OVER_BUDGET, hasTooManyRents(tab));
    }

    private Optional<Verdict> refusalWithNothingOwed(ModelTab tab, boolean rentOnly) {
        if ((!rentOnly && tab.rent == null && tab.invoiceAndRefund().anyMatch(Debt::isSettled))
                || tab.isSettled(ModelTab.lastOpenMonth(nowMillis))
                || (isInVersion4() && tab.hasSettledFrom(ModelTab.firstOpenMonth(nowMillis)))) {
            return Optional.of(Verdict.ALREADY_PAID);
        }
        if (tab.isSettled(ModelTab.firstOpenMonth(nowMillis))) {
            return Optional.of(Verdict.CANNOT_TELL);
        }
        return tab.rent == null ? Optional.empty() : Optional.of(Verdict.NOT_DUE);
    }

    private ModelAnswer pay(long payer, long payee, long amount, List<Debt> debts) {
        if (amount > balance(payer)) {
            return only(Verdict.INSUFFICIENT_FUNDS);
        }
        return done(() -> {
            credit(payer, -amount);
            credit(payee, amount);
            long rest = amount;
            for (int i = 0; i < debts.size() && rest > 0; i++) {
                Debt debt = debts.get(i);
                long part = Math.min(rest, debt.left());
                debt.paid += part;
                debt.touch(nowMillis);
                rest -= part;
            }
        });
    }

    ModelAnswer collect(long signer, Operation.Collect collect, boolean isPayerLocked) {
        ModelTab tab = tab(collect.payer(), collect.recipient(), collect.name());
        Debt month = tab.months.get(collect.month().orElseThrow());
        if (isPayerLocked
                || tab.rent == null
                || tab.rent.isHeld()
                || month == null
                || collect.month().orElseThrow() > ModelTab.lastOpenMonth(nowMillis)
                || month.left() != collect.amount()
                || month.left() > tab.rent.amount) {
            return REFUSED.or(Verdict.ALREADY_PAID, month != null && month.isSettled());
        }
        if (signer == tab.creditor && collect.amount() > balance(tab.debtor)) {
            return only(Verdict.PAYER_SHORT)
                    .then(() -> month.touch(nowMillis))
                    .or(Verdict.OVER_BUDGET, hasTooManyRents(tab));
        }
        return pay(tab.debtor, tab.creditor, collect.amount(), List.of(month))
                .or(Verdict.OVER_BUDGET, hasTooManyRents(tab));
    }

    private boolean hasTooManyRents(ModelTab tab) {
        return !isInVersion4() && !tab.months.isEmpty() && settledRents(tab.debtor) >= MAX_SETTLED_RENTS;
    }

    private long settledRents(long payer) {
        long month = ModelTab.firstOpenMonth(nowMillis);
        return tabs().filter(tab -> tab.debtor == payer && tab.hasSettledFrom(month))
                .count();
    }

    ModelAnswer grant(long payer, Mandate.Monthly mandate) {
        ModelTab tab = tab(payer, mandate.recipient(), mandate.name());
        if (tab.rent != null && tab.rent.isHeld() && tab.rent.amount == mandate.amount()) {
            return done(() -> {
                tab.rent.key = mandate.key();
                tab.rent.heldFrom = Rent.NOT_HELD;
            });
        }
        if (rentOf(payer, mandate.name()).isPresent()) {
            return CHANGES_NOTHING;
        }
        long firstMonth = Math.max(mandate.nextMonth(), ModelTab.firstOpenMonth(nowMillis));
        if (tab.hasSettledFrom(firstMonth) || rentsOf(payer).count() == MAX_MANDATES) {
            return REFUSED.or(Verdict.ALREADY_PAID, tab.hasSettledFrom(firstMonth));
        }
        return done(() -> {
            tab.rent = new Rent(mandate.key(), mandate.amount(), firstMonth);
            tab.passTo(nowMillis, reverseOf(tab), !isInVersion4());
        });
    }

    ModelAnswer cancel(long payer, String name) {
        return rentOf(payer, name)
                .map(tab -> done(() -> tab.endRent(ModelTab.firstOpenMonth(nowMillis) - (isInVersion4() ? 0 : 1))))
                .orElse(CHANGES_NOTHING);
    }

    /** Holds the rents that other keys set up. */
    void keepOnly(long account, List<PublicKey> keys, long sinceMillis) {
        rentsOf(account)
                .filter(tab -> !tab.rent.isHeld() && !keys.contains(tab.rent.key))
                .forEach(tab -> {
                    long month = ModelTab.firstOpenMonth(sinceMillis);
                    boolean isItsFirst = tab.rent.firstMonth >= month && !tab.isSettled(month - 1);
                    tab.rent.heldFrom = isInVersion4() && !isItsFirst ? month + 1 : month;
                });
    }

    /** @param secret that of the link, if it makes an invoice */
    ModelAnswer change(long account, ClaimChange change, int secret) {
        ModelTab asCreditor = tab(change.party(), account, change.name());
        ModelTab asDebtor = reverseOf(asCreditor);
        return switch (change.deed()) {
            case BILL -> bill(asCreditor, change.amount(), secret);
            case ACCEPT -> consent(asDebtor.invoice, change.amount(), Consent.ACCEPTED);
            case DECLINE -> consent(asDebtor.invoice, change.amount(), Consent.DECLINED);
            case FORGIVE -> forgive(asCreditor, change.key(), change.amount());
            case REFUND, REFUND_AS_SEARCHED ->
                refund(asDebtor, asCreditor.invoice, change.amount())
                        .or(Verdict.CANNOT_TELL, hasRefundInDoubt(asDebtor));
        };
    }

    private ModelAnswer bill(ModelTab tab, long amount, int secret) {
        if (tab.invoice != null || reverseOf(tab).refund != null) {
            return REFUSED;
        }
        return done(() -> {
            tab.invoice = new Debt(amount);
            tab.invoice.consent = Consent.OFFERED;
            tab.invoice.secret = secret;
            tab.lastInvoice = tab.invoice;
        });
    }

    private ModelAnswer consent(Debt invoice, long amount, Consent given) {
        if (invoice != null && invoice.consent == given) {
            return CHANGES_NOTHING.or(Verdict.ALREADY_PAID, invoice.isSettled());
        }
        if (invoice == null || invoice.amount != amount || invoice.consent != Consent.OFFERED || !invoice.isOpen()) {
            return REFUSED.or(Verdict.ALREADY_PAID, invoice != null && invoice.isSettled());
        }
        return done(() -> {
            invoice.consent = given;
            invoice.touch(nowMillis);
        });
    }

    private ModelAnswer forgive(ModelTab tab, ClaimKey key, long inAll) {
        Debt debt = key.isOfRent()
                ? tab.months.get(key.month())
                : key.slot() == ClaimKey.INVOICE ? tab.invoice : tab.refund;
        if (debt == null) {
            return REFUSED;
        }
        if (inAll <= debt.forgiven) {
            return CHANGES_NOTHING.or(Verdict.ALREADY_PAID, debt.isSettled());
        }
        boolean isNotYetOwed = key.isOfRent()
                && tab.rent != null
                && key.month() >= tab.rent.heldFrom
                && !tab.outlastsItsMandate(key.month());
        boolean passesOneOver = isInVersion5
                && key.isOfRent()
                && inAll == debt.amount - debt.paid
                && tab.rent != null
                && tab.hasAMonthNotYetOwedBefore(key.month());
        if (isNotYetOwed || passesOneOver || inAll > debt.amount - debt.paid || !debt.isOpen()) {
            return REFUSED.or(Verdict.ALREADY_PAID, debt.isSettled());
        }
        return done(() -> {
                    debt.forgiven = inAll;
                    debt.touch(nowMillis);
                })
                .or(Verdict.OVER_BUDGET, hasTooManyRents(tab));
    }

    private ModelAnswer refund(ModelTab tab, Debt invoice, long inAll) {
        if (tab.refund != null && inAll <= tab.refund.amount) {
            return CHANGES_NOTHING;
        }
        if (invoice == null || inAll > invoice.paid) {
            return REFUSED;
        }
        return done(() -> {
            if (tab.refund == null) {
                tab.refund = new Debt(inAll);
                tab.lastRefund = tab.refund;
            }
            tab.refund.amount = inAll;
        });
    }

    private boolean hasRefundInDoubt(ModelTab tab) {
        return tab.hasRefundInDoubt(reverseOf(tab));
    }

    private ModelTab reverseOf(ModelTab tab) {
        return tab(tab.creditor, tab.debtor, tab.name);
    }

    /** Enough for the names that the test uses. */
    private static String fold(String name) {
        return name.toLowerCase(Locale.ROOT).replace(" ", "");
    }
}
