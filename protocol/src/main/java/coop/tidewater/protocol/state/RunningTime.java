package coop.tidewater.protocol.state;

import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import java.util.Map;

/**
 * Block time without the stalls, in which nobody could vote or object. Polls and delays end by it.
 *
 * <p>The state stores their deadlines in running time, so a stall puts them all off without changing any record. They are converted
 * wherever a record is read or written. In memory a deadline is thus always a block time: when it ends, if no further stall comes.
 *
 * @param stalledMillis the sum of all stalls so far
 */
public record RunningTime(long stalledMillis) {
    /** Of a stored record, or a range of entries. Any without deadlines is given back as it is. */
    public <T> T inBlockTime(T stored) {
        return putOff(stored, stalledMillis);
    }

    public <T> T toStore(T value) {
        return putOff(value, -stalledMillis);
    }

    /** The same entries, read and written in block time. */
    public <K, V> Sort<K, V> converting(Sort<K, V> sort) {
        if (stalledMillis == 0) {
            return sort;
        }
        Sort.Format<V> stored = sort.values();
        var converted = new Sort.Format<V>(
                in -> inBlockTime(stored.decode().apply(in)),
                (value, out) -> stored.encode().accept(toStore(value), out));
        return new Sort<>(sort.tag(), sort.ownerKind(), sort.keys(), converted);
    }

    @SuppressWarnings("unchecked") // Each case gives back the type that it was given.
    private static <T> T putOff(T value, long millis) {
        if (millis == 0) {
            return value;
        }
        return switch (value) {
            case HasDeadlines<?> timed -> (T) timed.putOff(millis);
            case Entries.Range<?, ?> range -> (T) putOffAll(range, millis);
            default -> value;
        };
    }

    private static <K, V> Entries.Range<K, V> putOffAll(Entries.Range<K, V> range, long millis) {
        return new Entries.Range<>(
                range.entries().stream()
                        .map(entry -> Map.entry(entry.getKey(), putOff(entry.getValue(), millis)))
                        .toList(),
                range.next());
    }
}
