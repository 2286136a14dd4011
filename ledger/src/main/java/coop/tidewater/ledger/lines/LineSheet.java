package coop.tidewater.ledger.lines;

import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** As many groups as one read of a disk brings. */
public record LineSheet(byte[] bytes) implements SortedGroups {
    static final int FULL_BYTES = 8 << 10;

    public LineSheet {
        MalformedException.require(bytes.length <= 4 * FULL_BYTES, "a sheet of lines is too long");
    }

    @Override
    public Optional<LineGroup> reaching(long account, long position) {
        return of(account).stream().filter(group -> group.after() < position).reduce((_, later) -> later);
    }

    @Override
    public Optional<LineGroup> firstOf(long account) {
        return of(account).stream().findFirst();
    }

    @Override
    public OptionalLong positionOf(long account, long number) {
        var lines = new ArrayList<StatementLine>();
        of(account).stream()
                .filter(group -> group.signed().contains(number))
                .forEach(group -> group.page().walk(lines::add));
        return lines.stream()
                .filter(line -> line.number() == number)
                .mapToLong(StatementLine::position)
                .findFirst();
    }

    private List<LineGroup> of(long account) {
        var found = new ArrayList<LineGroup>();
        for (Iterator<LineGroup> groups = groups(); groups.hasNext(); ) {
            LineGroup group = groups.next();
            if (group.account() > account) {
                break;
            }
            if (group.account() == account) {
                found.add(group);
            }
        }
        return found;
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
