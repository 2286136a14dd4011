package coop.tidewater.ledger;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Encoder;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/** The rents and paid requests that a town has when version 1 ends, in the middle of a month. */
final class Version1Past {
    private record Rent(Mandate.Monthly mandate, boolean isCollected, boolean hasEnded) {}

    final long moveMillis;

    private final Random random;
    private final long month;
    private final Map<Long, List<Rent>> rents = new HashMap<>();

    Version1Past(Random random) {
        this.random = random;
        this.month = random.nextInt(3, 12);
        this.moveMillis = Months.named(month)
                .atDay(random.nextInt(2, 28))
                .atStartOfDay()
                .toInstant(ZoneOffset.UTC)
                .toEpochMilli();
        DebtDeeds.PEOPLE.forEach(payer -> rents.put(payer, List.of(rentOf(payer, "Rent"), rentOf(payer, "dues"))));
    }

    private Rent rentOf(long payer, String name) {
        boolean isCollected = random.nextBoolean();
        long nextMonth = isCollected ? month + 1 : month + random.nextInt(-3, 2);
        var mandate = new Mandate.Monthly(Town.keyOf(payer).publicKey(), name, otherThan(payer), amount(), nextMonth);
        return new Rent(mandate, isCollected, random.nextInt(8) == 0);
    }

    Account recordOf(long number, Account member) {
        List<Rent> own = rents.getOrDefault(number, List.of());
        Access access = Access.of(member.key());
        for (Rent rent : own) {
            access = access.withMandate(
                    rent.mandate.name(), Optional.<Mandate>of(rent.mandate).filter(_ -> !rent.hasEnded));
        }
        List<Long> marks = own.stream()
                .filter(Rent::isCollected)
                .map(rent -> markOf(rent.mandate))
                .toList();
        return member.withAccess(access).withCollected(marks.isEmpty() ? Collected.NONE : new Collected(month, marks));
    }

    static long markOf(Mandate.Monthly rent) {
        return Hash.of(new Encoder().text(rent.name()).varint(rent.recipient())).first() >>> 40;
    }

    /** No month from before the move is owed. */
    void tell(DebtModel model) {
        rents.forEach((payer, own) -> own.forEach(rent -> {
            Mandate.Monthly mandate = rent.mandate;
            ModelTab tab = model.tab(payer, mandate.recipient(), mandate.name());
            if (!rent.hasEnded) {
                tab.rent = new ModelTab.Rent(mandate.key(), mandate.amount(), Math.max(month, mandate.nextMonth()));
            }
            if (rent.isCollected) {
                var paid = new ModelTab.Debt(mandate.amount());
                paid.paid = mandate.amount();
                paid.touch(moveMillis);
                tab.months.put(month, paid);
                model.collectInVersion1(tab, month);
            }
        }));
        model.lastSecondOfVersion1 = moveMillis / 1000 + 3_600;
        for (long payer : DebtDeeds.PEOPLE) {
            model.payInVersion1(payer, new Operation.Transfer(otherThan(payer), amount(), "no.7"));
        }
    }

    private long otherThan(long payer) {
        return random.longs(1, DebtDeeds.TREASURY + 1)
                .filter(other -> other != payer)
                .findFirst()
                .orElseThrow();
    }

    private long amount() {
        return 10L * random.nextInt(1, 3);
    }
}
