package coop.tidewater.ledger.state;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Shredder;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.ledger.tree.Leaves;
import coop.tidewater.ledger.tree.TreeView;
import coop.tidewater.ledger.tree.VersionedTree;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The posts, which live on disk in {@link PostPage}s, with their bodies apart. It has the layers of a {@link HotArray}, and one more:
 * certified pages stay in memory until a checkpoint saves them. Old pages may be dropped, and of a volume that is wholly dropped memory
 * holds only the root. What it says of certified posts is for the writer, or for a reader that holds the {@link State}'s lock.
 */
public final class PostArray implements Records.Posts {
    static final int VOLUME_LEVEL = Post.VOLUME_LEVELS - Post.PAGE_LEVELS;

    private static final int GROUP_LEVEL = VOLUME_LEVEL + DroppedVolumes.GROUP_LEVEL;

    /** @param bodiless the posts that came without their bodies */
    private record Changes(long firstPost, Run pages, Run pageRoots, Run bodies, long[] bodiless, Run erasures) {}

    private final WriteBehind disk;
    private final VersionedTree pageTree = new VersionedTree();
    private final Map<Long, byte[]> unsavedPages = new HashMap<>();
    private final Deque<Changes> uncertifiedNewestFirst = new ArrayDeque<>();
    private final NavigableMap<Long, Post> addedPosts = new TreeMap<>();
    private final NavigableMap<Long, byte[]> addedBodies = new TreeMap<>();
    private final SortedMap<Long, byte[]> erasedBodies = new TreeMap<>();
    private final MissingPages missing;

    /** Erased while their period is being coded. They are on no disk for that, so a node that starts again goes without. */
    private final Map<Long, byte[]> spared = new ConcurrentHashMap<>();

    private long count;
    private long sealedCount;
    private long firstKeptPage;

    private DroppedVolumes dropped = DroppedVolumes.NONE;

    PostArray(Store store, WriteBehind disk, long count) {
        this.disk = disk;
        this.count = count;
        this.sealedCount = count;
        store.scan(Table.VOLUME_ROOTS, roots -> {
            pageTree.extendBy(VOLUME_LEVEL, Leaves.of(requireDense(roots, dropped.size())));
            drop(certifiedTree().subtreeRoots(VOLUME_LEVEL, dropped.size()));
        });
        long firstRoot = certifiedTree().size();
        store.scan(
                Table.POST_PAGE_ROOTS,
                roots -> pageTree.load(Leaves.of(
                        requireDense(roots.from(firstRoot), certifiedTree().size()))));
        this.firstKeptPage = Math.max(
                firstRoot,
                store.get(Table.FIRST_KEPT_PAGE, 0)
                        .map(page -> Decoder.whole(page, Decoder::varint))
                        .orElse(0L));
        this.missing = new MissingPages(store, firstKeptPage, certifiedTree().size());
    }

    private static Run requireDense(Run hashes, long firstKey) {
        int size = hashes.size();
        if (size > 0 && (hashes.key(size - 1) != firstKey + size - 1 || hashes.values().length != size * Hash.BYTES)) {
            throw new NotHeldException("its state");
        }
        return hashes;
    }

    // The open block

    @Override
    public long count() {
        return count;
    }

    @Override
    public Post get(long number) {
        return Objects.requireNonNullElseGet(
                addedPosts.get(number),
                () -> sealedPage(PostPage.numberOf(number)).get(number));
    }

    @Override
    public Hash subtreeRoot(int levels, long index) {
        return levels == Post.VOLUME_LEVELS && index < dropped.size()
                ? dropped.root(index)
                : pageTree.applied().node(levels - Post.PAGE_LEVELS, index);
    }

    @Override
    public long add(Post post, byte[] body) {
        addedPosts.put(count, post);
        addedBodies.put(count, body);
        return count++;
    }

    @Override
    public void spareBody(long number) {
        if (spared.size() < Period.Edition.MAX_LATE_ERASURES) {
            Run.find(uncertifiedNewestFirst.stream().map(Changes::bodies).toList(), number)
                    .or(() -> disk.get(Table.POST_BODIES, number))
                    .ifPresent(body -> spared.put(number, body));
        }
    }

