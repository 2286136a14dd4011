package coop.tidewater.ledger.state;

import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.state.Numbering;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads keys from the accounts' cells, and remembers those that were lately replaced. Nothing here is hashed or saved. */
final class AccountKeys implements KeyBook {
    /** Over half a minute in any network, which is longer than a message waits on a link. */
    static final int REMEMBERED_BLOCKS = 2048;

    /** Some 16 MB. Beyond that it remembers fewer blocks. */
    private static final int MAX_REPLACED_KEYS = 1 << 16;

    private record Replacement(long height, long place) {}

    private final HotArray<?> accounts;
    private final LongUnaryOperator placeOf;

    /** By the account's place, and by the height of the block that replaced each. */
    private final Map<Long, NavigableMap<Long, byte[]>> replacedKeys = new ConcurrentHashMap<>();

    private final Queue<Replacement> oldestFirst = new ArrayDeque<>();

    /** Of accounts, by height. It is twice as long as it need be, for readers that are slow. */
    private final AtomicLongArray counts = new AtomicLongArray(2 * REMEMBERED_BLOCKS);

    private volatile Span span;
    private volatile boolean isClosed;

    AccountKeys(HotArray<?> accounts, LongUnaryOperator placeOf, long height) {
        this.accounts = accounts;
        this.placeOf = placeOf;
        this.counts.set(slotOf(height), accounts.certifiedCount());
        this.span = new Span(height, height);
    }

    private int slotOf(long height) {
        return Math.floorMod(height, counts.length());
    }

    /** For the writer, which shows the accounts' readers that block in {@code showing}. They must find the old keys here by then. */
    void certify(long height, Runnable showing) {
        accounts.forEachKeyReplacedByOldest((place, oldKey) -> {
            replacedKeys
                    .computeIfAbsent(place, _ -> new ConcurrentSkipListMap<>())
                    .put(height, oldKey);
            oldestFirst.add(new Replacement(height, place));
        });
        showing.run();
        counts.set(slotOf(height), accounts.certifiedCount());
        boolean follows = height == span.lastHeight() + 1;
        span = new Span(follows ? Math.max(span.firstHeight(), height - REMEMBERED_BLOCKS) : height, height);
        while (oldestFirst.size() > MAX_REPLACED_KEYS
                || (!oldestFirst.isEmpty() && oldestFirst.element().height <= span.firstHeight())) {
            forget(oldestFirst.remove());
        }
    }

    /** To be called before the cells pass to another state. */
    void close() {
        isClosed = true;
    }

    private void forget(Replacement old) {
        span = span.within(new Span(old.height, Long.MAX_VALUE));
        NavigableMap<Long, byte[]> ofAccount = Objects.requireNonNull(replacedKeys.get(old.place));
        ofAccount.remove(old.height);
        if (ofAccount.isEmpty()) {
            replacedKeys.remove(old.place);
        }
    }

    @Override
    public Span span() {
        return span;
    }

    /** It reads in the order in which the writer passes a key on: the cell, the undo logs, the replaced keys, and what is forgotten. */
    @Override
    public byte @Nullable [] keyThroughout(Span blocks, long account) {
        long place = placeOf.applyAsLong(account);
        if (place < 0 || place >= counts.get(slotOf(blocks.firstHeight()))) {
            return null;
        }
        try {
            byte[] key = accounts.certifiedKeyWithoutLock(place);
            NavigableMap<Long, byte[]> replaced = replacedKeys.isEmpty() ? null : replacedKeys.get(place);
            Map.Entry<Long, byte[]> next = replaced == null ? null : replaced.higherEntry(blocks.firstHeight());
            if (isClosed
                    || blocks.firstHeight() < span.firstHeight()
                    || (next != null && next.getKey() <= blocks.lastHeight())) {
                return null;
            }
            return next == null ? key : next.getValue();
        } catch (IllegalStateException memoryIsFreed) {
            return null;
        }
    }

    @Override
    public void prefetch(long[] wanted) {
        long count = counts.get(slotOf(span.lastHeight()));
        var existing = new long[count == 0 ? 0 : wanted.length];
        Arrays.setAll(existing, index -> Math.clamp(Numbering.placeOf(wanted[index]), 0L, count - 1));
        try {
            accounts.prefetchKeys(existing);
        } catch (IllegalStateException memoryIsFreed) {
            // Then it knows no key.
        }
    }
}
