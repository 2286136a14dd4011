package coop.tidewater.migrate.v3.protocol.records;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/** The payment that goes with some writes. It has no reference, so it can never count for an invoice or a rent as well. */
public record Fee(long recipient, long amount) {
    public Fee {
        require(amount > 0, "a payment moves at least one credit");
    }

    public static Optional<Fee> decodeIfAny(Decoder in) {
        return in.flag() ? Optional.of(new Fee(in.varint(), in.varint())) : Optional.empty();
    }

    public static Encoder encodeIfAny(Optional<Fee> fee, Encoder out) {
        out.flag(fee.isPresent());
        fee.ifPresent(given -> out.varint(given.recipient).varint(given.amount));
        return out;
    }
}
