package coop.tidewater.ledger.genesis;

import coop.tidewater.ledger.Checkpoint;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.snapshot.SnapshotStore;
import coop.tidewater.ledger.state.KeptCells;
import coop.tidewater.ledger.state.MissingPages;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.FoundingMarks;
import coop.tidewater.ledger.store.FoundingTexts;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Hashes a founding state that a store has just taken in. Many nodes may have been given the same copy, and would otherwise all find a
 * fault in it at the same moment. No block needs old posts, so most of a large state's are left to the {@link OldPostsCheck}.
 */
public final class FoundingCheck {
    /** A million posts, which take a few seconds. */
    public static final int PAGES_AT_ONCE = 4096;

    private final Store store;
    private final SortedMap<Long, byte[]> leftOut = new ConcurrentSkipListMap<>();

    private FoundingCheck(Store store) {
        this.store = store;
    }

    /**
     * Gives the cells that it has loaded, so that the ledger need not load them again. The caller must close them.
     *
     * @param newestPages how many of the pages of posts it checks
     */
    public static Optional<KeptCells> runIfDue(Genesis genesis, Store store, FoundingMarks marks, int newestPages) {
        try {
            return marks.isUnchecked()
                    ? Optional.of(new FoundingCheck(store).run(genesis, marks, newestPages))
                    : Optional.empty();
        } catch (MalformedException e) {
            throw StoreException.damaged("the founding state is not the one that the genesis names: " + e.getMessage());
        }
    }

    private KeptCells run(Genesis genesis, FoundingMarks marks, int newestPages) {
        Checkpoint checkpoint = Checkpoint.read(store, genesis);
        MalformedException.require(
                checkpoint.equals(Checkpoint.founding(genesis, checkpoint.postCount())), "it is of another block");
        long pages = Math.ceilDiv(checkpoint.postCount(), Post.PER_PAGE);
        long firstPage = Math.max(0, pages - newestPages);
        try (Store.View held = store.view()) {
            MalformedException.require(
                    held.range(Table.POST_BODIES, checkpoint.postCount(), Long.MAX_VALUE, 1)
                                            .size()
                                    == 0
                            && held.range(Table.POST_PAGES, pages, Long.MAX_VALUE, 1)
                                            .size()
                                    == 0
                            && held.range(Table.POST_PAGE_ROOTS, pages, Long.MAX_VALUE, 1)
                                            .size()
                                    == 0,
                    "it holds posts that are still to come");
        }
        Ledger founded = Ledger.openAtCheckpoint(genesis, store);
        MalformedException.require(founded.hasState(), "it has another root");
        State state = founded.books().state();
        try (SnapshotStore _ = founded.vault().shelf()) {
            state.certifiedTrees().requireEveryTreePage();
            MalformedException.require(
                    state.certifiedPosts()
                            .firstWrongPost(firstPage, this::isLeftOut)
                            .isEmpty(),
                    "a post is wrong or missing");
            leaveToPeers();
            marks.markChecked(firstPage);
        } catch (RuntimeException e) {
            state.close();
            throw e;
        }
        return state.leaveCells();
    }

    /** Whether {@link FoundingTexts} has taken that text out. */
    private boolean isLeftOut(long post) {
        store.get(Table.POST_BODIES, post).filter(body -> body.length == 0).ifPresent(none -> leftOut.put(post, none));
        return leftOut.containsKey(post);
    }

    /** That they are erased is only the copy's word. So they count as missing until they come, or the blocks say so too. */
    private void leaveToPeers() {
        var pages = new Run.Builder(Table.MISSING_PAGES);
        leftOut.keySet().stream()
                .map(post -> post / Post.PER_PAGE)
                .distinct()
                .forEach(page -> pages.add(page, MissingPages.Lack.BODIES::encode));
        store.write(List.of(pages.build(), Run.of(Table.POST_BODIES, leftOut)));
        store.sync();
    }
}
