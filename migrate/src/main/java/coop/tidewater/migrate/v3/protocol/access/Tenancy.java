package coop.tidewater.migrate.v3.protocol.access;

import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * What the recipient's own tree says of a monthly payment, as of the last action that changed it.
 *
 * @param hasBegun false if the month before the next was not paid, since it was not yet due
 */
public record Tenancy(String name, long amount, long nextMonth, boolean held, boolean hasBegun) {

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

    /** As that version of the protocol writes them. */
    public static List<Tenancy> of(Account payer, long recipient, int version) {
        return payer.extended().stream()
                .flatMap(access -> access.monthlies()
                        .filter(rent -> rent.recipient() == recipient)
                        .map(rent -> new Tenancy(
                                rent.name(),
                                rent.amount(),
                                rent.nextMonth(),
                                rent.held(),
                                rent.nextMonth() > 0 && hasBegun(rent, payer.collected(), access, version))))
                .toList();
    }

    private static boolean hasBegun(Mandate.Monthly rent, Collected collected, Access payer, int version) {
        long last = rent.nextMonth() - 1;
        if (version < Version.THIRD) {
            return collected.mayHaveInVersion2(rent, last, payer);
        }
        Collected.Known known = collected.of(rent.name(), rent.recipient(), last, payer);
        return known == Collected.Known.SETTLED || (known == Collected.Known.UNKNOWN && last < collected.month());
    }
}
