package coop.tidewater.ledger.state;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.lang.invoke.VarHandle;
import java.util.Optional;

/** One block's undo log: the records that it has touched, as they were before it. Readers may search it while it is being filled. */
final class OldRecords {
    private final NumberIndex starts;

    /** Each behind its length. */
    private final Encoder records;

    @SuppressWarnings("VolatileArrayField") // The index publishes its contents.
    private volatile byte[] shown;

    OldRecords(int expected, int usualBytes) {
        this.starts = new NumberIndex(expected);
        this.records = new Encoder(expected * usualBytes);
        this.shown = records.buffer();
    }

    /** Copies a record out of its cell, and gives where the copy starts. */
    int copy(long number, RecordCells cells) {
        int start = records.size();
        cells.appendTo(records.varint(cells.length(number)), number);
        return start;
    }

    /** For the writer. */
    Decoder at(int start) {
        var in = new Decoder(records.buffer(), start, records.size() - start);
        int length = (int) in.varint();
        return new Decoder(records.buffer(), in.position(), length);
    }

    /** Whoever sees that record's cell overwritten after this also finds the copy. */
    void show(long number, int start) {
        if (shown.length != records.buffer().length) {
            shown = records.buffer();
        }
        starts.add(number, start);
        VarHandle.storeStoreFence();
    }

    Optional<byte[]> find(long number) {
        int start = starts.placeOf(number);
        if (start == NumberIndex.ABSENT) {
            return Optional.empty();
        }
        byte[] all = shown;
        return Optional.of(new Decoder(all, start, all.length - start).bytes(Integer.MAX_VALUE));
    }
}
