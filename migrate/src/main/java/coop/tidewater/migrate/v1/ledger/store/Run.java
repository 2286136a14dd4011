package coop.tidewater.migrate.v1.ledger.store;

import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Some of a table's records, in order of key; an empty value stands for a deletion. It never changes, and it is three
 * arrays however many records it holds, so keeping it for a while costs the garbage collector next to nothing.
 */
public final class Run {
    private final Table table;
    private final long[] keys;
    private final int[] ends;
    private final byte[] values;

    private Run(Table table, long[] keys, int[] ends, byte[] values) {
        this.table = table;
        this.keys = keys;
        this.ends = ends;
        this.values = values;
    }

    public static Run of(Table table, long key, byte[] value) {
        return new Run(table, new long[] {key}, new int[] {value.length}, value);
    }

    public static Run of(Table table, long key, Consumer<Encoder> encode) {
        return new Builder(table).add(key, encode).build();
    }

    public static Run of(Table table, SortedMap<Long, byte[]> records) {
        var run = new Builder(table);
        records.forEach(run::add);
        return run.build();
    }

    /** Runs of one table, each with higher keys than the one before, as one. */
    public static Run joining(List<Run> parts) {
        var whole = new Builder(
                parts.getFirst().table, parts.stream().mapToInt(Run::size).sum(), 0);
        for (Run part : parts) {
            for (int i = 0; i < part.size(); i++) {
                whole.keys[whole.size] = part.keys[i];
                whole.ends[whole.size++] = whole.values.size() + part.ends[i];
            }
            whole.values.raw(part.values);
        }
        return whole.build();
    }

    public Table table() {
        return table;
    }

    public int size() {
        return keys.length;
    }

    public long sizeBytes() {
        return values.length + (long) size() * (Long.BYTES + Integer.BYTES);
    }

    public long key(int index) {
        return keys[index];
    }

    public byte[] value(int index) {
        return Arrays.copyOfRange(values, start(index), ends[index]);
    }

    /** All the values, end to end. Not a copy: never change it. */
    public byte[] values() {
        return values;
    }

    public int start(int index) {
        return index == 0 ? 0 : ends[index - 1];
    }

    public int length(int index) {
        return ends[index] - start(index);
    }

    /** Without the records below that key. */
    public Run from(long firstKey) {
        if (size() == 0 || keys[0] >= firstKey) {
            return this;
        }
        var rest = new Builder(table);
        IntStream.range(0, size()).filter(i -> keys[i] >= firstKey).forEach(i -> rest.add(keys[i], value(i)));
        return rest.build();
    }

    /** A run that deletes these records. */
    public Run deletions() {
        return new Run(table, keys, new int[keys.length], new byte[0]);
    }

    /** The value in the newest of these runs that has the key. */
    public static Optional<byte[]> find(Iterable<Run> newestFirst, long key) {
        for (Run run : newestFirst) {
            int index = Arrays.binarySearch(run.keys, key);
            if (index >= 0) {
                return Optional.of(run.value(index));
            }
        }
        return Optional.empty();
    }

    /** Takes records in ascending order of key. */
    public static final class Builder {
        private final Table table;
        private final Encoder values;
        private long[] keys;
        private int[] ends;
        private int size;

        public Builder(Table table) {
            this(table, 1, 0);
        }

        public Builder(Table table, int expectedRecords, int expectedRecordBytes) {
            this.table = table;
            this.values = new Encoder(expectedRecords * expectedRecordBytes);
            this.keys = new long[Math.max(1, expectedRecords)];
            this.ends = new int[keys.length];
        }

        public Builder add(long key, byte[] value) {
            return add(key, out -> out.raw(value));
        }

        public Builder add(long key, Consumer<Encoder> encode) {
            if (size > 0 && key <= keys[size - 1]) {
                throw new IllegalArgumentException("the keys of a run must ascend");
            }
            if (size == keys.length) {
                keys = Arrays.copyOf(keys, 2 * size);
                ends = Arrays.copyOf(ends, 2 * size);
            }
            encode.accept(values);
            keys[size] = key;
            ends[size++] = values.size();
            return this;
        }

        public int size() {
            return size;
        }

        public Run build() {
            return new Run(table, Arrays.copyOf(keys, size), Arrays.copyOf(ends, size), values.toBytes());
        }
    }
}
