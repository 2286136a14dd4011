package coop.tidewater.migrate.v1.ledger.lines;

import coop.tidewater.migrate.v1.ledger.store.Batch;
import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.migrate.v1.protocol.block.BlockHeader;
import java.util.ArrayList;
import java.util.List;

/** The statements' lines of the blocks since the last checkpoint, which the next one saves as one volume. */
public final class OpenVolume {
    /** A volume's directory has the first of these keys, and its sheets the others. */
    private static final int KEYS_PER_VOLUME = 1 << 20;

    private final List<BlockHeader> blocks = new ArrayList<>();
    private final List<SortedGroups> lines = new ArrayList<>();

    public void add(BlockHeader block, SortedGroups ofBlock) {
        if (block.actionCount() > 0) {
            blocks.add(block);
            lines.add(ofBlock);
        }
    }

    public void closeInto(Batch batch) {
        if (blocks.isEmpty()) {
            return;
        }
        long after = blocks.getFirst().firstPosition() - 1;
        BlockHeader last = blocks.getLast();
        var writer = new SheetWriter();
        GroupMerge.merge(lines, 0, writer);
        SheetWriter.Written written = writer.finish();
        var sheets = new Run.Builder(Table.LINE_SHEETS);
        long key = last.height() * KEYS_PER_VOLUME;
        sheets.add(key, SheetDirectory.encode(written.entries()));
        written.sheets().forEach(sheet -> sheets.add(key + sheets.size(), sheet));
        batch.add(sheets.build());
        batch.add(Run.of(
                Table.LINE_VOLUMES,
                last.position(),
                out -> out.varint(after).varint(last.height()).varint(writer.sizeBytes())));
        blocks.clear();
        lines.clear();
    }
}
