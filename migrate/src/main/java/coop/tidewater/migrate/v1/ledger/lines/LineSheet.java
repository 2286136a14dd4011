package coop.tidewater.migrate.v1.ledger.lines;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Iterator;

/** As many groups as one read of a disk brings. */
public record LineSheet(byte[] bytes) implements SortedGroups {
    static final int FULL_BYTES = 8 << 10;

    public LineSheet {
        MalformedException.require(bytes.length <= 4 * FULL_BYTES, "a sheet of lines is too long");
    }

    @Override
    public Iterator<LineGroup> groups() {
        var in = new Decoder(bytes);
        return new Iterator<>() {
            private long account;

            @Override
            public boolean hasNext() {
                return in.remaining() > 0;
            }

            @Override
            public LineGroup next() {
                LineGroup group = LineGroup.decode(in, account);
                account = group.account();
                return group;
            }
        };
    }
}
