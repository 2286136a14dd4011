package coop.tidewater.ledger.state;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.Cells;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * An array of encoded records, each overwritten in place in a cell of its own. A cell begins with its record's length. Of a record
 * that is too long for it, it holds the <em>middle</em>, where an account has what a payment changes. The front and the back lie in a
 * chain of <em>tails</em>, which may be on the disk, and so are written only when they change.
 */
public final class RecordCells {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int ACCOUNT_CELL_BYTES = 3 * CACHE_LINE_BYTES;
    private static final int CELL_BYTES = 2 * CACHE_LINE_BYTES;
    private static final int TAIL_BYTES = 2 * CACHE_LINE_BYTES;
    private static final int TAIL_LINK = TAIL_BYTES - Integer.BYTES;
    private static final int NONE = -1;

    // Where a long record's cell has the lengths of its front and its middle, its first tail, and the middle itself.
    private static final int FRONT_LENGTH = 4;
    private static final int MIDDLE_LENGTH = 8;
    private static final int FIRST_TAIL = 12;
    private static final int MIDDLE = 16;

    /** A middle can grow by this much before the tails must change. */
    private static final int SLACK_BYTES = 16;

    private final boolean holdsAccounts;

    private final int cellBytes;

    private final Cells cells;
    private final Cells tails;
    private int size;
    private int tailCount;
    private int firstFreeTail = NONE;

    public RecordCells(Table table, OffHeap memory) {
        this.holdsAccounts = table == Table.ACCOUNTS;
        this.cellBytes = holdsAccounts ? ACCOUNT_CELL_BYTES : CELL_BYTES;
        this.cells = new Cells(cellBytes, Optional.of(memory));
        this.tails = new Cells(TAIL_BYTES, Optional.of(memory.secondary()));
    }

    public int size() {
        return size;
    }

    int length(long number) {
        return cells.getInt(Objects.checkIndex(number, size), 0);
    }

    public byte[] get(long number) {
        var record = new byte[length(number)];
        read(number, record, 0, record.length);
        return record;
    }

    /** An account's first key, with which its record begins. */
    byte[] keyOf(long number) {
        var key = new byte[PublicKey.BYTES];
        if (fits(length(number))) {
            cells.read(number, Integer.BYTES, key, 0, key.length);
        } else {
            int inTails = Math.min(key.length, cells.getInt(number, FRONT_LENGTH));
            readTails(number, key, 0, inTails);
            cells.read(number, MIDDLE, key, inTails, key.length - inTails);
        }
        return key;
    }

    /** Whether a record of that length, with so many first bytes as before, may change or move what {@link #keyOf} reads. */
    boolean disturbsKey(long number, int length, int sameBytes) {
        return holdsAccounts && (sameBytes < PublicKey.BYTES || !fits(length) || !fits(length(number)));
    }

    void prefetchKeys(long[] numbers) {
        cells.prefetchBeginnings(numbers);
    }

    void appendTo(Encoder out, long number) {
        int length = length(number);
        int start = out.skip(length);
        read(number, out.buffer(), start, length);
    }

    private void read(long number, byte[] into, int start, int length) {
        if (fits(length)) {
            cells.read(number, Integer.BYTES, into, start, length);
            return;
        }
        int front = cells.getInt(number, FRONT_LENGTH);
        int middle = cells.getInt(number, MIDDLE_LENGTH);
        readTails(number, into, start, length - middle);
        System.arraycopy(into, start + front, into, start + front + middle, length - middle - front);
        cells.read(number, MIDDLE, into, start + front, middle);
    }

    private void readTails(long number, byte[] into, int start, int length) {
        int tail = cells.getInt(number, FIRST_TAIL);
        for (int done = 0; done < length; done += TAIL_LINK) {
            tails.read(tail, 0, into, start + done, Math.min(TAIL_LINK, length - done));
            tail = tails.getInt(tail, TAIL_LINK);
        }
    }

    void prefetch(long[] numbers, int count) {
        cells.prefetch(numbers, count);
    }

    /** Those beyond the end must continue it. */
    void set(Run records) {
        int replaced = records.countBelow(size);
        for (int i = 0; i < replaced; i++) {
            set(records.key(i), records.values(), records.start(i), records.length(i));
        }
        if (replaced < records.size()) {
            append(records, replaced);
        }
    }

