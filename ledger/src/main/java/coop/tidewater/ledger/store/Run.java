package coop.tidewater.ledger.store;

import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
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
        var run = Builder.ofExactly(
                table,
                records.size(),
                records.values().stream().mapToInt(value -> value.length).sum());
        records.forEach(run::add);
        return run.build();
    }

    public static Run deleting(Table table, long[] ascending) {
        return new Run(table, ascending, new int[ascending.length], new byte[0]);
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
        return deleting(table, keys);
    }

    public int countBelow(long key) {
        int index = Arrays.binarySearch(keys, key);
        return index < 0 ? -index - 1 : index;
    }

    public Optional<byte[]> find(long key) {
        int index = Arrays.binarySearch(keys, key);
        return index < 0 ? Optional.empty() : Optional.of(value(index));
    }

    /** The value in the newest of these runs that has the key. */
    public static Optional<byte[]> find(Iterable<Run> newestFirst, long key) {
        for (Run run : newestFirst) {
            Optional<byte[]> value = run.find(key);
            if (value.isPresent()) {
                return value;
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
            this(table, expectedRecords, new Encoder(expectedRecords * expectedRecordBytes));
        }

        /** If it gets just so many, building copies nothing. */
        public static Builder ofExactly(Table table, int records, int valueBytes) {
            return new Builder(table, records, new Encoder(valueBytes));
        }

        private Builder(Table table, int expectedRecords, Encoder values) {
            this.table = table;
            this.values = values;
            this.keys = new long[Math.max(1, expectedRecords)];
            this.ends = new int[keys.length];
        }

        public Builder add(long key, byte[] value) {
            return add(key, value, 0, value.length);
        }

        public Builder add(long key, byte[] source, int start, int length) {
            values.raw(source, start, length);
            return end(key);
        }

        public Builder add(long key, Consumer<Encoder> encode) {
            encode.accept(values);
            return end(key);
        }

        private Builder end(long key) {
            if (size > 0 && key <= keys[size - 1]) {
                throw new IllegalArgumentException("the keys of a run must ascend");
            }
            if (size == keys.length) {
                keys = Arrays.copyOf(keys, 2 * size);
                ends = Arrays.copyOf(ends, 2 * size);
            }
            keys[size] = key;
            ends[size++] = values.size();
            return this;
        }

        public int size() {
            return size;
        }

        public int valueBytes() {
            return values.size();
        }

        public Run build() {
            byte[] all = values.size() == values.buffer().length ? values.buffer() : values.toBytes();
            // A full array is never written again: the next record would replace it by a longer one.
            return size == keys.length
                    ? new Run(table, keys, ends, all)
                    : new Run(table, Arrays.copyOf(keys, size), Arrays.copyOf(ends, size), all);
        }
    }
}
