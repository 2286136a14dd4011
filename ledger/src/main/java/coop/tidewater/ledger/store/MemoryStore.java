package coop.tidewater.ledger.store;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A disk in memory, for simulations and tests. It outlives the ledgers that are opened on it, and can lose power. */
public final class MemoryStore implements Store {
    private record Replaced(Table table, long key, byte @Nullable [] value) {}

    private final Map<Table, SortedMap<Long, byte[]>> tables = new EnumMap<>(Table.class);
    /** For each write since the last sync, what it replaced. */
    private final List<List<Replaced>> unsynced = new ArrayList<>();

    /** Another disk with the same contents, all synced. The values are shared. */
    public synchronized MemoryStore copy() {
        var copy = new MemoryStore();
        tables.forEach((table, records) -> copy.tables.put(table, new TreeMap<>(records)));
        return copy;
    }

    /** Another disk with the least that a loss of power would leave of this one. */
    public synchronized MemoryStore copyOfSynced() {
        MemoryStore copy = copy();
        copy.unsynced.addAll(unsynced);
        copy.losePower();
        return copy;
    }

    public synchronized int unsyncedWrites() {
        return unsynced.size();
    }

    public void losePower() {
        losePower(0);
    }

    /** Undoes the writes since the last sync, except the oldest few, which happened to reach the disk. */
    public synchronized void losePower(int survivingWrites) {
        while (unsynced.size() > survivingWrites) {
            unsynced.removeLast().reversed().forEach(old -> put(old.table, old.key, old.value));
        }
        sync();
    }

    @Override
    public synchronized Optional<byte[]> get(Table table, long key) {
        return Optional.ofNullable(records(table).get(key));
    }

    @Override
    public synchronized OptionalLong firstKeyFrom(Table table, long key) {
        SortedMap<Long, byte[]> rest = records(table).tailMap(key);
        return rest.isEmpty() ? OptionalLong.empty() : OptionalLong.of(rest.firstKey());
    }

    @Override
    public synchronized void scan(Table table, Consumer<Run> visitor) {
        visitor.accept(Run.of(table, records(table)));
    }

    @Override
    public synchronized void write(List<Run> runs) {
        var replaced = new ArrayList<Replaced>();
        for (Run run : runs) {
            for (int i = 0; i < run.size(); i++) {
                replaced.add(put(run.table(), run.key(i), run.length(i) == 0 ? null : run.value(i)));
            }
        }
        unsynced.add(replaced);
    }

    @Override
    public synchronized void sync() {
        unsynced.clear();
    }

    @Override
    public synchronized View view() {
        var frozen = new EnumMap<Table, SortedMap<Long, byte[]>>(Table.class);
        Table.STATE.forEach(table -> frozen.put(table, new TreeMap<>(records(table))));
        return new View() {
            @Override
            public Run range(Table table, long firstKey, long endKey, int enoughBytes) {
                var run = new Run.Builder(table);
                Objects.requireNonNull(frozen.get(table))
                        .subMap(firstKey, endKey)
                        .forEach((key, value) -> {
                            if (run.valueBytes() < enoughBytes) {
                                run.add(key, value);
                            }
                        });
                return run.build();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public synchronized void forgetBelow(Table table, long key) {
        records(table).headMap(key).clear();
    }

    @Override
    public synchronized long bytesFrom(Table table, long key) {
        return records(table).tailMap(key).values().stream()
                .mapToLong(value -> value.length)
                .sum();
    }

    @Override
    public void shred(Table table, long[] keys, Runnable whenDone) {
        whenDone.run();
    }

    @Override
    public void close() {}

    private Replaced put(Table table, long key, byte @Nullable [] value) {
        return new Replaced(
                table,
                key,
                value == null ? records(table).remove(key) : records(table).put(key, value));
    }

    private SortedMap<Long, byte[]> records(Table table) {
        return tables.computeIfAbsent(table, absent -> new TreeMap<>());
    }
}
