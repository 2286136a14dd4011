package coop.tidewater.migrate.v1.ledger.tree;

import java.util.Arrays;

/**
 * A growing array of cells of equal width. Millions of them are a few hundred objects without pointers, which the
 * garbage collector need not look into; a few of them take a few bytes.
 */
public final class Cells {
    private static final int CHUNK_BITS = 11;
    private static final int CELLS_PER_CHUNK = 1 << CHUNK_BITS;

    private static final byte[] FORGOTTEN = {};

    private final int widthBytes;
    private int forgottenChunks;
    private byte[][] chunks = {new byte[0]};

    @SuppressWarnings("UnusedVariable") // Written so that the compiler cannot drop the reads.
    private int prefetched;

    public Cells(int widthBytes) {
        this.widthBytes = widthBytes;
    }

    /** Makes room for this many cells in all. */
    public void reserve(long count) {
        int firstBytes = (int) Math.min(count, CELLS_PER_CHUNK) * widthBytes;
        if (forgottenChunks == 0 && chunks[0].length < firstBytes) {
            chunks[0] = Arrays.copyOf(
                    chunks[0], Math.clamp(2L * chunks[0].length, firstBytes, CELLS_PER_CHUNK * widthBytes));
        }
        int held = chunks.length;
        int needed = Math.toIntExact(Math.ceilDiv(count, CELLS_PER_CHUNK));
        if (held < needed) {
            chunks = Arrays.copyOf(chunks, needed);
            for (int chunk = held; chunk < needed; chunk++) {
                chunks[chunk] = chunk < forgottenChunks ? FORGOTTEN : new byte[CELLS_PER_CHUNK * widthBytes];
            }
        }
    }

    /** The cells below this one will not be used again, and need no room. */
    void forgetBelow(long cell) {
        int before = forgottenChunks;
        forgottenChunks = Math.max(before, Math.toIntExact(cell >>> CHUNK_BITS));
        Arrays.fill(chunks, Math.min(before, chunks.length), Math.min(forgottenChunks, chunks.length), FORGOTTEN);
    }

    /**
     * Pulls these cells into the processor's cache. In a loop that does nothing else, many misses are
     * under way at once; met one by one between hashes, they cost more than the hashes do.
     */
    public void prefetch(long[] cells) {
        int sum = 0;
        for (long cell : cells) {
            sum += chunk(cell)[offset(cell)] + chunk(cell)[offset(cell) + widthBytes - 1];
        }
        prefetched = sum;
    }

    /** The array that holds this cell. */
    public byte[] chunk(long cell) {
        return chunks[(int) (cell >>> CHUNK_BITS)];
    }

    public int offset(long cell) {
        return (int) (cell & (CELLS_PER_CHUNK - 1)) * widthBytes;
    }
}
