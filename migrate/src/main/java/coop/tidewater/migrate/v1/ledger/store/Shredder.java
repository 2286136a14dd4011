package coop.tidewater.migrate.v1.ledger.store;

import java.util.stream.IntStream;

/**
 * Gets erased posts' bodies out of the store's files. Deleting a record only hides it until its file is next rewritten, which for old posts is
 * never. So each deletion is noted, and every few hours the files with noted ones are rewritten, each once for all of its erasures.
 */
public final class Shredder {

    /** Adds these deletions of bodies to the batch, as of that block. */
    public static void delete(Run bodies, long height, Batch batch) {
        var notes = new Run.Builder(Table.UNSHREDDED);
        IntStream.range(0, bodies.size()).forEach(i -> notes.add(bodies.key(i), out -> out.varint(height)));
        batch.add(bodies);
        batch.add(notes.build());
    }
}
