package coop.tidewater.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.function.BiPredicate;

/** Two different events that one creator signed for one slot of one epoch. */
public record ForkProof(SignedHeader one, SignedHeader other) {
    /** The first byte of an {@link Item} that is a fork proof. An action starts with its version, which is lower. */
    public static final int ITEM_KIND = 0xF0;

    public long epoch() {
        return one.header().epoch();
    }

    public int creator() {
        return one.header().slot().creator();
    }

    /** Whether the two headers compete for one slot under this roster, whoever signed them. */
    public boolean conflictsIn(Roster roster) {
        return epoch() == roster.epoch()
                && other.header().epoch() == roster.epoch()
                && creator() < roster.size()
                && one.header().slot().equals(other.header().slot())
                && !one.header().equals(other.header());
    }

    public boolean holds(Hash network, Roster roster) {
        return holds(roster, (seat, event) -> event.isSignedBy(seat.nodeKey(), network));
    }

    public boolean holds(Roster roster, BiPredicate<Seat, SignedHeader> hasSigned) {
        return conflictsIn(roster)
                && hasSigned.test(roster.seat(creator()), one)
                && hasSigned.test(roster.seat(creator()), other);
    }

    public static boolean isOne(Item item) {
        return item.bytes().length > 0 && (item.bytes()[0] & 0xff) == ITEM_KIND;
    }

    public Item toItem() {
        var out = new Encoder();
        encode(out);
        return new Item(out.toBytes());
    }

    public static ForkProof decode(Decoder in) {
        MalformedException.require(in.octet() == ITEM_KIND, "not a fork proof");
        return new ForkProof(SignedHeader.decode(in), SignedHeader.decode(in));
    }

    public void encode(Encoder out) {
        one.encode(out.octet(ITEM_KIND));
        other.encode(out);
    }
}
