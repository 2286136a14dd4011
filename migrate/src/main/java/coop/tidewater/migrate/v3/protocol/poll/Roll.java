package coop.tidewater.migrate.v3.protocol.poll;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * A list of voters, which any number of polls may use. The accounts are in {@link RollPage}s.
 *
 * @param keeper who draws it up, and answers for its memory
 * @param uses how many polls and bylaws name it
 */
public record Roll(long keeper, Stage stage, long size, long uses) {
    /** Encoded by its place in this list. A roll never goes back. */
    public enum Stage {
        DRAWING,
        FIXED,
        CLEARING
    }

    public Roll usedBy(int more) {
        return new Roll(keeper, stage, size, uses + more);
    }

    public static Roll decode(Decoder in) {
        return new Roll(in.varint(), in.choice(Stage.values()), in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        out.varint(keeper).choice(stage).varint(size).varint(uses);
    }
}
