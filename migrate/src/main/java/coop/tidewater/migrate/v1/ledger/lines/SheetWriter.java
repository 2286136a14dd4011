package coop.tidewater.migrate.v1.ledger.lines;

import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Packs groups, which come in order, into sheets. */
public final class SheetWriter implements Consumer<LineGroup> {
    /** Sheets in memory. */
    public record Written(List<SheetDirectory.Entry> entries, List<byte[]> sheets) {
        public SortedGroups open() {
            return new SheetDirectory(entries, sheet -> new LineSheet(sheets.get(sheet)));
        }
    }

    private final List<SheetDirectory.Entry> entries = new ArrayList<>();
    private final List<byte[]> sheets = new ArrayList<>();
    private final Encoder sheet = new Encoder();
    private @Nullable LineGroup first;
    private LineGroup.Numbers signedByFirst = LineGroup.Numbers.NONE;
    private long account;
    private long closedBytes;

    @Override
    public void accept(LineGroup group) {
        if (first == null) {
            first = group;
        }
        if (group.account() == first.account()) {
            signedByFirst = signedByFirst.and(group.signed());
        }
        group.encode(sheet, account);
        account = group.account();
        if (sheet.size() >= LineSheet.FULL_BYTES) {
            closeSheet();
        }
    }

    public long sizeBytes() {
        return closedBytes + sheet.size();
    }

    public Written finish() {
        closeSheet();
        return new Written(entries, sheets);
    }

    private void closeSheet() {
        if (first != null) {
            entries.add(new SheetDirectory.Entry(first.account(), first.after(), signedByFirst, sheet.size()));
            sheets.add(sheet.toBytes());
            closedBytes += sheet.size();
            sheet.clear();
            first = null;
            signedByFirst = LineGroup.Numbers.NONE;
            account = 0;
        }
    }
}
