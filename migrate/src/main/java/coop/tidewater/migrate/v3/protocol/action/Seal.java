package coop.tidewater.migrate.v3.protocol.action;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * What a post to a closed space tells the ledger of itself.
 *
 * @param turn the space's {@linkplain coop.tidewater.migrate.v3.protocol.state.Secrecy#turn() turn} as its author read it
 */
public record Seal(Purpose purpose, long turn) {
    private static final List<Purpose> PURPOSES = List.of(Purpose.values());

    /** Encoded by its place in this list. All but the first are key notes. */
    public enum Purpose {
        TEXT,
        KEY_EPOCH,
        KEY_GROUP,
        KEY_EXCHANGE
    }

    static Seal decode(Decoder in) {
        return new Seal(PURPOSES.get(in.varint(PURPOSES.size() - 1)), in.varint());
    }

    void encode(Encoder out) {
        out.choice(purpose).varint(turn);
    }
}
