package coop.tidewater.client;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Finds a payment that looks like this month's rent, but that the ledger would not count as that. The rent would then be paid twice. */
public final class RentByHand {
    private RentByHand() {}

    /** The ledger counts a transfer without a reference for no month. At a month's end it may count one for a month that is not the payer's. */
    public static Optional<Mandate.Monthly> mistakenFor(
            Operation.Transfer transfer, Access payer, long timeMillis, ZoneId zone) {
        long meant = Months.at(timeMillis, zone);
        return payer.monthlies()
                .filter(rent -> transfer.reference().isEmpty()
                        ? rent.isFor(rent.name(), transfer.recipient(), transfer.amount()) && rent.isDueIn(meant + 1)
                        : rent.isFor(transfer.reference(), transfer.recipient(), transfer.amount())
                                && rent.firstDueAt(timeMillis).orElse(meant) != meant)
                .findFirst();
    }

    /** The first row on a monthly payment's terms. The ledger counts a row for no month. */
    static OptionalInt rowIn(PaymentRun run, Access payer) {
        List<Mandate.Monthly> rents = payer.monthlies().toList();
        return IntStream.range(0, rents.isEmpty() ? 0 : run.rows().size())
                .filter(place -> {
                    Operation.Transfer row = run.rows().get(place);
                    String shown = row.reference().isEmpty() ? run.id().name() : row.reference();
                    return rents.stream().anyMatch(rent -> rent.isFor(shown, row.recipient(), row.amount()));
                })
                .findFirst();
    }
}
