package coop.tidewater.ledger.state;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.ReadBack;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The records of one array that the open block has touched. Most are touched by one action, so they go back into their cells at the end
 * of its wave, while the processor's cache still has those. One that wave after wave comes back to stays decoded until the block ends.
 */
final class OpenRecords<T extends StateRecord> {
    private static final int USUAL_RECORD_BYTES = 160;
    private static final int MAX_EARLY_WRITES = 2;

    /** A conversion passes over all records, which would not fit in the heap. */
    private static final int MAX_DECODED = 1 << 17;

    // A mark has this flag, and above it how often the record has been written.
    private static final int AHEAD_OF_CELL = 1;
    private static final int ONE_WRITE = 2;

    private final Function<Decoder, T> decode;
    private final RecordCells cells;
    private final ChangeStamps stamps;
    private final OldRecords old;
    private final Encoder encoded;
    private final List<Long> changedCards = new ArrayList<>();

    // These go by a record's place in the undo log.
    private long[] numbers;
    private @Nullable Object[] decoded;
    private byte[] marks;

    /** The start of its newest encoding, above its length; 0 if it has none. */
    private long[] extents;

    private int size;
    private int[] setInWave = new int[1];
    private int setInWaveCount;
    private long decodedCount;

    // The rules come back to one record several times in a row.
    private long lastNumber = -1;
    private int lastPlace;

    /** @param scratch is its own until the block is sealed */
    OpenRecords(Function<Decoder, T> decode, RecordCells cells, ChangeStamps stamps, int expected, Encoder scratch) {
        this.decode = decode;
        this.cells = cells;
        this.stamps = stamps;
        this.old = new OldRecords(expected, USUAL_RECORD_BYTES);
        this.encoded = scratch.clear();
        this.numbers = new long[expected + 1];
        this.decoded = new Object[expected + 1];
        this.marks = new byte[expected + 1];
        this.extents = new long[expected + 1];
    }

    OldRecords undoLog() {
        return old;
    }

    List<Long> changedCards() {
        return changedCards;
    }

    int size() {
        return size;
    }

    @SuppressWarnings("unchecked") // Only records are put there.
    T get(long number) {
        int place = placeOf(number);
        Object record = decoded[place];
        return record == null ? read(place) : (T) record;
    }

    <R> R getAs(long number, Function<Decoder, R> other) {
        int place = placeOf(number);
        Decoder in = (marks[place] & AHEAD_OF_CELL) == 0
                ? newestBytesOf(place)
                : new Decoder(get(number).bytes());
        R record = other.apply(in);
        in.finish();
        return record;
    }

    private T read(int place) {
        if (++decodedCount % MAX_DECODED == 0) {
            writeAllBack();
            Arrays.fill(decoded, null);
        }
        T record = decode.apply(newestBytesOf(place));
        decoded[place] = record;
        return record;
    }

    private Decoder newestBytesOf(int place) {
        long extent = extents[place];
        return extent == 0
                ? old.at(place)
                : new Decoder(encoded.buffer(), (int) (extent >>> Integer.SIZE), (int) extent);
    }

    void set(long number, T record) {
        int place = placeOf(number);
        decoded[place] = record;
        if ((marks[place] & AHEAD_OF_CELL) == 0) {
            markAhead(place);
        }
    }

    private void markAhead(int place) {
        if (marks[place] < MAX_EARLY_WRITES * ONE_WRITE) {
            if (setInWaveCount == setInWave.length) {
                setInWave = Arrays.copyOf(setInWave, 2 * setInWaveCount);
            }
            setInWave[setInWaveCount++] = place;
        }
        marks[place] |= AHEAD_OF_CELL;
    }

    private int placeOf(long number) {
        if (number != lastNumber) {
            int place = old.placeOf(number);
            lastPlace = place == NumberIndex.ABSENT ? add(number) : place;
            lastNumber = number;
        }
        return lastPlace;
    }

    private int add(long number) {
        if (size == numbers.length) {
            numbers = Arrays.copyOf(numbers, 2 * size);
            decoded = Arrays.copyOf(decoded, 2 * size);
            marks = Arrays.copyOf(marks, 2 * size);
            extents = Arrays.copyOf(extents, 2 * size);
        }
        numbers[size++] = number;
        return old.add(number, cells);
    }

    /** Pulls the cells of the first so many of these into the processor's cache. It overwrites the array. */
    void prefetch(long[] wanted, int count) {
        int needed = 0;
        for (int i = 0; i < count; i++) {
            if (wanted[i] < cells.size()) {
                wanted[needed++] = wanted[i];
            }
        }
        cells.prefetch(wanted, needed);
        stamps.prefetch(wanted, needed);
        old.prefetch(wanted, needed);
    }

    void endWave() {
        for (int i = 0; i < setInWaveCount; i++) {
            writeBack(setInWave[i]);
        }
        setInWaveCount = 0;
    }

    private void writeAllBack() {
        var waiting = new long[size];
        int count = 0;
        for (int place = 0; place < size; place++) {
            waiting[count] = numbers[place];
            count += marks[place] & AHEAD_OF_CELL;
        }
        prefetch(waiting, count);
        for (int place = 0; place < size; place++) {
            if ((marks[place] & AHEAD_OF_CELL) != 0) {
                writeBack(place);
            }
        }
        setInWaveCount = 0;
    }

    private void writeBack(int place) {
        long number = numbers[place];
        int start = encoded.size();
        var record = (StateRecord) Objects.requireNonNull(decoded[place]);
        record.encode(encoded);
        ReadBack.check(record, encoded, start, decode);
        int length = encoded.size() - start;
        int sameBytes = 0;
        if (number < cells.size()) {
            sameBytes = stamps.note(number, newestBytesOf(place), new Decoder(encoded.buffer(), start, length));
            if (cells.disturbsKey(number, length, sameBytes)) {
                old.keepKey(number, cells);
            }
        } else {
            stamps.grow(number + 1);
        }
        if (record instanceof Account && sameBytes < AccountCard.shownBytesIn(encoded.buffer(), start)) {
            changedCards.add(number);
        }
        cells.set(number, encoded.buffer(), start, length);
        extents[place] = (long) start << Integer.SIZE | length;
        decoded[place] = null;
        marks[place] = (byte) Math.min(MAX_EARLY_WRITES * ONE_WRITE, marks[place] - AHEAD_OF_CELL + ONE_WRITE);
    }

    /** Those below that number that were set. All are then in their cells. */
    Run changes(Table table, long endNumber) {
        writeAllBack();
        var order = new long[size];
        int count = 0;
        int bytes = 0;
        for (int place = 0; place < size; place++) {
            if (extents[place] != 0 && numbers[place] < endNumber) {
                order[count++] = numbers[place] << Integer.SIZE | place;
                bytes += (int) extents[place];
            }
        }
        Arrays.sort(order, 0, count);
        Run.Builder changes = Run.Builder.ofExactly(table, count, bytes);
        for (int i = 0; i < count; i++) {
            long extent = extents[(int) order[i]];
            changes.add(order[i] >>> Integer.SIZE, encoded.buffer(), (int) (extent >>> Integer.SIZE), (int) extent);
        }
        return changes.build();
    }
}
