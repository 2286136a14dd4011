package coop.tidewater.migrate.v1.protocol.event;

import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.migrate.v1.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.function.BiPredicate;

/**
 * Two different events that one key signed for one slot of one epoch. They may be of an earlier epoch than the roster
 * that the key is looked up in, so a proof that misses its epoch can be ordered in the next.
 *
 * @param epoch whose roster holds the accused
 * @param creator the index of the accused in that roster
 */
public record ForkProof(long epoch, int creator, SignedHeader one, SignedHeader other) {
    /** The first byte of an {@link Item} that is a fork proof. An action starts with its version, which is lower. */
    public static final int ITEM_KIND = 0xF0;

    /** Whether it accuses a seat of this roster, and the two headers compete for one slot, whoever signed them. */
    public boolean conflictsIn(Roster roster) {
        return epoch == roster.epoch()
                && creator < roster.size()
                && one.header().epoch() == other.header().epoch()
                && one.header().slot().equals(other.header().slot())
                && !one.header().equals(other.header());
    }

    public boolean holds(Roster roster, BiPredicate<Seat, SignedHeader> hasSigned) {
        return conflictsIn(roster)
                && hasSigned.test(roster.seat(creator), one)
                && hasSigned.test(roster.seat(creator), other);
    }

    public static boolean isOne(Item item) {
        return item.bytes().length > 0 && (item.bytes()[0] & 0xff) == ITEM_KIND;
    }

    public static ForkProof decode(Decoder in) {
        MalformedException.require(in.octet() == ITEM_KIND, "not a fork proof");
        return new ForkProof(
                in.varint(), in.varint(Roster.MAX_SEATS), SignedHeader.decode(in), SignedHeader.decode(in));
    }

    public void encode(Encoder out) {
        one.encode(out.octet(ITEM_KIND).varint(epoch).varint(creator));
        other.encode(out);
    }
}
