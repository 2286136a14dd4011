package coop.tidewater.ledger.state;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The records of one array that the open block has touched. Most are touched by one action, so they go back into their cells at the end
 * of its wave, while the processor's cache still has those. One that is touched in a second wave stays decoded until the block ends.
 */
final class OpenRecords<T extends StateRecord> {
    private static final int USUAL_RECORD_BYTES = 144;

    /** A conversion passes over all records, which would not fit in the heap. */
    private static final int MAX_DECODED = 1 << 17;

    private static final int NOWHERE = -1;

    private static final class Touched<T> {
        final long number;
        Optional<T> record = Optional.empty();
        boolean isAheadOfCell;

        /** In the undo log. */
        int oldStart = NOWHERE;

        int start;

        /** Of its newest encoding; 0 if it has none. */
        int length;

        Touched(long number) {
            this.number = number;
        }
    }

    private final Function<Decoder, T> decode;
    private final RecordCells cells;
    private final ChangeStamps stamps;
    private final OldRecords old;
    private final Encoder encoded;
    private final List<Touched<T>> all;
    private final NumberIndex places;

    private int firstOfWave;
    private long decodedCount;

    // The rules go to and fro between a payer and a recipient.
    private Touched<T> last = new Touched<>(NOWHERE);
    private Touched<T> lastButOne = last;

    OpenRecords(Function<Decoder, T> decode, RecordCells cells, ChangeStamps stamps, int expected) {
        this.decode = decode;
        this.cells = cells;
        this.stamps = stamps;
        this.old = new OldRecords(expected, USUAL_RECORD_BYTES);
        this.encoded = new Encoder(expected * USUAL_RECORD_BYTES);
        this.all = new ArrayList<>(expected);
        this.places = new NumberIndex(expected);
    }

    OldRecords undoLog() {
        return old;
    }

    Optional<T> get(long number) {
        Touched<T> touched = touch(number);
        return touched.record.isPresent() ? touched.record : read(touched);
    }

    private Optional<T> read(Touched<T> touched) {
        if (++decodedCount % MAX_DECODED == 0) {
            firstOfWave = 0;
            endWave();
            all.forEach(each -> each.record = Optional.empty());
        }
        touched.record = Optional.of(decode.apply(newestBytesOf(touched)));
        return touched.record;
    }

    private Decoder newestBytesOf(Touched<T> touched) {
        if (touched.length > 0) {
            return new Decoder(encoded.buffer(), touched.start, touched.length);
        }
        if (touched.oldStart == NOWHERE) {
            touched.oldStart = old.copy(touched.number, cells);
        }
        return old.at(touched.oldStart);
    }

    void set(long number, T record) {
        Touched<T> touched = touch(number);
        touched.record = Optional.of(record);
        touched.isAheadOfCell = true;
    }

    private Touched<T> touch(long number) {
        return last.number == number ? last : lastButOne.number == number ? lastButOne : find(number);
    }

    private Touched<T> find(long number) {
        int place = places.placeOf(number);
        if (place == NumberIndex.ABSENT) {
            place = all.size();
            places.add(number, place);
            all.add(new Touched<>(number));
        }
        lastButOne = last;
        last = all.get(place);
        return last;
    }

    /** Pulls the first so many of these into the processor's cache, if they have cells. It reorders them. */
void prefetch(long[] numbers, int count) {
int known = 0;
for (int i = 0; i < count; i++) {
if (numbers[i] < cells.size()) {
numbers[known++] = numbers[i];
}
}
cells.prefetch(numbers, known);
stamps.prefetch(numbers, known);
}

/** A record that has only been read stays decoded, since it was mostly read for an action that is yet to come. */
    void endWave() {
        for (; firstOfWave < all.size(); firstOfWave++) {
            writeBack(all.get(firstOfWave));
        }
    }

    private void writeBack(Touched<T> touched) {
        if (!touched.isAheadOfCell) {
            return;
        }
        int start = encoded.size();
        touched.record.orElseThrow().encode(encoded);
        int length = encoded.size() - start;
        if (touched.number < cells.size()) {
            stamps.note(touched.number, newestBytesOf(touched), new Decoder(encoded.buffer(), start, length));
            if (touched.length == 0) {
                old.show(touched.number, touched.oldStart);
            }
        } else {
            stamps.grow(touched.number + 1);
        }
        cells.set(touched.number, encoded.buffer(), start, length);
        touched.start = start;
        touched.length = length;
        touched.record = Optional.empty();
        touched.isAheadOfCell = false;
    }

    /** Those below that number that were set. All are then in their cells. */
    Run changes(Table table, long endNumber) {
        long[] waiting = all.stream().filter(touched -> touched.isAheadOfCell).mapToLong(touched -> touched.number).toArray();
prefetch(waiting, waiting.length);
var order = new long[all.size()];
        var extents = new long[all.size()];
        int count = 0;
        int bytes = 0;
        for (Touched<T> touched : all) {
            writeBack(touched);
            if (touched.length > 0 && touched.number < endNumber) {
                order[count] = touched.number << Integer.SIZE | count;
                extents[count++] = (long) touched.start << Integer.SIZE | touched.length;
                bytes += touched.length;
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
