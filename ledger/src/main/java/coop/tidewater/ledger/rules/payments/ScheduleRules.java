package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.access.AccessRules;
import coop.tidewater.ledger.rules.quotas.MemoryLimits;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Account;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Payments on a date, and together (docs/MEMBERS.md). A payer's approval is a {@link Mandate.ForRun}, and what is paid is noted as for any run.
 * So a name is paid once among runs and schedules alike, and whatever ends a treasury's mandates ends its approvals.
 */
public final class ScheduleRules {
    private final Records records;
    private final Meter meter;
    private final Settlements settlements;
    private final DebtBook debts;
    private final AccessRules accessRules;
    private final PayRuns runs;
    private final ScheduleBook book;
    private final long timeMillis;

    public ScheduleRules(Records records, Trees trees, Meter meter, Settlements settlements) {
        this.records = records;
        this.meter = meter;
        this.settlements = settlements;
        this.debts = settlements.debts();
        this.accessRules = debts.accessRules();
        this.runs = settlements.runs();
        this.book = new ScheduleBook(trees, meter);
        this.timeMillis = debts.timeMillis();
    }

    public Outcome perform(ActingAccount signer, Operation.OfSchedule operation) {
        return switch (operation) {
            case Operation.ProposeSchedule(ScheduledBatch part) -> Outcome.of(propose(signer, part));
            case Operation.ApproveSchedule asked -> Outcome.of(approve(signer, asked));
            case Operation.CancelSchedule(long account, Schedule schedule) ->
                Outcome.of(cancel(signer, account, schedule));
            case Operation.SendSchedule(ScheduledBatch part) -> send(signer, part);
            case Operation.SettleEscrow(long account, Escrow.Payout payout) ->
                Outcome.of(settle(signer, account, payout));
        };
    }

    private Verdict propose(ActingAccount signer, ScheduledBatch part) {
        Schedule schedule = part.schedule();
        Verdict verdict = ChangePlan.checkSpeaker(debts, signer, schedule.owner());
        if (verdict == Verdict.DONE) {
            verdict =
                    runs.checkName(schedule.owner(), schedule.id(), part.batch().index());
        }
        if (verdict != Verdict.DONE) {
            return verdict;
        }
        if (!book.namesakeOf(schedule).orElse(schedule).equals(schedule)) {
            return Verdict.RUN_DIFFERS;
        }
        if (schedule.hasLapsedAt(timeMillis)) {
            return Verdict.LAPSED;
        }
        // Or whoever gets that number later would be paid, or could decide.
        List<Optional<Account>> named = Stream.of(
                        schedule.payers().stream(),
                        part.batch().rows().stream().map(Operation.Transfer::recipient),
                        part.escrows().stream().flatMap(escrow -> escrow.parties().stream()))
                .flatMap(some -> some)
                .map(debts::account)
                .toList();
        if (named.stream().anyMatch(Optional::isEmpty)) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (named.stream().flatMap(Optional::stream).anyMatch(Account::isRetired)) {
            return Verdict.ACCOUNT_CLOSED;
        }
        return book.has(part) || book.tryToAdd(part) ? Verdict.DONE : Verdict.OVER_BUDGET;
    }

    private Verdict approve(ActingAccount signer, Operation.ApproveSchedule asked) {
        long payer = asked.account();
        Schedule schedule = asked.schedule();
        Verdict verdict =
                hasSay(signer, payer, schedule) ? ChangePlan.checkSpeaker(debts, signer, payer) : Verdict.NO_VOTE;
        if (verdict != Verdict.DONE) {
            return verdict;
        }
        if (!book.has(schedule)) {
            return whyGone(schedule);
        }
        RunId id = schedule.id();
        if (runs.find(payer, id.name()).filter(run -> !run.id().equals(id)).isPresent()) {
            return Verdict.RUN_DIFFERS;
        }
        if (schedule.hasLapsedAt(timeMillis)) {
            return Verdict.LAPSED;
        }
        Access access = debts.accessOf(payer);
        Optional<Mandate.ForRun> standing = schedule.approvalIn(access);
        if (standing.isPresent()) {
            return standing.get().credits() >= asked.credits() ? Verdict.DONE : Verdict.MANDATE_EXISTS;
        }
        return access.board().areOfficers()
                ? accessRules.approve(
                        signer,
                        payer,
                        new Motion.Grant(new Mandate.ForRun(access.keys().getFirst(), id, asked.credits())))
                : approveAsMember(payer, access, new Mandate.ForRun(signer.key(), id, asked.credits()));
    }

