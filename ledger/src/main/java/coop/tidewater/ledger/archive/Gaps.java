package coop.tidewater.ledger.archive;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The numbers of the segments, blocks or pages that an archive lacks, as stretches in ascending order. */
public record Gaps(List<Stretch> stretches) {
    public static final Gaps NONE = new Gaps(List.of());

    /** The object that lists the segments of which it has nothing, so that a search can step over them. It is its own word. */
    public static final String NAME = "gaps";

    private static final int MAX_STRETCHES = 1 << 18;

    public record Stretch(long from, long until) {
        @Override
        public String toString() {
            return until - from == 1 ? Long.toString(from) : from + " to " + (until - 1);
        }
    }

    public static Gaps read(ArchiveReader archive) {
        return new Gaps(Checksum.read(archive, NAME)
                .map(bytes -> Decoder.whole(
                        bytes, in -> in.list(MAX_STRETCHES, one -> new Stretch(one.varint(), one.varint()))))
                .orElse(List.of()));
    }

    public byte[] bytes() {
        return Checksum.added(new Encoder()
                .list(stretches, (stretch, out) -> out.varint(stretch.from).varint(stretch.until))
                .toBytes());
    }

    public boolean isEmpty() {
        return stretches.isEmpty();
    }

    /** That number, or else the first after the stretch that it is in. */
    public long firstHeldFrom(long number) {
        return stretches.stream()
                .filter(stretch -> stretch.from <= number && number < stretch.until)
                .mapToLong(Stretch::until)
                .findFirst()
                .orElse(number);
    }

    public Gaps with(long from, long until) {
        var joined = new Stretch(from, until);
        var all = new ArrayList<Stretch>();
        for (Stretch stretch : stretches) {
            if (stretch.until < from || until < stretch.from) {
                all.add(stretch);
            } else {
                joined = new Stretch(Math.min(joined.from, stretch.from), Math.max(joined.until, stretch.until));
            }
        }
        all.add(joined);
        all.sort(Comparator.comparingLong(Stretch::from));
        return new Gaps(all);
    }

    public Gaps without(long number) {
        return new Gaps(stretches.stream()
                .flatMap(stretch -> Stream.of(
                        new Stretch(stretch.from, Math.min(stretch.until, number)),
                        new Stretch(Math.max(stretch.from, number + 1), stretch.until)))
                .filter(stretch -> stretch.from < stretch.until)
                .toList());
    }

    @Override
    public String toString() {
        return stretches.stream().map(Stretch::toString).collect(Collectors.joining(", "));
    }
}
