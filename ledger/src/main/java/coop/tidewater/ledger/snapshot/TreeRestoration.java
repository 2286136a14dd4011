package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.TreePages;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.tree.TreePage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The part of a {@link Restoration} that gathers the owners' trees, from the top down. A page is asked for only once a proved record or
 * page has named its hash, and only if the disk does not hold it.
 */
final class TreeRestoration {
    /** @param whole pages of the same tree in the good state, so the disk has them and all that lies below them */
    private record Sought(long key, PageRef ref, Map<Integer, PageRef> whole) {}

    private final Staging staging;
    private final Restoration.Place place;
    private final Hash stateRoot;
    private final NavigableMap<Long, Sought> unasked = new TreeMap<>();
    private final Map<PieceId, List<Sought>> asked = new HashMap<>();
    private final SortedMap<Long, byte[]> unwritten = new TreeMap<>();

    /** Of the staged pages, those of this snapshot. An earlier attempt may have left others. */
    private final LongStream.Builder stagedKeys = LongStream.builder();

    TreeRestoration(Staging staging, Restoration.Place place, Hash stateRoot) {
        this.staging = staging;
        this.place = place;
        this.stateRoot = stateRoot;
    }

    /** A donor's answer: the first of those pages, up to the one with which they fill a chunk. */
    static Optional<byte[]> read(Store.View snapshot, PieceId id) {
        var out = new Encoder();
        for (int i = 0; i < id.wanted().size() && out.size() < Chunk.FULL_BYTES; i++) {
            Optional<byte[]> page = snapshot.get(Table.TREE_PAGES, id.wanted().get(i));
            if (page.isEmpty()) {
                return page;
            }
            out.bytes(page.get());
        }
        return Optional.of(out.toBytes());
    }

    /** @param former the owner's root in the good state, if the disk holds one */
    void seek(Owner owner, PageRef root, Optional<PageRef> former) {
        if (!former.equals(Optional.of(root))) {
            var sought = new Sought(TreePages.keyOf(owner, root.page()), root, HashMap.newHashMap(1));
            former.ifPresent(old -> noteChildrenOf(old, sought));
            seek(sought);
        }
    }

    private void seek(Sought sought) {
        PageRef former = sought.whole.remove(sought.ref.page());
        if (sought.ref.equals(former)) {
            return;
        }
        if (former != null) {
            noteChildrenOf(former, sought);
        }
        Optional<byte[]> inPlace = former == null ? held(Table.TREE_PAGES, sought.key, sought.ref) : Optional.empty();
        Optional<byte[]> page = inPlace.or(() -> held(Table.STAGED_TREE_PAGES, sought.key, sought.ref));
        if (page.isEmpty()) {
            unasked.put(sought.key, sought);
            return;
        }
        if (inPlace.isEmpty() && place == Restoration.Place.TABLES) {
            write(sought.key, page.get());
        } else if (inPlace.isEmpty()) {
            stagedKeys.add(sought.key);
        }
        seekChildren(sought, page.get());
    }

    private void noteChildrenOf(PageRef former, Sought beside) {
        held(Table.TREE_PAGES, TreePages.keyBeside(beside.key, former.page()), former)
                .ifPresent(page -> TreePage.childrenOf(page).forEach(child -> beside.whole.put(child.page(), child)));
    }

    private void seekChildren(Sought parent, byte[] page) {
        TreePage.childrenOf(page)
                .forEach(child -> seek(new Sought(TreePages.keyBeside(parent.key, child.page()), child, parent.whole)));
    }

    private Optional<byte[]> held(Table table, long key, PageRef ref) {
        return staging.store()
                .get(table, key)
                .filter(page -> TreePage.hashOf(page).equals(ref.hash()));
    }

    /** Whether the answer is genuine, and as long as it should be. */
    boolean take(PieceId id, byte[] answer) {
        List<Sought> sought = Objects.requireNonNull(asked.get(id));
        var pages = new ArrayList<byte[]>();
        var in = new Decoder(answer);
        while (pages.size() < sought.size() && in.position() < Chunk.FULL_BYTES) {
            pages.add(in.bytes(answer.length));
            if (!TreePage.hashOf(pages.getLast())
                    .equals(sought.get(pages.size() - 1).ref.hash())) {
                return false;
            }
        }
        in.finish();
        asked.remove(id);
        sought.subList(pages.size(), sought.size()).forEach(left -> unasked.put(left.key, left));
        for (int i = 0; i < pages.size(); i++) {
            write(sought.get(i).key, pages.get(i));
            seekChildren(sought.get(i), pages.get(i));
        }
        return true;
    }

    /**
     * Submits what has been found, and gives what to ask for.
     *
     * @param awaitsMore whether other pieces are on their way, whose pages may fill a request
     */
    List<PieceId> takeRequests(boolean awaitsMore) {
        flush();
        var requests = new ArrayList<PieceId>();
        while (unasked.size() >= (awaitsMore ? PieceId.MAX_TREE_PAGES : 1)) {
            List<Sought> sought =
                    unasked.values().stream().limit(PieceId.MAX_TREE_PAGES).toList();
            sought.forEach(page -> unasked.remove(page.key));
            requests.add(PieceId.ofTreePages(
                    stateRoot, sought.stream().map(Sought::key).toList()));
            asked.put(requests.getLast(), sought);
        }
        return requests;
    }

    /** Submits all that it has staged to the ledger's own table. In order of key, that takes a tenth of what seeking it again would. */
    void moveIntoPlace() {
        long[] keys = stagedKeys.build().sorted().toArray();
        try (Store.View held = staging.store().view()) {
            Run some = held.range(Table.STAGED_TREE_PAGES, 0, Long.MAX_VALUE, Chunk.FULL_BYTES);
            while (some.size() > 0) {
                var pages = Run.Builder.ofExactly(Table.TREE_PAGES, some.size(), some.values().length);
                for (int i = 0; i < some.size(); i++) {
                    if (Arrays.binarySearch(keys, some.key(i)) >= 0) {
                        pages.add(some.key(i), some.values(), some.start(i), some.length(i));
                    }
                }
                staging.submit(pages.build());
                some = held.range(
                        Table.STAGED_TREE_PAGES, some.key(some.size() - 1) + 1, Long.MAX_VALUE, Chunk.FULL_BYTES);
            }
        }
    }

    private void write(long key, byte[] page) {
        if (place == Restoration.Place.STAGING) {
            stagedKeys.add(key);
        }
        unwritten.put(key, page);
        if (unwritten.size() >= HotTable.PIECE_RECORDS) {
            flush();
        }
    }

    private void flush() {
        if (!unwritten.isEmpty()) {
            staging.submit(
                    Run.of(place == Restoration.Place.TABLES ? Table.TREE_PAGES : Table.STAGED_TREE_PAGES, unwritten));
            unwritten.clear();
        }
    }
}
