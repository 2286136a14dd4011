package coop.tidewater.client;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.MalformedException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The schedules of which an account is a payer, and the held credits in which it has a part, proved complete. It blocks.
 *
 * {@snippet :
 * Schedules own = Dues.of(client, payer).schedules();
 * outbox.schedule(payer, key, own.proposalOf(draft), listener);
 * outbox.perform(Intention.of(payer, key, own.find(payer, draft.name()).orElseThrow().approval()));
 * outbox.schedule(anybody, theirKey, own.due().operations(), listener);
 * }
 */
public final class Schedules {
    private static final SecureRandom DICE = new SecureRandom();

    /**
     * One schedule, as that account has it.
     *
     * @param isWhole whether the ledger has every batch that is unpaid. Its proposal may have been interrupted
     * @param isApproved by that account. No payer can read the others' approvals
     */
    public record Open(
            long account, Schedule schedule, List<ScheduledBatch> unpaid, boolean isWhole, boolean isApproved) {
        public List<Payment> rows() {
            return unpaid.stream().flatMap(part -> part.payments().stream()).toList();
        }

        /** What it would still take from the account. */
        public long credits() {
            return unpaid.stream().mapToLong(part -> part.creditsOf(account)).reduce(0, ScheduledBatch::cappedSum);
        }

        public Operation.ApproveSchedule approval() {
            require(isWhole, "the ledger lacks some of its rows, so whoever proposed it must repeat that");
            return new Operation.ApproveSchedule(account, schedule, credits());
        }

        public Operation.CancelSchedule cancellation() {
            return new Operation.CancelSchedule(account, schedule);
        }

        public List<Operation.OfSchedule> sendings() {
            return unpaid.stream()
                    .<Operation.OfSchedule>map(Operation.SendSchedule::new)
                    .toList();
        }
    }

    /**
     * What anybody can do now.
     *
     * @param operations batches to send, lapsed schedules to clear away, and its own lapsed credits to return
     * @param stuck those that are due and approved, but that the account cannot pay in full just now
     */
    public record Agenda(List<Operation.OfSchedule> operations, List<Open> stuck) {
        /** Only the sending of that one. */
        public Agenda of(Schedule schedule) {
            return new Agenda(
                    operations.stream()
                            .filter(each -> each instanceof Operation.SendSchedule send
                                    && send.part().schedule().equals(schedule))
                            .toList(),
                    stuck.stream()
                            .filter(open -> open.schedule.equals(schedule))
                            .toList());
        }
    }

    private final PartyLists lists;
    private final long account;

    Schedules(PartyLists lists) {
        this.lists = lists;
        this.account = lists.account();
    }

    /** By owner. Anybody can propose one, so this reads no rows. */
    public List<Schedule> all() {
        return valuesOf(Sorts.SCHEDULES);
    }

    /** By payer. */
    public List<Escrow> escrows() {
        return valuesOf(Sorts.ESCROWS);
    }

    private <V> List<V> valuesOf(Sort<ClaimKey, V> sort) {
        if (lists.verifier().lineage().isEmpty() || lists.version() < Version.FOURTH) {
            // Any answer tells which version the network runs.
            lists.own();
        }
        return List.copyOf(lists.sinceVersion4(sort).values());
    }

    public Optional<Open> find(long owner, String name) {
        return termsOf(owner, name).map(this::open);
    }

    private Optional<Schedule> termsOf(long owner, String name) {
        return lists.reader()
                .read(new Query.OfEntry<>(Sorts.SCHEDULES, account, ClaimKey.of(owner, name, 0)))
                .value();
    }

    public Open open(Schedule schedule) {
        // In this order, a batch that is paid meanwhile is not taken for missing.
        List<ScheduledBatch> stored = batchesOf(schedule);
        RunId id = schedule.id();
        BitSet unpaid = lists.reader()
                .read(new Query.OfRun(account, id.name()))
                .value()
                .filter(run -> run.id().equals(id))
                .orElseGet(() -> RunRecord.begun(account, id))
                .unpaid();
        List<ScheduledBatch> left =
                stored.stream().filter(part -> unpaid.get(part.batch().index())).toList();
        return new Open(
                account,
                schedule,
                left,
                !left.isEmpty() && left.size() == unpaid.cardinality(),
                isApproved(schedule, lists.own()));
    }

