package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An {@link EpochChange} for a client that holds the ending roster: a hundredth of the bytes, at 300 seats. It proves nothing
 * until the change that it gives has been checked.
 *
 * @param vacated the ids of the ending roster's seats that do not stay as they are
 */
public record EpochEdit(CertifiedHeader lastBlock, int version, List<Integer> vacated, List<Seat> seated) {
    public static EpochEdit of(Roster ending, EpochChange change) {
        Roster next = change.next();
        return new EpochEdit(
                change.lastBlock(),
                next.version(),
                ending.seats().stream()
                        .filter(seat -> !has(next, seat))
                        .map(Seat::id)
                        .toList(),
                next.seats().stream().filter(seat -> !has(ending, seat)).toList());
    }

    private static boolean has(Roster roster, Seat seat) {
        int creator = roster.creatorOf(seat.id());
        return creator >= 0 && roster.seat(creator).equals(seat);
    }

    public EpochChange applyTo(Roster ending) {
        Set<Integer> gone = Set.copyOf(vacated);
        List<Seat> seats = Stream.concat(
                        ending.seats().stream().filter(seat -> !gone.contains(seat.id())), seated.stream())
                .sorted(Comparator.comparingInt(Seat::id))
                .toList();
        return new EpochChange(lastBlock, new Roster(ending.epoch() + 1, version, seats));
    }

    public static EpochEdit decode(Decoder in) {
        return new EpochEdit(
                CertifiedHeader.decode(in),
                in.varint(Integer.MAX_VALUE),
                in.list(Roster.MAX_SEATS, ids -> ids.varint(Seat.MAX_ID)),
                in.list(Roster.MAX_SEATS, Seat::decode));
    }

    public void encode(Encoder out) {
        lastBlock.encode(out);
        out.varint(version).list(vacated, (id, ids) -> ids.varint(id)).list(seated, Seat::encode);
    }
}
