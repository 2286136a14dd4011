package coop.tidewater.protocol.event;

import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * Two different events that one key signed for one slot of one epoch. They may be of an earlier epoch than the roster
 * that the key is looked up in, so a proof that misses its epoch can be ordered in the next: see {@link Committee#answersFor}.
 *
 * @param epoch whose roster holds the accused
 * @param creator the index of the accused in that roster
 */
public record ForkProof(long epoch, int creator, SignedHeader one, SignedHeader other) {
    /** The first byte of an {@link Item} that is a fork proof. An action starts with its version, which is lower. */
    public static final int ITEM_KIND = 0xF0;

    /** For the epoch in which the fork was made. */
    public ForkProof(SignedHeader one, SignedHeader other) {
        this(one.header().epoch().number(), one.header().slot().creator(), one, other);
    }

    /** The same proof for a later epoch, if it counts there, and the key that it holds against still has its seat. */
    public Optional<ForkProof> carriedOver(Roster from, Committee to) {
        Seat accused = from.seat(creator);
        int index = to.roster().creatorOf(accused.id());
        return index >= 0 && to.roster().seat(index).nodeKey().equals(accused.nodeKey())
                ? Optional.of(new ForkProof(to.id().number(), index, one, other))
                        .filter(proof -> proof.isFor(to))
                : Optional.empty();
    }

    /** Whether it is made out for that epoch, and is of one that it answers for. */
    public boolean isFor(Committee committee) {
        return epoch == committee.id().number()
                && committee.answersFor(one.header().epoch());
    }

    /** Whether it accuses a seat of this committee, and the two headers compete for one slot, whoever signed them. */
    public boolean conflictsIn(Committee committee) {
        return isFor(committee)
                && creator < committee.roster().size()
                && one.header().epoch().equals(other.header().epoch())
                && one.header().slot().equals(other.header().slot())
                && !one.header().equals(other.header());
    }

    public boolean holds(Committee committee) {
        return holds(committee, (seat, event) -> event.isSignedBy(seat.nodeKey(), committee.network()));
    }

    public boolean holds(Committee committee, BiPredicate<Seat, SignedHeader> hasSigned) {
        return conflictsIn(committee)
                && hasSigned.test(committee.roster().seat(creator), one)
                && hasSigned.test(committee.roster().seat(creator), other);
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
        return new ForkProof(
                in.varint(), in.varint(Roster.MAX_SEATS), SignedHeader.decode(in), SignedHeader.decode(in));
    }

    public void encode(Encoder out) {
        one.encode(out.octet(ITEM_KIND).varint(epoch).varint(creator));
        other.encode(out);
    }
}
