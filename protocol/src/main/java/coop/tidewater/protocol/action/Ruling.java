package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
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

    /** Gives a position to a block in which only the ledger itself has changed the state. Such a block ends no epoch, which tells it from a restart. */
    public static Ruling ofUpkeep(long height) {
        return new Ruling(height, List.of(), List.of());
    }

    public boolean namesNobody() {
        return convicted.isEmpty() && suspended.isEmpty();
    }

    public static Ruling decode(Decoder in) {
        require(in.octet() == KIND, "that is no ruling");
        return new Ruling(in.varint(), decodeSeats(in), decodeSeats(in));
    }

    private static List<Integer> decodeSeats(Decoder in) {
        return in.list(Roster.MAX_SEATS, seats -> seats.varint(Seat.MAX_ID));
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
