package coop.tidewater.migrate.v3.protocol.poll;

import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** Of a ballot, by its poll and its voter; or of a roll's page, by the roll and the lowest account that the page could hold. */
public record PollKey(long number, long account) {
    public static PollKey decode(Decoder in) {
        return new PollKey(
                Sort.Format.NUMBER.decode().apply(in),
                Sort.Format.NUMBER.decode().apply(in));
    }

    public void encode(Encoder out) {
        Sort.Format.NUMBER.encode().accept(number, out);
        Sort.Format.NUMBER.encode().accept(account, out);
    }
}
