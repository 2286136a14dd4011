package coop.tidewater.ledger.store;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The disk, as a ledger sees it. One thread writes; any may read. Failures are {@link StoreException}s. */
public interface Store extends AutoCloseable {
    Optional<byte[]> get(Table table, long key);

    /** Those of a few neighbouring keys that it has. */
    default Run getAll(Table table, long firstKey, long endKey) {
        var found = new Run.Builder(table);
        LongStream.range(firstKey, endKey).forEach(key -> get(table, key).ifPresent(value -> found.add(key, value)));
        return found.build();
    }

    /** The lowest key from that one on that has a record. */
    OptionalLong firstKeyFrom(Table table, long key);

    /** One more than the highest key, or 0, of a table whose keys are the numbers of an array. */
    default long endOf(Table table) {
        long low = 0;
        long high = Integer.MAX_VALUE;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (firstKeyFrom(table, middle).isPresent()) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Visits a whole table in order of key, a piece at a time. */
    void scan(Table table, Consumer<Run> visitor);

    /**
     * Writes all of the runs or none. Power loss may undo the writes since the last sync, but only from the newest back. What they put into a
     * {@linkplain Table#BULK bulk table} may remain.
     */
    void write(List<Run> runs);

    void sync();

    /** Deletes all of a table's records, in order with the writes. */
    default void clear(Table table) {
        var deletions = new ArrayList<Run>();
        scan(table, records -> deletions.add(records.deletions()));
        write(deletions);
    }

    /** The state's tables as they are now, which later writes do not change. It costs no copy of them. */
    View view();

    /** Frees the space of the records below this key, as far as that is cheap. Any of them may remain. */
    void forgetBelow(Table table, long key);

    /** Where files may go that need not outlive the process; empty if it has no disk. */
    default Optional<Path> scratchFolder() {
        return Optional.empty();
    }

    /** For how long it has held writes back since it was opened, to keep up with its own work. */
    default Duration writeStalls() {
        return Duration.ZERO;
    }

    /** About how much room the records from this key on take. */
    long bytesFrom(Table table, long key);

    /**
     * Rewrites whatever files still hold the values of these deleted records, and then calls back, perhaps on another thread, which may write.
     *
     * @param keys ascending
     */
    void shred(Table table, long[] keys, Runnable whenDone);

    @Override
    void close();

    interface View extends AutoCloseable {
        default Optional<byte[]> get(Table table, long key) {
            return Run.find(List.of(range(table, key, key + 1)), key);
        }

        /** The records from the first key up to, but not including, the end. */
        default Run range(Table table, long firstKey, long endKey) {
            return range(table, firstKey, endKey, Integer.MAX_VALUE);
        }

        /** The same, but it stops after the record with which the values have reached that many bytes. */
        Run range(Table table, long firstKey, long endKey, int enoughBytes);

        @Override
        void close();
    }
}