    private static boolean isApproved(Schedule schedule, Reading<Account> own) {
        return own.value()
                .flatMap(found -> schedule.approvalIn(found.accessAt(own.block().timeMillis())))
                .isPresent();
    }

    private List<ScheduledBatch> batchesOf(Schedule schedule) {
        var pieces = new TreeMap<Long, List<ScheduledBatch.Piece>>();
        lists.forEach(
                Sorts.SCHEDULED_ROWS,
                schedule.key(),
                schedule.key()::hasNameOf,
                Math.min(
                        Query.OfEntries.MAX_LIMIT,
                        schedule.run().batches() * (schedule.isShort() ? 1 : ScheduledBatch.MAX_PIECES)),
                (key, piece) -> pieces.computeIfAbsent(key.slot() / ScheduledBatch.MAX_PIECES, _ -> new ArrayList<>())
                        .add(piece));
        var batches = new ArrayList<ScheduledBatch>();
        for (List<ScheduledBatch.Piece> ofOne : pieces.values()) {
            try {
                batches.add(ScheduledBatch.ofPieces(schedule, ofOne));
            } catch (MalformedException _) {
                // It was paid, cancelled or replaced between two reads.
            }
        }
        return batches;
    }

    /** The draft's batches. If the ledger has a schedule of that owner and name they share its secret, so that a repeat is the same schedule. */
    public List<ScheduledBatch> batchesOf(ScheduleDraft draft) {
        return draft.batches(termsOf(draft.owner(), draft.name())
                .map(Schedule::secret)
                .orElseGet(() -> DICE.nextLong(Long.MAX_VALUE)));
    }

    /** A new one whose first day is past would be paid at once, and that is most likely a mistyped year. Yesterday in UTC may be the device's today. */
    public List<Operation.OfSchedule> proposalOf(ScheduleDraft draft) {
        long yesterday = Claim.dayAt(lists.own().block().timeMillis()) - 1;
        draft.from()
                .filter(first -> first.toEpochDay() < yesterday)
                .ifPresent(first -> require(
                        termsOf(draft.owner(), draft.name()).isPresent(),
                        "its first day, " + first + ", is past. To pay at once, give none"));
        return batchesOf(draft).stream()
                .<Operation.OfSchedule>map(Operation.ProposeSchedule::new)
                .toList();
    }

    /** Send its operations in their order, as an outbox does. */
    public Agenda due() {
        return due(_ -> false);
    }

    /** @param isRefused the sendings that the ledger has just refused. No credits are kept for those */
    public Agenda due(Predicate<Operation.OfSchedule> isRefused) {
        Reading<Account> own = lists.own();
        long timeMillis = own.block().timeMillis();
        var agenda = new Agenda(new ArrayList<>(), new ArrayList<>());
        for (Escrow escrow : escrows()) {
            // Only its own, or a stranger could have it sign 64 returns by one schedule.
            if (escrow.payer() == account && escrow.hasLapsedAt(timeMillis)) {
                agenda.operations.add(
                        new Operation.SettleEscrow(account, new Escrow.Payout(escrow, false, escrow.amount())));
            }
        }
        long spendable = own.value()
                .filter(found -> !found.frozen() && !found.accessAt(timeMillis).isLocked())
                .map(Account::spendable)
                .orElse(0L);
        long unreserved = spendable;
        for (Schedule schedule : all().stream()
                .sorted(Comparator.comparingLong(Schedule::firstDay))
                .toList()) {
            boolean isApproved = isApproved(schedule, own);
            if (schedule.hasLapsedAt(timeMillis) && (isApproved || schedule.owner() == account)) {
                agenda.operations.add(new Operation.CancelSchedule(account, schedule));
            } else if (isApproved && schedule.hasBegunAt(timeMillis)) {
                Open open = open(schedule);
                // An earlier one may be refused, so only a long one, which could end half paid, counts on its being
                // paid.
                if (open.isWhole && open.credits() <= (schedule.isShort() ? spendable : unreserved)) {
                    agenda.operations.addAll(open.sendings());
                    // One with other payers may still wait for them, and must not keep the funds from the rest.
                    boolean mayBePaid = schedule.payers().size() == 1
                            && !open.sendings().stream().allMatch(isRefused);
                    unreserved -= mayBePaid ? Math.min(open.credits(), unreserved) : 0;
                } else if (!open.unpaid.isEmpty()) {
                    agenda.stuck.add(open);
                }
            }
        }
        return agenda;
    }
}