    /** It takes the place of an approval whose key has left. */
    private Verdict approveAsMember(long payer, Access access, Mandate.ForRun approval) {
        Verdict ofAccount = accessRules.mayExtend(payer);
        if (ofAccount != Verdict.DONE) {
            return ofAccount;
        }
        boolean replaces = access.approvalOf(approval.run()).isPresent();
        if (!replaces && access.mandate(approval.name()).isPresent()) {
            return Verdict.MANDATE_EXISTS;
        }
        return replaces || access.mandates().size() < Access.MAX_MANDATES
                ? accessRules.store(payer, access.withMandate(approval.name(), Optional.of(approval)))
                : Verdict.UNFIT_CHANGE;
    }

    /** Whether the signer could end a mandate of that account: with one of a member's keys, or as an officer. */
    private boolean hasSay(ActingAccount signer, long account, Schedule schedule) {
        return debts.account(account).isPresent()
                && accessRules
                                .voterOf(signer)
                                .vote(account, new Motion.Cancel(schedule.name()))
                                .verdict()
                        != Verdict.NO_VOTE;
    }

    private Verdict cancel(ActingAccount signer, long account, Schedule schedule) {
        if (!schedule.hasLapsedAt(timeMillis)
                && !(schedule.payers().contains(account) && hasSay(signer, account, schedule))) {
            return Verdict.NO_VOTE;
        }
        if (!book.has(schedule)) {
            return whyGone(schedule);
        }
        book.removeBatches(schedule);
        end(schedule);
        return Verdict.DONE;
    }

    private Verdict whyGone(Schedule schedule) {
        boolean isPaid = debts.account(schedule.owner())
                .flatMap(_ -> runs.find(schedule.owner(), schedule.name()))
                .filter(run -> run.id().equals(schedule.id()) && run.unpaid().isEmpty())
                .isPresent();
        return isPaid ? Verdict.ALREADY_PAID : Verdict.NO_SUCH_SCHEDULE;
    }

    /** No approval or vote outlives it, or it would keep a place, and count again if the same were proposed anew. */
    private void end(Schedule schedule) {
        RunId id = schedule.id();
        book.remove(schedule);
        for (long payer : schedule.payers()) {
            Access access = debts.accessOf(payer);
            store(
                    payer,
                    without(
                            access.approvalOf(id).isPresent()
                                    ? access.withMandate(id.name(), Optional.empty())
                                    : access,
                            motion -> motion instanceof Motion.Grant(Mandate.ForRun approval)
                                    && approval.run().isSameAs(id)));
        }
    }

    private Outcome send(ActingAccount sender, ScheduledBatch part) {
        Schedule schedule = part.schedule();
        RunId id = schedule.id();
        Verdict verdict = checkDue(part, id);
        if (verdict != Verdict.DONE) {
            return Outcome.of(verdict);
        }
        List<PayersShare> shares = schedule.payers().stream()
                .map(payer -> new PayersShare(records, settlements, part, payer))
                .toList();
        verdict = part.escrows().stream().allMatch(book::hasPlaceFor)
                ? checkShares(schedule, id, shares)
                : Verdict.RUN_DIFFERS;
        if (verdict != Verdict.DONE) {
            return Outcome.of(verdict);
        }
        boolean isFinished = false;
        for (PayersShare share : shares) {
            share.pay(book);
            isFinished = runs.notePaid(
                            share.payer(),
                            id,
                            part.batch().index(),
                            !share.skipped().isEmpty())
                    .unpaid()
                    .isEmpty();
            Access access = debts.accessOf(share.payer());
            store(
                    share.payer(),
                    access.withMandate(
                            id.name(),
                            access.approvalOf(id)
                                    .flatMap(used ->
                                            used.less(share.listedCredits().orElseThrow()))));
        }
        runs.spend(part.batch().payments(), sender.account().coop());
        book.removeBatch(schedule, part.batch().index());
        if (isFinished) {
            end(schedule);
        }
        // Only a long list leaves any out, and it has one payer.
        return Outcome.skipping(shares.getFirst().skipped());
    }

