package coop.tidewater.ledger.state;

import coop.tidewater.protocol.crypto.Hash;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;

/** Pages that were read from the disk or written to it, one version of each. The first to come is the first to go. Any thread may use it, and reading takes no lock. */
final class PageCache {
    private static final int OVERHEAD_BYTES = 128;

    private record Entry(Hash hash, byte[] bytes) {
        int sizeBytes() {
            return OVERHEAD_BYTES + bytes.length;
        }
    }

    private final Map<Long, Entry> entries = new ConcurrentHashMap<>();
    private final Queue<Long> oldestFirst = new ArrayDeque<>();
    private final int maxBytes;
    private long sizeBytes;
    private volatile boolean hasDroppedAny;

    PageCache(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    Optional<byte[]> get(long key, Hash hash) {
        Entry entry = entries.get(scattered(key));
        return entry != null && entry.hash.equals(hash) ? Optional.of(entry.bytes) : Optional.empty();
    }

    synchronized void put(long key, Hash hash, byte[] bytes) {
        var entry = new Entry(hash, bytes);
        Long name = scattered(key);
        Entry older = entries.put(name, entry);
        if (older == null) {
            oldestFirst.add(name);
        }
        sizeBytes += entry.sizeBytes() - (older == null ? 0 : older.sizeBytes());
        while (sizeBytes > maxBytes) {
            hasDroppedAny = true;
            sizeBytes -=
                    Objects.requireNonNull(entries.remove(oldestFirst.remove())).sizeBytes();
        }
    }

    boolean hasDroppedAny() {
        return hasDroppedAny;
    }

    /** One to one. A key's two halves would cancel in its hash code. */
    private static long scattered(long key) {
        return key * 0x9e37_79b9_7f4a_7c15L;
    }
}
