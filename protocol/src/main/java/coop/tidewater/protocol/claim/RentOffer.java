package coop.tidewater.protocol.claim;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * A landlord's terms, which owe nothing until the tenant accepts them. Days count from 1970.
 *
 * @param lastDay {@link Claim#LAST_DAY} if it has no end
 */
public record RentOffer(String name, long amount, long firstDay, long lastDay) {
    public RentOffer {
        ClaimReference.requirePayable(name);
        require(amount > 0, "a rent's amount is above zero");
        require(
                firstDay >= 0 && firstDay <= lastDay && lastDay <= Claim.LAST_DAY,
                "a rent lasts from 1970 to 9999, and does not end before it begins");
    }

    public static RentOffer decode(Decoder in) {
        return new RentOffer(Mandate.decodeName(in), in.varint(), in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        out.text(name).varint(amount).varint(firstDay).varint(lastDay);
    }
}
