package coop.tidewater.protocol.action;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;

/**
 * What takes a position in the order: a member's action, or something that the ledger does by itself. Nothing else
 * changes the state, so a position has exactly one. The first byte of the encoding tells the kinds apart.
 */
public sealed interface Transaction permits Action, Ruling {
    /** Not a copy: never change it. */
    byte[] bytes();

    /** What a receipt names. */
    default Hash id() {
        return Hash.of(bytes());
    }

    static Transaction of(byte[] bytes) {
        return switch (new Decoder(bytes).octet()) {
            case Ruling.KIND -> Decoder.whole(bytes, Ruling::decode);
            default -> Action.of(bytes);
        };
    }
}
