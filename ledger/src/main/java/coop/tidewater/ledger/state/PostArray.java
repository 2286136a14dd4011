package coop.tidewater.ledger.state;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.ledger.tree.DenseTree;
import coop.tidewater.ledger.tree.Nodes;
import coop.tidewater.ledger.tree.TrailingTree;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The posts, which live on disk in {@link PostPage}s, with their bodies apart. It has the layers of a {@link HotArray},
 * and one more: certified pages stay in memory until a checkpoint saves them.
 */
final class PostArray implements Records.Posts {
    private record Changes(Run pages, Run pageRoots, Run bodies, Run erasures) {}

    private final WriteBehind disk;
    private final TrailingTree pageTree = new TrailingTree();
    private final Map<Long, byte[]> unsavedPages = new HashMap<>();
    private final Deque<Changes> uncertifiedNewestFirst = new ArrayDeque<>();
    private final SortedMap<Long, Post> changedPosts = new TreeMap<>();
    private final SortedMap<Long, byte[]> changedBodies = new TreeMap<>();
    private final SortedMap<Long, byte[]> erasedBodies = new TreeMap<>();
    private final MissingPages missing;
    private long count;
    private long sealedCount;

    PostArray(Store store, WriteBehind disk, long count) {
        this.disk = disk;
        this.count = count;
        this.sealedCount = count;
        this.missing = new MissingPages(store);
        store.scan(Table.POST_PAGE_ROOTS, roots -> pageTree.load(Nodes.of(roots)));
    }

    @Override
    public long count() {
        return count;
    }

    @Override
    public Optional<Post> get(long number) {
        if (number >= count) {
            return Optional.empty();
        }
        return Optional.ofNullable(changedPosts.get(number))
                .or(() -> Optional.of(sealedPage(PostPage.numberOf(number)).get(number)));
    }

    @Override
    public long add(Post post, byte[] body) {
        changedPosts.put(count, post);
        changedBodies.put(count, body);
        return count++;
    }

    @Override
    public void erase(long number, Post erased) {
        changedPosts.put(number, erased);
        changedBodies.remove(number);
        erasedBodies.put(number, new byte[0]);
    }

    MissingPages missing() {
        return missing;
    }

    /** Throws unless every page is held that these actions could change. */
    void requirePagesFor(List<Action> actions) {
        if (missing.count() > 0) {
            missing.requireToChange(actions.stream()
                    .mapToLong(action -> switch (action.operation()) {
                        case Operation.Erase(long post) when post < count -> post;
                        case Operation.Publish _ -> count;
                        default -> Post.NONE;
                    })
                    .filter(post -> post != Post.NONE));
        }
    }

    /** A page as the block before the open one left it. */
    private PostPage sealedPage(long page) {
        if (page * PostPage.POSTS >= sealedCount) {
            return PostPage.EMPTY;
        }
        return Run.find(uncertifiedNewestFirst.stream().map(Changes::pages).toList(), page)
                .or(() -> Optional.ofNullable(unsavedPages.get(page)))
                .or(() -> disk.get(Table.POST_PAGES, page))
                .map(bytes -> Decoder.whole(bytes, PostPage::decode))
                .orElseThrow(() -> StoreException.damaged("page " + page + " of the posts is missing"));
    }

    StateSummary.Extent seal() {
        var pages = new Run.Builder(Table.POST_PAGES);
        var roots = new Run.Builder(Table.POST_PAGE_ROOTS);
        while (!changedPosts.isEmpty()) {
            long number = PostPage.numberOf(changedPosts.firstKey());
            SortedMap<Long, Post> onPage = changedPosts.headMap((number + 1) * PostPage.POSTS);
            PostPage page = sealedPage(number).with(onPage);
            pages.add(number, page::encode);
            roots.add(number, page.root()::encode);
            onPage.clear();
        }
        var changes = new Changes(
                pages.build(),
                roots.build(),
                Run.of(Table.POST_BODIES, changedBodies),
                Run.of(Table.POST_BODIES, erasedBodies));
        changedBodies.clear();
        erasedBodies.clear();
        sealedCount = count;
        uncertifiedNewestFirst.addFirst(changes);
        return new StateSummary.Extent(count, pageTree.apply(Nodes.of(changes.pageRoots)));
    }

    void certifyOldest(Batch withBlock, Batch atCheckpoint) {
        Changes changes = uncertifiedNewestFirst.removeLast();
        pageTree.certifyOldest();
        for (int i = 0; i < changes.pages.size(); i++) {
            unsavedPages.put(changes.pages.key(i), changes.pages.value(i));
        }
        withBlock.add(changes.bodies);
        // A body goes only with its page, so that the last checkpoint can always be served whole.
        atCheckpoint.add(changes.erasures);
        atCheckpoint.add(changes.pages);
        atCheckpoint.add(changes.pageRoots);
    }

    void checkpointed() {
        unsavedPages.clear();
    }

    /** Its leaves are the pages' roots. */
    DenseTree certifiedTree() {
        return pageTree.certified();
    }

    /** Takes what memory holds of a certified post's proof. */
    Lookup lookUp(long number) {
        missing.requireToRead(number);
        int page = (int) PostPage.numberOf(number);
        DenseTree tree = pageTree.certified();
        return new Lookup(number, tree.leaf(page), tree.path(page), Optional.ofNullable(unsavedPages.get((long) page)));
    }

    record Lookup(long post, Hash pageRoot, List<Hash> pagePath, Optional<byte[]> unsavedPage) {}

    /**
     * Appends a post to a proof, from the disk. It needs no lock, because it checks what it reads: the result is empty
     * if the disk does not hold what the lookup saw.
     */
    Optional<StateProof> complete(StateProof proof, Lookup lookup) {

        return lookup.unsavedPage
                .or(() -> disk.get(Table.POST_PAGES, PostPage.numberOf(lookup.post)))
                .map(bytes -> Decoder.whole(bytes, PostPage::decode))
                .flatMap(page -> page.prove(lookup.post, lookup.pageRoot, lookup.pagePath))
                .flatMap(leaf -> bodyOf(lookup.post, Decoder.whole(leaf.record(), Post::decode))
                        .map(body -> new StateProof(
                                proof.summary(),
                                Stream.concat(proof.leaves().stream(), Stream.of(leaf))
                                        .toList(),
                                body)));
    }

    private Optional<byte[]> bodyOf(long number, Post post) {
        return post.isErased()
                ? Optional.of(new byte[0])
                : disk.get(Table.POST_BODIES, number).filter(post::hasBody);
    }
}
