package coop.tidewater.ledger.tree;

import java.util.Arrays;

/**
 * A growing array of cells of equal width. Millions of them are a few hundred objects without pointers, which the
 * garbage collector need not look into; a few of them take a few bytes.
 */
public final class Cells {
    private static final int CHUNK_BITS = 12;
    private static final int CELLS_PER_CHUNK = 1 << CHUNK_BITS;

    private final int widthBytes;
    private byte[][] chunks = {new byte[0]};

    public Cells(int widthBytes) {
        this.widthBytes = widthBytes;
    }

    /** Makes room for this many cells in all. */
    public void reserve(int count) {
        int firstBytes = Math.min(count, CELLS_PER_CHUNK) * widthBytes;
        if (chunks[0].length < firstBytes) {
            chunks[0] = Arrays.copyOf(
                    chunks[0], Math.clamp(2L * chunks[0].length, firstBytes, CELLS_PER_CHUNK * widthBytes));
        }
        int held = chunks.length;
        int needed = Math.ceilDiv(count, CELLS_PER_CHUNK);
        if (held < needed) {
            chunks = Arrays.copyOf(chunks, needed);
            for (int chunk = held; chunk < needed; chunk++) {
                chunks[chunk] = new byte[CELLS_PER_CHUNK * widthBytes];
            }
        }
    }

    /** The array that holds this cell. An even cell and the next are always side by side in it. */
    public byte[] chunk(int cell) {
        return chunks[cell >>> CHUNK_BITS];
    }

    public int offset(int cell) {
        return (cell & (CELLS_PER_CHUNK - 1)) * widthBytes;
    }
}
