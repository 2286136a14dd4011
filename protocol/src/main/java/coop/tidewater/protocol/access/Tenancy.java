package coop.tidewater.protocol.access;

import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.function.Predicate;

/**
 * What the recipient's own tree says of a monthly payment, as of the last action that changed it.
 *
 * @param hasBegun false if the month before the next was not paid, since it was not yet due
 */
public record Tenancy(String name, long amount, long nextMonth, boolean held, boolean hasBegun) {
    public boolean isDueIn(long month) {
        return nextMonth <= month;
    }

    public Tenancy onHold() {
        return new Tenancy(name, amount, nextMonth, true, hasBegun);
    }

    public static List<Tenancy> decodeAll(Decoder from) {
        return from.list(
                Access.MAX_MANDATES,
                in -> new Tenancy(Mandate.decodeName(in), in.varint(), in.varint(), in.flag(), in.flag()));
    }

    public static void encodeAll(List<Tenancy> rents, Encoder into) {
        into.list(
                rents,
                (rent, out) -> out.text(rent.name)
                        .varint(rent.amount)
                        .varint(rent.nextMonth)
                        .flag(rent.held)
                        .flag(rent.hasBegun));
    }

    /** Those that this account pays to that one. */
    public static List<Tenancy> of(Account payer, long recipient) {
        return of(payer, recipient, _ -> false);
    }

    /** @param hasSettledTheMonthBefore by the payer's tree. Its record knows only of months that were settled before version 4 */
    public static List<Tenancy> of(Account payer, long recipient, Predicate<Mandate.Monthly> hasSettledTheMonthBefore) {
        return payer.extended().stream()
                .flatMap(Access::monthlies)
                .filter(rent -> rent.recipient() == recipient)
                .map(rent -> of(rent, payer, rent.nextMonth() > 0 && hasSettledTheMonthBefore.test(rent)))
                .toList();
    }

    public static Tenancy of(Mandate.Monthly rent, Account payer, boolean hasSettledTheMonthBefore) {
        boolean hasBegun = hasSettledTheMonthBefore
                || (rent.nextMonth() > 0
                        && hasBegun(rent, payer.collected(), payer.extended().orElseThrow()));
        return new Tenancy(rent.name(), rent.amount(), rent.nextMonth(), rent.held(), hasBegun);
    }

    private static boolean hasBegun(Mandate.Monthly rent, Collected collected, Access payer) {
        long last = rent.nextMonth() - 1;

        Collected.Known known = collected.of(rent.name(), rent.recipient(), last, payer);
        return known == Collected.Known.SETTLED || (known == Collected.Known.UNKNOWN && last < collected.month());
    }
}
