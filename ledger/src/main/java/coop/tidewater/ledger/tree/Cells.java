package coop.tidewater.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;

/**
 * A growing array of cells of equal width, in chunks. A few cells take a few bytes of heap. One thread may make room while others read,
 * and a new cell's contents are arbitrary.
 */
public final class Cells {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int HEAP_CHUNK_BITS = 11;

    /** So cells of whole cache lines fill whole huge pages. */
    private static final int OFF_HEAP_CHUNK_BITS = 15;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

    private final int widthBytes;
    private final int chunkBits;
    private final Optional<OffHeap> forFullChunks;
    private int forgottenChunks;
    private long capacity;

    @SuppressWarnings("VolatileArrayField") // It is replaced whole.
    private volatile ByteBuffer[] chunks = {};

    public Cells(int widthBytes, Optional<OffHeap> forFullChunks) {
        this.widthBytes = widthBytes;
        this.chunkBits = forFullChunks.isPresent() ? OFF_HEAP_CHUNK_BITS : HEAP_CHUNK_BITS;
        this.forFullChunks = forFullChunks;
    }

    /** Makes room for this many cells in all. */
    public void reserve(long count) {
        if (count <= capacity) {
            return;
        }
        int needed = Math.toIntExact(Math.ceilDiv(count, 1 << chunkBits));
        int cellsEach = (int) Math.min(1 << chunkBits, Math.max(count, 2 * capacity));
        var grown = new ByteBuffer[needed];
        for (int chunk = 0; chunk < needed; chunk++) {
            ByteBuffer old = chunk < chunks.length ? chunks[chunk] : EMPTY;
            boolean stays = chunk < forgottenChunks || old.capacity() == cellsEach * widthBytes;
            grown[chunk] = stays ? old : allocate(cellsEach).put(0, old, 0, old.capacity());
        }
        chunks = grown;
        capacity = (long) needed * cellsEach;
    }

    private ByteBuffer allocate(int cells) {
        int bytes = cells * widthBytes;
        return cells == 1 << chunkBits && forFullChunks.isPresent()
                ? forFullChunks.get().allocate(bytes).asByteBuffer()
                : ByteBuffer.allocate(bytes);
    }

    /** The cells below this one will not be used again, and need no room. */
    void forgetBelow(long cell) {
        int before = forgottenChunks;
        forgottenChunks = Math.max(before, Math.toIntExact(cell >>> chunkBits));
        Arrays.fill(chunks, Math.min(before, chunks.length), Math.min(forgottenChunks, chunks.length), EMPTY);
    }

    public void read(long cell, int offset, byte[] into, int start, int length) {
        chunkOf(cell).get(placeOf(cell) + offset, into, start, length);
    }

    /** By plain loads, which unlike a bulk copy let the processor run ahead. */
    void readHash(long cell, int offset, byte[] into, int start) {
        ByteBuffer chunk = chunkOf(cell);
        int place = placeOf(cell) + offset;
        for (int word = 0; word < Hash.BYTES; word += Long.BYTES) {
            WORD.set(into, start + word, chunk.getLong(place + word));
        }
    }

    public void write(long cell, int offset, byte[] from, int start, int length) {
        chunkOf(cell).put(placeOf(cell) + offset, from, start, length);
    }

    /** Pulls the first so many of these into the processor's cache. In a loop that does nothing else, many misses are under way at once. */
    public void prefetch(long[] cells, int count) {
        prefetch(cells, count, widthBytes > CACHE_LINE_BYTES);
    }

    /** Likewise, only the first line of each. */
    public void prefetchBeginnings(long[] cells) {
        prefetch(cells, cells.length, false);
    }

    private void prefetch(long[] cells, int count, boolean withFurtherLines) {
        ByteBuffer[] all = chunks;
        int sum = 0;
        for (int i = 0; i < count; i++) {
            ByteBuffer chunk = all[(int) (cells[i] >>> chunkBits)];
            int place = placeOf(cells[i]);
            sum += chunk.get(place);
            if (withFurtherLines) {
                sum += chunk.get(place + CACHE_LINE_BYTES) + chunk.get(place + widthBytes - 1);
            }
        }
        if (sum == Integer.MIN_VALUE) {
            Thread.onSpinWait(); // So that the compiler cannot drop the reads.
        }
    }

    public int getInt(long cell, int offset) {
        return chunkOf(cell).getInt(placeOf(cell) + offset);
    }

    public void setInt(long cell, int offset, int value) {
        chunkOf(cell).putInt(placeOf(cell) + offset, value);
    }

    private ByteBuffer chunkOf(long cell) {
        return chunks[(int) (cell >>> chunkBits)];
    }

    private int placeOf(long cell) {
        return (int) (cell & ((1L << chunkBits) - 1)) * widthBytes;
    }
}
