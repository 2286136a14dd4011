package coop.tidewater.protocol.access;

import coop.tidewater.protocol.state.HasDeadlines;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * What a tenant's pending motion will do to a mandate. That takes no action, so the landlord's tree must know of it beforehand.
 *
 * @param ends otherwise the mandate is held
 */
public record RentStop(long dueMillis, boolean ends) implements HasDeadlines<RentStop> {
    /** Of one of that access's mandates. */
    public static Optional<RentStop> of(Mandate.Monthly mandate, Access stored) {
        return stored.pending().flatMap(pending -> {
            Access later = stored.at(pending.dueMillis());
            return later.mandates().contains(mandate)
                    ? Optional.empty()
                    : Optional.of(
                            new RentStop(pending.dueMillis(), !later.mandates().contains(mandate.onHold())));
        });
    }

    @Override
    public RentStop putOff(long millis) {
        return new RentStop(dueMillis + millis, ends);
    }

    public static RentStop decode(Decoder in) {
        return new RentStop(in.varint(), in.flag());
    }

    public void encode(Encoder out) {
        out.varint(dueMillis).flag(ends);
    }
}
