package coop.tidewater.migrate.v3.protocol.action;

import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * What a block did about nodes that lied. Nobody signs it: every node derives it, and it takes the block's last position.
 *
 * @param convicted the ids of the seats whose keys the block's evidence convicts
 * @param suspended the ids of the seats that leave the roster with this block
 */
public record Ruling(long height, List<Integer> convicted, List<Integer> suspended) implements Transaction {
    static final int KIND = 2;

    /** Ends an epoch that could not go on. No order yields it: only operators' signatures make it a block. */
    public static Ruling restart(long height) {
        return new Ruling(height, List.of(), List.of());
    }

    @Override
    public byte[] bytes() {
        return new Encoder()
                .octet(KIND)
                .varint(height)
                .list(convicted, (seat, out) -> out.varint(seat))
                .list(suspended, (seat, out) -> out.varint(seat))
                .toBytes();
    }
}
