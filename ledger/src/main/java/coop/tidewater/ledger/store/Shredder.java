package coop.tidewater.ledger.store;

import coop.tidewater.protocol.wire.Decoder;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Gets erased posts' bodies out of the store's files. Deleting a record only hides it until its file is next rewritten, which for old posts is
 * never. So each deletion is noted, and every few hours the files with noted ones are rewritten, each once for all of its erasures.
 */
public final class Shredder {
    private static final long PERIOD_MILLIS = 6 * 3600_000L;

    private final WriteBehind disk;
    private final AtomicBoolean isBusy = new AtomicBoolean();
    private long period = -1;

    public Shredder(WriteBehind disk) {
        this.disk = disk;
    }

    /** Adds these deletions of bodies to the batch, as of that block. */
    public static void delete(Run bodies, long height, Batch batch) {
        var notes = new Run.Builder(Table.UNSHREDDED);
        IntStream.range(0, bodies.size()).forEach(i -> notes.add(bodies.key(i), out -> out.varint(height)));
        batch.add(bodies);
        batch.add(notes.build());
    }

    /** @param oldestSnapshot its height. A snapshot holds on to whatever was deleted after it */
    public void checkpointed(long timeMillis, LongSupplier oldestSnapshot) {
        if (timeMillis / PERIOD_MILLIS != period && isBusy.compareAndSet(false, true)) {
            period = timeMillis / PERIOD_MILLIS;
            disk.then(store -> shred(store, oldestSnapshot.getAsLong()));
        }
    }

    private void shred(Store store, long throughHeight) {
        var due = new Run.Builder(Table.UNSHREDDED);
        store.scan(
                Table.UNSHREDDED,
                notes -> IntStream.range(0, notes.size())
                        .filter(i -> Decoder.whole(notes.value(i), Decoder::varint) <= throughHeight)
                        .forEach(i -> due.add(notes.key(i), new byte[0])));
        Run done = due.build();
        if (done.size() == 0) {
            isBusy.set(false);
            return;
        }
        store.shred(
                Table.POST_BODIES,
                IntStream.range(0, done.size()).mapToLong(done::key).toArray(),
                () -> {
                    store.write(List.of(done));
                    isBusy.set(false);
                });
    }
}
