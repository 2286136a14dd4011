package coop.tidewater.migrate.v1.ledger.lines;

import coop.tidewater.protocol.wire.Encoder;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.IntFunction;

/**
 * Says which of its parts has a group.
 *
 * @param parts reads the part that has that place among the entries
 */
public record SheetDirectory(List<Entry> entries, IntFunction<SortedGroups> parts) implements SortedGroups {

    /**
     * How a part begins.
     *
     * @param signed the numbers of that first account, in all of the part. Only a busy account begins many parts, and
     *     a search for one of its numbers then reads few of them
     * @param bytes how much must be read to open the part
     */
    public record Entry(long account, long after, LineGroup.Numbers signed, int bytes) {

        private void encode(Encoder out) {
            signed.encode(out.varint(account).varint(after));
            out.varint(bytes);
        }
    }

    public static byte[] encode(List<Entry> entries) {
        return new Encoder().list(entries, Entry::encode).toBytes();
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
