package coop.tidewater.client.verify;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How far a client has seen the network come, so that no read goes back. A position counts on the branch where it was seen: the next
 * restart takes back all above its own.
 *
 * @param promised a position that the client was told of without its branch, until it has seen as much itself
 */
public record Seen(long promised, List<Mark> marks) {
    public static final Seen NOTHING = new Seen(0, List.of());

    /** Stands for the last branch that began in the first version, which kept a position without one. */
    private static final EpochId IN_VERSION_1 = EpochId.first(Hash.ZERO);

    public static Seen inVersion1(long position) {
        return new Seen(0, List.of(new Mark(IN_VERSION_1, position, 0)));
    }

    /** The newest block that was seen on a {@linkplain Lineage#branch() branch}. */
    record Mark(EpochId branch, long position, long timeMillis) {
        boolean isOf(Lineage lineage) {
            return branch.equals(IN_VERSION_1) || lineage.contains(branch);
        }

        /** What is left of it on that lineage's last branch. One of another history stays as it is. */
        Mark carriedInto(Lineage lineage) {
            if (branch.equals(lineage.branch()) || !isOf(lineage)) {
                return this;
            }
            long kept = lineage.restartsFrom(branch.number()).stream()
                    .filter(restart -> !branch.equals(IN_VERSION_1)
                            || lineage.endOf(restart.epoch())
                                            .orElseThrow()
                                            .next()
                                            .version()
                                    > Version.FIRST)
                    .mapToLong(BlockHeader::position)
                    .reduce(position, Math::min);
            return new Mark(lineage.branch(), kept, timeMillis);
        }

        Mark with(Mark other) {
            return new Mark(branch, Math.max(position, other.position), Math.max(timeMillis, other.timeMillis));
        }
    }

    public long position(Optional<Lineage> known) {
        return known.map(lineage ->
                        marks.stream().filter(mark -> mark.isOf(lineage)).map(mark -> mark.carriedInto(lineage)))
                .orElseGet(marks::stream)
                .mapToLong(Mark::position)
                .reduce(promised, Math::max);
    }

    public long newestMillis() {
        return marks.stream().mapToLong(Mark::timeMillis).max().orElse(0);
    }

    /** With a block of that lineage. The verifier has left any other for a reason, so what was seen there is forgotten. */
    public Seen with(BlockHeader block, Lineage lineage) {
        var newest = new Mark(lineage.branch(), block.position(), block.timeMillis());
        for (Mark mark : marks) {
            newest = mark.isOf(lineage) ? newest.with(mark.carriedInto(lineage)) : newest;
        }
        return new Seen(newest.position >= promised ? 0 : promised, List.of(newest));
    }

    public Seen with(Seen other) {
        return new Seen(
                Math.max(promised, other.promised),
                Stream.concat(marks.stream(), other.marks.stream()).distinct().toList());
    }

    static Seen decode(Decoder in) {
        return new Seen(
                in.varint(),
                in.list(Short.MAX_VALUE, from -> new Mark(EpochId.decode(from), from.varint(), from.varint())));
    }

    void encode(Encoder out) {
        out.varint(promised).list(marks, (mark, to) -> {
            mark.branch.encode(to);
            to.varint(mark.position).varint(mark.timeMillis);
        });
    }
}
