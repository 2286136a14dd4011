package coop.tidewater.ledger.state;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.tree.TreePage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pages of the owners' trees. The disk has each as of the last checkpoint, and memory has every later version that the writer or a
 * reader can reach. So a page that many blocks change is written once.
 */
public final class TreePages implements Records.Pages {
    private static final int OWNER_BITS = 34;
    private static final int BYTES_LOADED_AT_ONCE = 1 << 18;

    /** Beside the page: its name, and its place among the pinned. */
    private static final int WRITE_HEAP_BYTES = 160;

    /** A reader that is slower than so many blocks may have to begin again. */
    private static final int LINGERING_BLOCKS = 8;

    private record Name(long key, Hash hash) {}

    /** Told apart by identity, since a later block may write the same version again. No bytes stand for a deletion. */
    private static final class Write {
        final Name name;
        final byte[] bytes;

        /** The earlier write of the same version whose pin it has taken over, until it is certified. */
        @Nullable
        Write displaced;

        volatile boolean isUnpinned;

        Write(Name name, byte[] bytes) {
            this.name = name;
            this.bytes = bytes;
        }
    }

    private final WriteBehind disk;
    private final PageCache cache;
    private final Map<Name, Write> pinned = new ConcurrentHashMap<>();
    private final Deque<List<Write>> uncertified = new ArrayDeque<>();
    private final Queue<List<Write>> superseded = new ArrayDeque<>();
    private List<Write> open = new ArrayList<>();
    private Map<Long, Write> unsaved = new HashMap<>();
    private long unsavedBytes;

    TreePages(PageCache cache, WriteBehind disk) {
        this.cache = cache;
        this.disk = disk;
    }

    /** It reads as many pages as the cache holds. In order of key, that takes a tenth of what it would one by one. */
    static PageCache load(Store store) {
        return load(store, MemoryBudget.OF_THIS_PROCESS.pageBytes());
    }

    static PageCache load(Store store, int cacheBytes) {
        var cache = new PageCache(cacheBytes);
        try (Store.View view = store.view()) {
            for (long from = 0; !cache.hasDroppedAny(); ) {
                Run some = view.range(Table.TREE_PAGES, from, Long.MAX_VALUE, BYTES_LOADED_AT_ONCE);
                if (some.size() == 0) {
                    break;
                }
                for (int i = 0; i < some.size(); i++) {
                    byte[] page = some.value(i);
                    cache.put(some.key(i), TreePage.hashOf(page), page);
                }
                from = some.key(some.size() - 1) + 1;
            }
        }
        return cache;
    }

    /** If so, there is nothing to fetch ahead. */
    public boolean areAllInMemory() {
        return !cache.hasDroppedAny();
    }

    @SuppressWarnings("EnumOrdinal") // New kinds go at the end.
    public static long keyOf(Owner owner, int page) {
        // So an account may be named by its place as well.
        long place = owner.kind() == Owner.Kind.ACCOUNT ? Numbering.placeOf(owner.number()) : owner.number();
        return ((long) owner.kind().ordinal() << OWNER_BITS | place) << PageRef.PAGE_BITS | page;
    }

    /** Of another page in the same tree. */
    public static long keyBeside(long key, int page) {
        return key >>> PageRef.PAGE_BITS << PageRef.PAGE_BITS | page;
    }

    /**
     * Any thread may call this.
     *
     * @throws StoreException as for damage, also if that version is long out of date
     */
    @Override
    public byte[] get(Owner owner, PageRef ref) {
        long key = keyOf(owner, ref.page());
        Write recent = pinned.get(new Name(key, ref.hash()));
        if (recent != null) {
            return recent.bytes;
        }
        return cache.get(key, ref.hash()).orElseGet(() -> {
            byte[] saved = disk.get(Table.TREE_PAGES, key)
                    .filter(bytes -> TreePage.hashOf(bytes).equals(ref.hash()))
                    .orElseThrow(() ->
                            StoreException.damaged("page " + ref.page() + " of " + owner + " is not as certified"));
            cache.put(key, ref.hash(), saved);
            return saved;
        });
    }

    @Override
    public void put(Owner owner, PageRef ref, byte[] bytes) {
        var write = new Write(new Name(keyOf(owner, ref.page()), ref.hash()), bytes);
        open.add(write);
        write.displaced = pinned.put(write.name, write);
    }

    @Override
    public void delete(Owner owner, int page) {
        open.add(new Write(new Name(keyOf(owner, page), Hash.ZERO), new byte[0]));
    }

    public void seal() {
        uncertified.add(open);
        open = new ArrayList<>();
    }

    /** What the newest sealed block keeps until it is certified. */
    long newestHeapBytes() {
        long bytes = 0;
        for (Write write : uncertified.getLast()) {
            bytes += WRITE_HEAP_BYTES + write.bytes.length;
        }
        return bytes;
    }

    void undoNewest() {
        for (Write write : uncertified.removeLast().reversed()) {
            Write earlier = write.displaced;
            if (earlier == null) {
                unpin(write);
            } else {
                pinned.put(write.name, earlier);
                // In this order, since the disk's thread may be unpinning it just now.
                if (earlier.isUnpinned) {
                    unpin(earlier);
                }
            }
        }
    }

    public void certifyOldest() {
        var replaced = new ArrayList<Write>();
        for (Write write : uncertified.remove()) {
            write.displaced = null;
            Write older = unsaved.put(write.name.key, write);
            unsavedBytes += write.bytes.length;
            if (older != null) {
                unsavedBytes -= older.bytes.length;
                replaced.add(older);
            }
        }
        superseded.add(replaced);
        if (superseded.size() > LINGERING_BLOCKS) {
            superseded.remove().forEach(this::unpin);
        }
    }

    /** What the next checkpoint will write. It is the same on every node. */
    public long unsavedBytes() {
        return unsavedBytes;
    }

    /** Adds the certified pages to a checkpoint. Gives what is to be run, on any thread, once the store has that. */
    public Runnable saveWith(Batch checkpoint) {
        Collection<Write> writes = unsaved.values();
        checkpoint.addLater(unsavedBytes + (long) WRITE_HEAP_BYTES * writes.size(), () -> {
            var run = new Run.Builder(Table.TREE_PAGES);
            writes.stream()
                    .sorted(Comparator.comparingLong(write -> write.name.key))
                    .forEachOrdered(write -> run.add(write.name.key, write.bytes));
            return run.build();
        });
        unsaved = new HashMap<>();
        unsavedBytes = 0;
        return () -> writes.forEach(write -> {
            cache.put(write.name.key, write.name.hash, write.bytes);
            unpin(write);
        });
    }

    private void unpin(Write write) {
        write.isUnpinned = true;
        pinned.remove(write.name, write);
    }

    /** Visits a whole tree, and so checks it. */
    void walk(Owner owner, PageRef root, Consumer<byte[]> visitor) {
        byte[] page = get(owner, root);
        visitor.accept(page);
        TreePage.childrenOf(page).forEach(child -> walk(owner, child, visitor));
    }
}
