package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.LongSupplier;

/** Operations on schedules and held credits for a random life: mostly the next step of what the ledger has, and sometimes anything. */
record RandomSchedules(
        Random random, Ledger ledger, LongSupplier party, LongSupplier amount, List<ScheduledBatch> known) {
    Operation next(long account, long timeMillis) {
        List<Escrow> held = List.copyOf(
                Town.list(ledger, Sorts.ESCROWS, account, ClaimKey.firstOf(0)).values());
        if (!held.isEmpty() && random.nextInt(3) == 0) {
            Escrow escrow = random.nextInt(9) == 0 ? any(held).withAmount(amount.getAsLong()) : any(held);
            return new Operation.SettleEscrow(
                    account,
                    new Escrow.Payout(escrow, random.nextBoolean(), random.nextBoolean() ? escrow.amount() : 1));
        }
        var listed =
                Town.list(ledger, Sorts.SCHEDULES, account, ClaimKey.firstOf(0)).values();
        List<ScheduledBatch> parts = known.stream()
                .filter(part -> listed.contains(part.schedule()) || random.nextInt(10 * known.size()) == 0)
                .toList();
        if (parts.isEmpty() || random.nextInt(12) == 0) {
            known.addAll(fresh(account, Math.min(Claim.dayAt(timeMillis), Claim.LAST_DAY - 60)));
            return new Operation.ProposeSchedule(known.getLast());
        }
        ScheduledBatch part = any(parts);
        return switch (random.nextInt(12)) {
            case 0 -> new Operation.CancelSchedule(account, part.schedule());
            case 1, 2 -> new Operation.ProposeSchedule(part);
            case 3, 4, 5, 6, 7 ->
                new Operation.ApproveSchedule(
                        part.schedule().payers().contains(account)
                                ? account
                                : part.schedule().owner(),
                        part.schedule(),
                        random.nextInt(4) == 0 ? amount.getAsLong() : Long.MAX_VALUE);
            default -> new Operation.SendSchedule(part);
        };
    }

    private List<ScheduledBatch> fresh(long owner, long today) {
        int count = any(List.of(1, 1, 1, 2, 2, 3, 3, 64, 65, 257));
        long firstDay = random.nextBoolean() ? 0 : today + random.nextInt(9);
        long lastDay = Math.max(firstDay, today + random.nextInt(40));
        var rows = new ArrayList<Operation.Transfer>();
        var legs = new ArrayList<Schedule.Leg>();
        long other = party.getAsLong();
        for (int row = 0; row < count; row++) {
            long payer = row == 0 || random.nextBoolean() ? owner : other;
            long recipient = count > 3 ? other : party.getAsLong();
            rows.add(new Operation.Transfer(
                    recipient,
                    count > 3 ? 1 : amount.getAsLong(),
                    count > 3 ? "" : any(List.of("", "", "r", "No. 1"))));
            OptionalLong arbiter = random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(party.getAsLong());
            legs.add(new Schedule.Leg(
                    payer,
                    Optional.of(new Escrow.Terms(lastDay + random.nextInt(9), arbiter))
                            .filter(_ -> payer != recipient && random.nextBoolean())));
        }
        String name = random.nextInt(9) == 0 ? "a" : "schedule " + known.size();
        return SchedulesTest.schedule(
                owner, name, firstDay, lastDay, count > Schedule.SHORT_ROWS ? List.of() : legs, rows);
    }

    private <T> T any(List<T> some) {
        return some.get(random.nextInt(some.size()));
    }

    /** What an account answers for: its credits in escrow, and the room of those and of its schedules. */
    record Holdings(long credits, long bytes) {
        /** It also requires that every party has the same copies. */
        static Holdings of(Ledger ledger, long account) {
            long credits = 0;
            long bytes = 0;
            Map<ClaimKey, Schedule> schedules = Town.list(ledger, Sorts.SCHEDULES, account, ClaimKey.firstOf(0));
            for (Schedule schedule : schedules.values()) {
                schedule.payers()
                        .forEach(payer -> requireCopy(ledger, Sorts.SCHEDULES, payer, schedule.key(), schedule));
                bytes += schedule.owner() == account ? Prices.of(schedule) : 0;
            }
            for (var piece : Town.list(ledger, Sorts.SCHEDULED_ROWS, account, ClaimKey.firstOf(0))
                    .entrySet()) {
                Schedule schedule =
                        Objects.requireNonNull(schedules.get(piece.getKey().withSlot(0)));
                schedule.payers()
                        .forEach(payer ->
                                requireCopy(ledger, Sorts.SCHEDULED_ROWS, payer, piece.getKey(), piece.getValue()));
                bytes += schedule.owner() == account ? Prices.of(schedule, piece.getValue()) : 0;
            }
            for (Escrow escrow : Town.list(ledger, Sorts.ESCROWS, account, ClaimKey.firstOf(0))
                    .values()) {
                escrow.parties().forEach(party -> requireCopy(ledger, Sorts.ESCROWS, party, escrow.key(), escrow));
                credits += escrow.payer() == account ? escrow.amount() : 0;
                bytes += escrow.payer() == account ? Prices.of(escrow) : 0;
            }
            return new Holdings(credits, bytes);
        }

        private static <V> void requireCopy(Ledger ledger, Sort<ClaimKey, V> sort, long owner, ClaimKey key, V value) {
            assertThat(Town.read(ledger, new Query.OfEntry<>(sort, owner, key))).contains(value);
        }
    }
}