    @Override
    public void forgetSpared(long number) {
        spared.remove(number);
    }

    /** Any thread may ask. */
    public Optional<byte[]> sparedBody(long number) {
        return Optional.ofNullable(spared.get(number));
    }

    @Override
    public void deleteBody(long number) {
        addedBodies.remove(number);
        erasedBodies.put(number, new byte[0]);
    }

    /**
     * Throws unless the records are held of the page that is not full yet, which is the only one that a block can need. Every block
     * asks for it, so whoever signs one holds all that later blocks need.
     */
    void requireOpenPage() {
        if (count % PostPage.POSTS > 0) {
            missing.requireRecordsOf(PostPage.numberOf(count));
        }
    }

    boolean holdsOpenPage() {
        return count % PostPage.POSTS == 0 || !missing.lacksRecords(PostPage.numberOf(count));
    }

    /** A page as the block before the open one left it. */
    private PostPage sealedPage(long page) {
        if (page * PostPage.POSTS >= sealedCount) {
            return PostPage.EMPTY;
        }
        return Run.find(uncertifiedNewestFirst.stream().map(Changes::pages).toList(), page)
                .or(() -> Optional.ofNullable(unsavedPages.get(page)))
                .or(() -> disk.get(Table.POST_PAGES, page))
                .map(bytes -> decode(page, bytes))
                .orElseThrow(() -> StoreException.damaged("page " + page + " of the posts is missing"));
    }

    /** A rule reads it, and one node's damage must not pass for a rule's mistake. */
    private static PostPage decode(long page, byte[] bytes) {
        try {
            return Decoder.whole(bytes, PostPage::decode);
        } catch (MalformedException e) {
            throw StoreException.damaged("page " + page + " of the posts cannot be read: " + e.getMessage());
        }
    }

    /** What the newest sealed block keeps until it is certified. */
    long newestHeapBytes() {
        Changes newest = uncertifiedNewestFirst.getFirst();
        return newest.pages.sizeBytes()
                + newest.pageRoots.sizeBytes()
                + newest.bodies.sizeBytes()
                + newest.erasures.sizeBytes()
                + (long) Long.BYTES * newest.bodiless.length
                + pageTree.newestHeapBytes();
    }

    StateSummary.Extent seal() {
        var pages = new Run.Builder(Table.POST_PAGES);
        var roots = new Run.Builder(Table.POST_PAGE_ROOTS);
        while (!addedPosts.isEmpty()) {
            long number = PostPage.numberOf(addedPosts.firstKey());
            NavigableMap<Long, Post> onPage = addedPosts.headMap((number + 1) * PostPage.POSTS, false);
            PostPage page = sealedPage(number).with(onPage);
            pages.add(number, page::encode);
            roots.add(number, page.root()::encode);
            onPage.clear();
        }
        long[] bodiless = addedBodies.entrySet().stream()
                .filter(body -> body.getValue().length == 0)
                .mapToLong(Map.Entry::getKey)
                .toArray();
        LongStream.of(bodiless).forEach(addedBodies::remove);
        var changes = new Changes(
                sealedCount,
                pages.build(),
                roots.build(),
                Run.of(Table.POST_BODIES, addedBodies),
                bodiless,
                Run.of(Table.POST_BODIES, erasedBodies));
        addedBodies.clear();
        erasedBodies.clear();
        sealedCount = count;
        uncertifiedNewestFirst.addFirst(changes);
        return new StateSummary.Extent(count, pageTree.apply(Leaves.of(changes.pageRoots)));
    }

    /** The spared bodies that it forgot stay forgotten, as after a start. */
    void undoNewest() {
        Changes changes = uncertifiedNewestFirst.removeFirst();
        for (int i = 0; i < changes.erasures.size(); i++) {
            forgetSpared(changes.erasures.key(i));
        }
        count = changes.firstPost;
        sealedCount = count;
        pageTree.undoNewest();
    }

    /** Of the block that follows so many other uncertified ones. */
    public Run uncertifiedBodies(long earlierBlocks) {
        return uncertifiedNewestFirst.reversed().stream()
                .skip(earlierBlocks)
                .findFirst()
                .orElseThrow()
                .bodies;
    }

