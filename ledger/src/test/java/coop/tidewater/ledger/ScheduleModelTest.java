package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Random lives of schedules among plain members, against a model of the members' guide that knows only sets and sums. It must tell whether each
 * action is done, and every balance. {@code -Dseeds=N} runs more.
 */
class ScheduleModelTest {
    private static final int MEMBERS = 4;

    @Test
    void theLedgerPaysWhatTheGuideSays() {
        var done = new TreeSet<String>();
        for (long seed = 0; seed < Long.getLong("seeds", 20); seed++) {
            new Life(seed).run(done);
        }
        assertThat(done)
                .containsExactly(
                        "ApproveSchedule", "CancelSchedule", "ProposeSchedule", "SendSchedule", "SettleEscrow");
    }

    private record Name(long account, String name) {}

    private static final class Life {
        private final long seed;
        private final Town town = new Town(0);
        private final Ledger ledger = town.open();
        private final long[] balances = new long[MEMBERS + 1];
        private final Map<Schedule, Set<Integer>> stored = new HashMap<>();
        private final Map<Schedule, Set<Integer>> paid = new HashMap<>();
        private final Map<Name, Schedule> bound = new HashMap<>();
        private final Map<Name, Map.Entry<Schedule, Long>> approvals = new HashMap<>();
        private final Set<Escrow> held = new HashSet<>();

        Life(long seed) {
            this.seed = seed;
            Arrays.fill(balances, Town.BALANCE);
        }

        void run(Set<String> done) {
            var random = new Random(seed);
            LongSupplier member = () -> 1 + random.nextInt(MEMBERS);
            var operations =
                    new RandomSchedules(random, ledger, member, () -> 1 + random.nextInt(40), new ArrayList<>());
            for (int step = 0; step < 300; step++) {
                town.pass(Duration.ofHours(random.nextInt(6)).toMillis());
                long account = member.getAsLong();
                long signer = random.nextInt(5) == 0 ? member.getAsLong() : account;
                var operation = (Operation.OfSchedule) operations.next(account, town.nowMillis());
                Outcome outcome = town.perform(ledger, signer, operation);
                String where = "seed %d, step %d: %s by %d got %s".formatted(seed, step, operation, signer, outcome);

                assertThat(outcome.succeeded())
                        .as(where)
                        .isEqualTo(apply(
                                signer, operation, Claim.dayAt(ledger.applied().timeMillis())));
                for (int each = 1; each <= MEMBERS; each++) {
                    assertThat(ledger.account(each).orElseThrow().balance())
                            .as(where)
                            .isEqualTo(balances[each]);
                }
                if (outcome.succeeded()) {
                    done.add(operation.getClass().getSimpleName());
                }
            }
        }

        private boolean apply(long signer, Operation.OfSchedule operation, long today) {
            return switch (operation) {
                case Operation.ProposeSchedule(ScheduledBatch part) ->
                    signer == part.schedule().owner()
                            && today <= part.schedule().lastDay()
                            && propose(part);
                case Operation.ApproveSchedule asked ->
                    signer == asked.account() && today <= asked.schedule().lastDay() && approve(asked);
                case Operation.CancelSchedule(long account, Schedule schedule) ->
                    (today > schedule.lastDay()
                                    || (signer == account && schedule.payers().contains(signer)))
                            && end(schedule);
                case Operation.SendSchedule(ScheduledBatch part) ->
                    today >= part.schedule().firstDay()
                            && today <= part.schedule().lastDay()
                            && send(part);
                case Operation.SettleEscrow(long account, Escrow.Payout payout) ->
                    mayPayOut(signer, account, payout, today) && payOut(payout);
            };
        }

        private boolean isFree(long payer, Schedule schedule) {
            return bound.getOrDefault(new Name(payer, schedule.name()), schedule)
                    .equals(schedule);
        }

