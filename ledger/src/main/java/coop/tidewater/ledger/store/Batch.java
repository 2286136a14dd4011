package coop.tidewater.ledger.store;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs that are to reach the store together. Where they overlap, the one added later counts. */
public final class Batch {
    private final Map<Table, List<Run>> runs = new EnumMap<>(Table.class);
    private final List<Supplier<Run>> later = new ArrayList<>();
    private long sizeBytes;

    public void add(Run run) {
        if (run.size() > 0) {
            runs.computeIfAbsent(run.table(), table -> new ArrayList<>()).add(run);
            sizeBytes += run.sizeBytes();
        }
    }

    /** A run that is made on the disk's thread, and cannot be read until it is written. It must be its table's only one. */
    public void addLater(long bytes, Supplier<Run> run) {
        later.add(run);
        sizeBytes += bytes;
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    Optional<byte[]> find(Table table, long key) {
        return Run.find(runs.getOrDefault(table, List.of()).reversed(), key);
    }

    /** One run for each table: a record that changed in many blocks is written once, and all are written in order. */
    List<Run> merged() {
        return Stream.concat(
                        runs.values().stream().map(Batch::merge), later.stream().map(Supplier::get))
                .toList();
    }

    private static Run merge(List<Run> oldestFirst) {
        if (oldestFirst.size() == 1) {
            return oldestFirst.getFirst();
        }
        // Only keys and places are sorted, so each value is copied once.
        Places places = Places.of(oldestFirst);
        int bytes = 0;
        for (int i = 0; i < places.count; i++) {
            bytes += oldestFirst.get(places.runAt(i)).length(places.indexAt(i));
        }
        var merged = Run.Builder.ofExactly(oldestFirst.getFirst().table(), places.count, bytes);
        for (int i = 0; i < places.count; i++) {
            Run run = oldestFirst.get(places.runAt(i));
            merged.add(places.keys[i], run.values(), run.start(places.indexAt(i)), run.length(places.indexAt(i)));
        }
        return merged.build();
    }

    /** Stretches of ascending keys, each key with the newest run that has it in the high half of its place, and its index there in the low. */
    private static final class Places {
        final long[] keys;
        final long[] places;
        int count;

        Places(int room) {
            this.keys = new long[room];
            this.places = new long[room];
        }

        /** Neighbouring stretches are merged, to and fro between two arrays, until one is left. */
        static Places of(List<Run> oldestFirst) {
            int room = oldestFirst.stream().mapToInt(Run::size).sum();
            var from = new Places(room);
            var to = new Places(room);
            var ends = new int[oldestFirst.size()];
            for (int run = 0; run < ends.length; run++) {
                from.append(oldestFirst.get(run), run);
                ends[run] = from.count;
            }
            for (int stretches = ends.length; stretches > 1; stretches = Math.ceilDiv(stretches, 2)) {
                to.count = 0;
                for (int older = 0, start = 0; older < stretches; older += 2) {
                    int end = ends[Math.min(older + 1, stretches - 1)];
                    to.appendMerged(from, start, ends[older], end);
                    ends[older / 2] = to.count;
                    start = end;
                }
                Places spare = from;
                from = to;
                to = spare;
            }
            return from;
        }

        private void append(Run run, int number) {
            for (int i = 0; i < run.size(); i++, count++) {
                keys[count] = run.key(i);
                places[count] = (long) number << Integer.SIZE | i;
            }
        }

        private void appendMerged(Places from, int start, int middle, int end) {
            int old = start;
            int young = middle;
            int size = count;
            // Which comes next could not be predicted, so nothing here branches on it.
            for (; old < middle && young < end; size++) {
                int order = Long.compare(from.keys[old], from.keys[young]);
                int isOld = order >>> (Integer.SIZE - 1);
                int taken = young + ((old - young) & -isOld);
                keys[size] = from.keys[taken];
                places[size] = from.places[taken];
                old += (order - 1) >>> (Integer.SIZE - 1);
                young += 1 - isOld;
            }
            int rest = old < middle ? old : young;
            int length = middle - old + end - young;
            System.arraycopy(from.keys, rest, keys, size, length);
            System.arraycopy(from.places, rest, places, size, length);
            count = size + length;
        }

        int runAt(int i) {
            return (int) (places[i] >>> Integer.SIZE);
        }

        int indexAt(int i) {
            return (int) places[i];
        }
    }
}