    // Certified posts

    void certifyOldest(long height, Batch withBlock, Batch atCheckpoint) {
        Changes changes = uncertifiedNewestFirst.removeLast();
        pageTree.certifyOldest();
        for (int i = 0; i < changes.pages.size(); i++) {
            unsavedPages.put(changes.pages.key(i), changes.pages.value(i));
        }
        for (long post : changes.bodiless) {
            // A block that is replayed from this node's own disk has its bodies there.
            long page = PostPage.numberOf(post);
            if (missing.contains(page) || disk.get(Table.POST_BODIES, post).isEmpty()) {
                missing.lacks(page, MissingPages.Lack.BODIES);
            }
        }
        withBlock.add(changes.bodies);
        // A body goes only with the record of its erasure, so that the last checkpoint is always whole.
        Shredder.delete(changes.erasures, height, atCheckpoint);
        atCheckpoint.add(changes.pages);
        atCheckpoint.add(changes.pageRoots);
    }

    void checkpointed() {
        unsavedPages.clear();
    }

    public MissingPages missing() {
        return missing;
    }

    /** Its leaves are the pages' roots. */
    public TreeView certifiedTree() {
        return pageTree.certified();
    }

    /** The last may be of a volume that is not full. */
    public List<Hash> volumeRoots() {
        DroppedVolumes older = dropped;
        List<Hash> kept = certifiedTree().subtreeRoots(VOLUME_LEVEL, older.size());
        return new AbstractList<>() {
            @Override
            public Hash get(int volume) {
                return volume < older.size() ? older.root(volume) : kept.get(volume - older.size());
            }

            @Override
            public int size() {
                return older.size() + kept.size();
            }
        };
    }

    public long firstKeptPage() {
        return firstKeptPage;
    }

    /** From now on the pages below this one are left to the archives. Gives what to save, before the disk drops them. */
    Batch dropBelow(long page) {
        int volumes = (int) (page / Post.PAGES_PER_VOLUME);
        var roots = new Run.Builder(Table.VOLUME_ROOTS);
        if (volumes > dropped.size()) {
            List<Hash> more = volumeRoots().subList(dropped.size(), volumes);
            more.forEach(root -> roots.add((long) dropped.size() + roots.size(), root::encode));
            drop(more);
        }
        firstKeptPage = page;
        var batch = new Batch();
        batch.add(roots.build());
        batch.add(Run.of(Table.FIRST_KEPT_PAGE, 0, out -> out.varint(page)));
        return batch;
    }

    private void drop(List<Hash> nextVolumeRoots) {
        dropped = dropped.with(nextVolumeRoots);
        pageTree.forgetInside(VOLUME_LEVEL, dropped.size());
        pageTree.forgetInside(GROUP_LEVEL, dropped.fullGroups());
    }

    /** Takes what memory holds of a certified page and its proof. */
    PageLookup lookUp(long page, Erasures erasures, long releasedPages) {
        TreeView tree = certifiedTree();
        long volume = page / Post.PAGES_PER_VOLUME;
        int level = volume < dropped.size() ? VOLUME_LEVEL : 0;
        PageLookup.Holding holding;
        if (page < firstKeptPage) {
            holding = PageLookup.Holding.ARCHIVED;
        } else if (page < releasedPages && missing.contains(page)) {
            holding = PageLookup.Holding.RELEASED;
        } else if (missing.contains(page)) {
            holding = missing.lacksRecords(page) ? PageLookup.Holding.NOTHING : PageLookup.Holding.RECORDS;
        } else {
            holding = PageLookup.Holding.ALL;
        }
        return new PageLookup(
                page,
                holding,
                level > 0,
                level > 0 ? dropped.root(volume) : tree.leaf(page),
                dropped.hasWholeGroupOf(volume)
                        ? PostReader.joined(dropped.pathInGroup(volume), tree.pathFrom(GROUP_LEVEL, page))
                        : tree.pathFrom(level, page),
                Optional.ofNullable(unsavedPages.get(page)),
                erasures);
    }
}
