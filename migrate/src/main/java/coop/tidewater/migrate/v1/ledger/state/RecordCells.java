package coop.tidewater.migrate.v1.ledger.state;

import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.migrate.v1.ledger.tree.Cells;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/** An array of encoded records. Most fit in a cell, and are overwritten in place; the few long ones lie beside. */
public final class RecordCells {
    private static final int CELL_BYTES = 96;
    /** An account ends with the chain over its lines. */
    private static final int ACCOUNT_CELL_BYTES = 136;
    /** A cell starts with its record's length, or with this. */
    private static final byte ELSEWHERE = -1;

    private final int cellBytes;
    private final Cells cells;
    private final Map<Integer, byte[]> longRecords = new HashMap<>();
    private int size;

    public RecordCells(Table table) {
        this.cellBytes = table == Table.ACCOUNTS ? ACCOUNT_CELL_BYTES : CELL_BYTES;
        this.cells = new Cells(cellBytes);
    }

    public int size() {
        return size;
    }

    public byte[] get(long number) {
        int cell = (int) Objects.checkIndex(number, size);
        byte[] chunk = cells.chunk(cell);
        int start = cells.offset(cell) + 1;
        byte length = chunk[start - 1];
        return length == ELSEWHERE
                ? Objects.requireNonNull(longRecords.get(cell))
                : Arrays.copyOfRange(chunk, start, start + Byte.toUnsignedInt(length));
    }

    /** Only for speed. Numbers that have no record are passed over. */
    void prefetch(int count, IntToLongFunction numbers) {
        var held = new long[size == 0 ? 0 : count];
        Arrays.setAll(held, i -> Math.min(numbers.applyAsLong(i), size - 1));
        cells.prefetch(held);
    }

    public void set(Run records) {
        prefetch(records.size(), records::key);
        for (int i = 0; i < records.size(); i++) {
            set(records.key(i), records.values(), records.start(i), records.length(i));
        }
    }

    private void set(long number, byte[] source, int start, int length) {
        int cell = (int) Objects.checkIndex(number, size + 1L);
        if (cell == size) {
            cells.reserve(++size);
        }
        byte[] chunk = cells.chunk(cell);
        int offset = cells.offset(cell);
        if (length >= cellBytes) {
            chunk[offset] = ELSEWHERE;
            longRecords.put(cell, Arrays.copyOfRange(source, start, start + length));
            return;
        }
        if (chunk[offset] == ELSEWHERE) {
            longRecords.remove(cell);
        }
        chunk[offset] = (byte) length;
        System.arraycopy(source, start, chunk, offset + 1, length);
    }
}
