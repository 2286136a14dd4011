package coop.tidewater.migrate.v3.protocol.action;

import coop.tidewater.migrate.v3.protocol.access.Mandate;
import coop.tidewater.protocol.wire.Encoder;
import java.util.OptionalInt;

/**
 * Carries out an account's {@linkplain Mandate.Departure wish to leave} its co-op. A steward of the new one admits it; or, with no new one,
 * its own key closes it.
 */
public record Depart(long account, OptionalInt coop) implements Operation.OfMembership {
    static final Kind KIND = new Kind(
            101,
            in -> new Depart(in.varint(), Mandate.Departure.decodeCoop(in)),
            Kind.Funding.BUSINESS,
            Kind.Retry.SETS,
            Kind.Creates.NOTHING);

    @Override
    public Kind kind() {
        return KIND;
    }

    @Override
    public Subject subject(long signer) {
        return new Subject.AnAccount(account);
    }

    @Override
    public void encodeFields(Encoder out) {
        out.varint(account).varint(coop.orElse(-1) + 1L);
    }
}