    /** The tails are shared out first, so that each portion writes only to places of its own. */
    private void append(Run records, int first) {
        int count = records.size() - first;
        Objects.checkIndex(records.key(records.size() - 1), (long) size + count);
        var portions = new Portions(count);
        var fronts = new int[count];
        var firstTails = new int[portions.size() + 1];
        portions.forEach((portion, from, to) -> {
            int needed = 0;
            for (int i = from; i < to; i++) {
                int length = records.length(first + i);
                if (!fits(length)) {
                    fronts[i] = frontOf(records.values(), records.start(first + i), length);
                    needed += Math.ceilDiv(length - middleOf(length, fronts[i]), TAIL_LINK);
                }
            }
            firstTails[portion + 1] = needed;
        });
        firstTails[0] = tailCount;
        for (int portion = 0; portion < portions.size(); portion++) {
            firstTails[portion + 1] += firstTails[portion];
        }
        size += count;
        tailCount = firstTails[portions.size()];
        cells.reserve(size);
        tails.reserve(tailCount);
        portions.forEach((portion, from, to) -> {
            int[] taken = {firstTails[portion]};
            IntSupplier nextTail = () -> taken[0]++;
            for (int i = first + from; i < first + to; i++) {
                write(
                        records.key(i),
                        records.values(),
                        records.start(i),
                        records.length(i),
                        fronts[i - first],
                        nextTail);
            }
        });
    }

    /** Replaces a record, or appends the next one. */
    public void set(long number, byte[] record) {
        set(number, record, 0, record.length);
    }

    void set(long number, byte[] from, int start, int length) {
        if (Objects.checkIndex(number, size + 1L) == size) {
            cells.reserve(++size);
        } else if (!fits(length(number))) {
            if (!fits(length) && keepsTails(number, from, start, length)) {
                return;
            }
            freeTailsOf(number);
        }
        write(number, from, start, length, fits(length) ? 0 : frontOf(from, start, length), this::takeTail);
    }

    private int frontOf(byte[] from, int start, int length) {
        return holdsAccounts ? AccountCard.steadyBytesIn(from, start, length) : 0;
    }

    private int middleOf(int length, int front) {
        return Math.min(cellBytes - MIDDLE - SLACK_BYTES, length - front);
    }

    private void write(long number, byte[] from, int start, int length, int front, IntSupplier nextTail) {
        cells.setInt(number, 0, length);
        if (fits(length)) {
            cells.write(number, Integer.BYTES, from, start, length);
            return;
        }
        int middle = middleOf(length, front);
        byte[] ends = Arrays.copyOfRange(from, start, start + length - middle);
        System.arraycopy(from, start + front + middle, ends, front, ends.length - front);
        cells.setInt(number, FRONT_LENGTH, front);
        cells.setInt(number, MIDDLE_LENGTH, middle);
        cells.setInt(number, FIRST_TAIL, writeTails(ends, nextTail));
        cells.write(number, MIDDLE, from, start + front, middle);
    }

    void truncate(long count) {
        for (; size > count; size--) {
            if (!fits(length(size - 1))) {
                freeTailsOf(size - 1);
            }
        }
    }

    private boolean fits(int length) {
        return length <= cellBytes - Integer.BYTES;
    }

    /** Replaces a long record's middle, if that is all that changes. */
    private boolean keepsTails(long number, byte[] from, int start, int length) {
        int front = cells.getInt(number, FRONT_LENGTH);
        var ends = new byte[bytesInTails(number)];
        int middle = length - ends.length;
        if (middle < 0 || middle > cellBytes - MIDDLE) {
            return false;
        }
        readTails(number, ends, 0, ends.length);
        if (!Arrays.equals(ends, 0, front, from, start, start + front)
                || !Arrays.equals(ends, front, ends.length, from, start + front + middle, start + length)) {
            return false;
        }
        cells.setInt(number, 0, length);
        cells.setInt(number, MIDDLE_LENGTH, middle);
        cells.write(number, MIDDLE, from, start + front, middle);
        return true;
    }

    private int bytesInTails(long number) {
        return length(number) - cells.getInt(number, MIDDLE_LENGTH);
    }

    /** Gives the first. */
    private int writeTails(byte[] ends, IntSupplier nextTail) {
        int next = NONE;
        for (int done = (ends.length - 1) / TAIL_LINK * TAIL_LINK; done >= 0; done -= TAIL_LINK) {
            int tail = nextTail.getAsInt();
            tails.write(tail, 0, ends, done, Math.min(TAIL_LINK, ends.length - done));
            tails.setInt(tail, TAIL_LINK, next);
            next = tail;
        }
        return next;
    }

    private void freeTailsOf(long number) {
        int tail = cells.getInt(number, FIRST_TAIL);
        for (int left = bytesInTails(number); left > 0; left -= TAIL_LINK) {
            int next = tails.getInt(tail, TAIL_LINK);
            tails.setInt(tail, TAIL_LINK, firstFreeTail);
            firstFreeTail = tail;
            tail = next;
        }
    }

    private int takeTail() {
        if (firstFreeTail == NONE) {
            tails.reserve(tailCount + 1L);
            return tailCount++;
        }
        int tail = firstFreeTail;
        firstFreeTail = tails.getInt(tail, TAIL_LINK);
        return tail;
    }
}
