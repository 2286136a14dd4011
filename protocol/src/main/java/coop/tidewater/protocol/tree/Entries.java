package coop.tidewater.protocol.tree;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.ReadBack;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** The entries of one sort in one tree. */
public record Entries<K, V>(Sort<K, V> sort, OwnerTree tree) {
    private static final int ENOUGH_BYTES = 256 << 10;

    /** @param next the key that follows them, if any does */
    public record Range<K, V>(List<Map.Entry<K, V>> entries, Optional<K> next) {}

    public Optional<V> get(K key) {
        return tree.get(sort.keyBytes(key)).map(this::valueOf);
    }

    public void put(K key, V value) {
        var out = new Encoder(16);
        sort.values().encode().accept(value, out);
        ReadBack.check(value, out, 0, sort.values().decode());
        tree.set(sort.keyBytes(key), out.toBytes());
    }

    public void remove(K key) {
        tree.set(sort.keyBytes(key), null);
    }

    public void set(K key, Optional<V> value) {
        value.ifPresentOrElse(given -> put(key, given), () -> remove(key));
    }

    /** All from that key on, until there are so many or their values have 256 KiB. */
    public Range<K, V> from(K first, int limit) {
        return from(first, limit, _ -> true);
    }

    /** The same, up to the first key that is not wanted. */
    public Range<K, V> from(K first, int limit, Predicate<K> isWanted) {
        var range = new BiPredicate<byte[], byte[]>() {
            final List<Map.Entry<K, V>> entries = new ArrayList<>();
            Optional<K> next = Optional.empty();
            int bytes;

            @Override
            public boolean test(byte[] key, byte[] value) {
                if (Byte.toUnsignedInt(key[0]) != sort.tag()) {
                    return false;
                }
                K found = sort.keyOf(key);
                if (!isWanted.test(found)) {
                    return false;
                }
                if (entries.size() == limit || bytes >= ENOUGH_BYTES) {
                    next = Optional.of(found);
                    return false;
                }
                bytes += value.length;
                return entries.add(Map.entry(found, valueOf(value)));
            }
        };
        tree.scan(sort.keyBytes(first), range);
        return new Range<>(List.copyOf(range.entries), range.next);
    }

    private V valueOf(byte[] bytes) {
        return Decoder.whole(bytes, sort.values().decode());
    }
}
