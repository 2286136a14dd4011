package coop.tidewater.ledger.lines;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Says which of its parts has a group.
 *
 * @param parts reads the part that has that place among the entries
 */
public record SheetDirectory(List<Entry> entries, IntFunction<SortedGroups> parts) implements SortedGroups {
    /** Enough for a volume of two terabytes, and little enough to be read from an archive that lies. */
    private static final int MAX_ENTRIES = 1 << 18;

    /**
     * How a part begins.
     *
     * @param signed the numbers of that first account, in all of the part. Only a busy account begins many parts, and
     *     a search for one of its numbers then reads few of them
     * @param bytes how much must be read to open the part
     */
    public record Entry(long account, long after, LineGroup.Numbers signed, int bytes) {
        /** For a part that is itself a directory, of these entries. */
        public static Entry above(List<Entry> entries, int bytes) {
            Entry first = entries.getFirst();
            LineGroup.Numbers signed = entries.stream()
                    .filter(entry -> entry.account == first.account)
                    .map(Entry::signed)
                    .reduce(LineGroup.Numbers.NONE, LineGroup.Numbers::and);
            return new Entry(first.account, first.after, signed, bytes);
        }

        private static Entry decode(Decoder in) {
            return new Entry(in.varint(), in.varint(), LineGroup.Numbers.decode(in), in.varint(Integer.MAX_VALUE));
        }

        private void encode(Encoder out) {
            signed.encode(out.varint(account).varint(after));
            out.varint(bytes);
        }
    }

    public static List<Entry> decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> in.list(MAX_ENTRIES, Entry::decode));
    }

    public static byte[] encode(List<Entry> entries) {
        return new Encoder().list(entries, Entry::encode).toBytes();
    }

    @Override
    public Optional<LineGroup> reaching(long account, long position) {
        int part = countBelow(account, position) - 1;
        return part < 0 ? Optional.empty() : parts.apply(part).reaching(account, position);
    }

    @Override
    public Optional<LineGroup> firstOf(long account) {
        return partsWith(account, _ -> true)
                .mapToObj(part -> parts.apply(part).firstOf(account))
                .flatMap(Optional::stream)
                .findFirst();
    }

    @Override
    public OptionalLong positionOf(long account, long number) {
        return partsWith(account, entry -> entry.signed.contains(number))
                .mapToObj(part -> parts.apply(part).positionOf(account, number))
                .flatMapToLong(OptionalLong::stream)
                .findFirst();
    }

    /** The part in whose middle the account may begin, and those that it begins and that pass the test. */
    private IntStream partsWith(long account, Predicate<Entry> test) {
        int first = countBelow(account, 0);
        return IntStream.range(Math.max(0, first - 1), countBelow(account + 1, 0))
                .filter(part -> part < first || test.test(entries.get(part)));
    }

    private int countBelow(long account, long after) {
        int low = 0;
        for (int high = entries.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            Entry entry = entries.get(middle);
            if (entry.account < account || (entry.account == account && entry.after < after)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public Iterator<LineGroup> groups() {
        return new Iterator<>() {
            private Iterator<LineGroup> open = Collections.emptyIterator();
            private int opened;

            @Override
            public boolean hasNext() {
                while (!open.hasNext() && opened < entries.size()) {
                    open = parts.apply(opened++).groups();
                }
                return open.hasNext();
            }

            @Override
            public LineGroup next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return open.next();
            }
        };
    }
}
