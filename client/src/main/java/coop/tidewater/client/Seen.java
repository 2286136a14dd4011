package coop.tidewater.client;

import coop.tidewater.protocol.block.BlockHeader;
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
record Seen(long promised, List<Mark> marks) {
    static final Seen NOTHING = new Seen(0, List.of());

    /** The newest block that was seen on a {@linkplain Lineage#branch() branch}. */
    record Mark(EpochId branch, long position, long timeMillis) {
        /** What is left of it on that lineage's last branch. One of another history stays as it is. */
        Mark carriedInto(Lineage lineage) {
            if (branch.equals(lineage.branch()) || !lineage.contains(branch)) {
                return this;
            }
            long kept = lineage.restartsFrom(branch.number()).stream()
                    .mapToLong(BlockHeader::position)
                    .reduce(position, Math::min);
            return new Mark(lineage.branch(), kept, timeMillis);
        }

        Mark with(Mark other) {
            return new Mark(branch, Math.max(position, other.position), Math.max(timeMillis, other.timeMillis));
        }
    }

    long position(Optional<Lineage> known) {
        return known.stream()
                .flatMap(lineage -> marks.stream()
                        .filter(mark -> lineage.contains(mark.branch))
                        .map(mark -> mark.carriedInto(lineage)))
                .mapToLong(Mark::position)
                .reduce(promised, Math::max);
    }

    long newestMillis() {
        return marks.stream().mapToLong(Mark::timeMillis).max().orElse(0);
    }

    /** With a block of that lineage. The verifier has left any other for a reason, so what was seen there is forgotten. */
    Seen with(BlockHeader block, Lineage lineage) {
        var newest = new Mark(lineage.branch(), block.position(), block.timeMillis());
        for (Mark mark : marks) {
            newest = lineage.contains(mark.branch) ? newest.with(mark.carriedInto(lineage)) : newest;
        }
        return new Seen(newest.position >= promised ? 0 : promised, List.of(newest));
    }

    Seen with(Seen other) {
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