        private boolean propose(ScheduledBatch part) {
            Schedule schedule = part.schedule();
            boolean hasNamesake = stored.keySet().stream()
                    .anyMatch(other -> other.owner() == schedule.owner()
                            && other.name().equals(schedule.name())
                            && !other.equals(schedule));
            if (hasNamesake
                    || !isFree(schedule.owner(), schedule)
                    || paid.getOrDefault(schedule, Set.of())
                            .contains(part.batch().index())) {
                return false;
            }
            stored.computeIfAbsent(schedule, _ -> new HashSet<>())
                    .add(part.batch().index());
            return true;
        }

        private boolean approve(Operation.ApproveSchedule asked) {
            var name = new Name(asked.account(), asked.schedule().name());
            Map.Entry<Schedule, Long> known = approvals.get(name);
            if (!stored.containsKey(asked.schedule()) || !isFree(asked.account(), asked.schedule())) {
                return false;
            }
            if (known != null) {
                return known.getKey().equals(asked.schedule()) && known.getValue() >= asked.credits();
            }
            boolean hasPlace = approvals.keySet().stream()
                            .filter(other -> other.account == asked.account())
                            .count()
                    < 16;
            if (hasPlace) {
                approvals.put(name, Map.entry(asked.schedule(), asked.credits()));
            }
            return hasPlace;
        }

        private boolean end(Schedule schedule) {
            approvals.values().removeIf(approval -> approval.getKey().equals(schedule));
            return stored.remove(schedule) != null;
        }

        private boolean send(ScheduledBatch part) {
            Schedule schedule = part.schedule();
            Map<Long, Long> sums = part.payments().stream()
                    .collect(Collectors.groupingBy(Payment::payer, Collectors.summingLong(Payment::amount)));
            boolean allCan = sums.entrySet().stream().allMatch(sum -> {
                Map.Entry<Schedule, Long> approval = approvals.get(new Name(sum.getKey(), schedule.name()));
                return approval != null
                        && approval.getKey().equals(schedule)
                        && isFree(sum.getKey(), schedule)
                        && sum.getValue()
                                <= Math.min(
                                        approval.getValue(),
                                        balances[sum.getKey().intValue()]);
            });
            if (!allCan
                    || !stored.getOrDefault(schedule, new HashSet<>())
                            .remove(part.batch().index())) {
                return false;
            }
            for (Payment row : part.payments()) {
                balances[(int) row.payer()] -= row.amount();
                balances[(int) row.recipient()] += row.isHeld() ? 0 : row.amount();
            }
            held.addAll(part.escrows());
            sums.forEach((payer, sum) -> {
                bound.put(new Name(payer, schedule.name()), schedule);
                approvals.computeIfPresent(
                        new Name(payer, schedule.name()),
                        (_, left) -> left.getValue() > sum ? Map.entry(schedule, left.getValue() - sum) : null);
            });
            Set<Integer> batches = paid.computeIfAbsent(schedule, _ -> new HashSet<>());
            batches.add(part.batch().index());
            return batches.size() < schedule.run().batches() || end(schedule);
        }

        private static boolean mayPayOut(long signer, long account, Escrow.Payout payout, long today) {
            Escrow escrow = payout.escrow();
            return today > escrow.terms().lastDay()
                    ? !payout.releases() && payout.amount() == escrow.amount()
                    : signer == account
                            && (escrow.terms().arbiter().orElse(-1) == signer
                                    || signer == (payout.releases() ? escrow.payer() : escrow.recipient()));
        }

        private boolean payOut(Escrow.Payout payout) {
            Escrow escrow = payout.escrow();
            if (!held.remove(escrow)) {
                return false;
            }
            balances[(int) (payout.releases() ? escrow.recipient() : escrow.payer())] += payout.amount();
            if (payout.amount() < escrow.amount()) {
                held.add(escrow.withAmount(escrow.amount() - payout.amount()));
            }
            return true;
        }
    }
}