    private Verdict checkDue(ScheduledBatch part, RunId id) {
        Schedule schedule = part.schedule();
        int index = part.batch().index();
        if (!book.has(part)) {
            boolean isPaid = debts.account(schedule.owner()).isPresent()
                    && runs.checkName(schedule.owner(), id, index) == Verdict.ALREADY_PAID;
            return isPaid ? Verdict.ALREADY_PAID : Verdict.NO_SUCH_SCHEDULE;
        }
        if (!schedule.hasBegunAt(timeMillis) || schedule.hasLapsedAt(timeMillis)) {
            return schedule.hasLapsedAt(timeMillis) ? Verdict.LAPSED : Verdict.TOO_EARLY;
        }
        if (schedule.payers().stream()
                .anyMatch(payer -> schedule.approvalIn(debts.accessOf(payer)).isEmpty())) {
            return Verdict.NOT_APPROVED;
        }
        return firstRefusal(schedule.payers().stream()
                .map(payer -> debts.account(payer).orElseThrow().frozen()
                                || debts.accessOf(payer).isLocked()
                        ? Verdict.PAYER_LOCKED
                        : runs.checkName(payer, id, index)));
    }

    private Verdict checkShares(Schedule schedule, RunId id, List<PayersShare> shares) {
        Verdict verdict = firstRefusal(shares.stream().map(share -> {
            long approved = schedule.approvalIn(debts.accessOf(share.payer()))
                    .orElseThrow()
                    .credits();
            if (share.listedCredits().isEmpty() || share.listedCredits().getAsLong() > approved) {
                return Verdict.NOT_APPROVED;
            }
            // The row's own verdict could be "already paid", which a sender would take for the schedule's.
            if (schedule.isShort() && !share.skipped().isEmpty()) {
                return Verdict.ROW_REFUSED;
            }
            return share.isCovered() ? Verdict.DONE : Verdict.PAYER_SHORT;
        }));
        return verdict == Verdict.DONE && !haveRoom(id, shares) ? Verdict.OVER_BUDGET : verdict;
    }

    /** Payers of one co-op draw on the same budget. */
    private boolean haveRoom(RunId id, List<PayersShare> shares) {
        var ofCoops = new HashMap<Integer, Long>();
        for (PayersShare share : shares) {
            Account payer = share.account();
            long bytes = share.bytes(id);
            long beyondShare = MemoryLimits.beyondShare(payer, bytes) - MemoryLimits.beyondShare(payer, 0);
            if (beyondShare > 0
                    && meter.limitsOf(payer)
                            .excess(bytes, ofCoops.getOrDefault(payer.coop(), 0L))
                            .isPresent()) {
                return false;
            }
            ofCoops.merge(payer.coop(), beyondShare, Long::sum);
        }
        return true;
    }

    private static Verdict firstRefusal(Stream<Verdict> verdicts) {
        return verdicts.filter(verdict -> verdict != Verdict.DONE).findFirst().orElse(Verdict.DONE);
    }

    private Verdict settle(ActingAccount signer, long account, Escrow.Payout payout) {
        Escrow escrow = payout.escrow();
        if (escrow.hasLapsedAt(timeMillis)) {
            if (!book.has(escrow) || payout.releases()) {
                return book.has(escrow) ? Verdict.LAPSED : Verdict.NO_SUCH_ESCROW;
            }
            // Or a stranger could fill the payer's statement, a credit at a time.
            if (payout.rest().isPresent()) {
                return Verdict.LAPSED;
            }
            payOut(payout);
            return Verdict.DONE;
        }
        return !payout.isUpTo(account)
                ? Verdict.NO_VOTE
                : ChangePlan.carryOut(
                        debts,
                        signer,
                        account,
                        account,
                        new Motion.OfEscrow(payout),
                        () -> book.has(escrow)
                                ? ChangePlan.to(() -> payOut(payout)).concedingIf(true)
                                : ChangePlan.refused(Verdict.NO_SUCH_ESCROW));
    }

    /** It needs no room, and a closed account takes it. Other votes on it named what was held before, and can never be carried. */
    private void payOut(Escrow.Payout payout) {
        book.reduce(payout);
        runs.credit(payout.credit().recipient(), payout.amount());
        for (long party : payout.escrow().parties()) {
            store(
                    party,
                    without(
                            debts.accessOf(party),
                            motion -> motion instanceof Motion.OfEscrow(Escrow.Payout other)
                                    && other.escrow().equals(payout.escrow())));
        }
    }

    private static Access without(Access access, Predicate<Motion> isStale) {
        Access rest = access;
        for (Access.Vote vote : access.votes()) {
            rest = isStale.test(vote.motion()) ? rest.withoutVotesFor(vote.motion()) : rest;
        }
        return rest;
    }

    /** For an access that has not grown. */
    private void store(long account, Access access) {
        if (!access.equals(debts.accessOf(account))) {
            accessRules.storePrepaid(account, access);
        }
    }
}
