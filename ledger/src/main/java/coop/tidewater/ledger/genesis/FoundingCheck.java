package coop.tidewater.ledger.genesis;

import coop.tidewater.ledger.Checkpoint;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.snapshot.SnapshotStore;
import coop.tidewater.ledger.state.MissingPages;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.FoundingTexts;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Hashes a founding state that a store has just taken in. Many nodes may have been given the same copy, and would otherwise all find a
 * fault in it at the same moment.
 */
public final class FoundingCheck {
    private final Store store;
    private final SortedMap<Long, byte[]> leftOut = new TreeMap<>();

    private FoundingCheck(Store store) {
        this.store = store;
    }

    public static void run(Genesis genesis, Store store) {
        var check = new FoundingCheck(store);
        try {
            check.requireTrue(genesis);
        } catch (MalformedException e) {
            throw StoreException.damaged("the founding state is not the one that the genesis names: " + e.getMessage());
        }
        check.leaveToPeers();
    }

    private void requireTrue(Genesis genesis) {
        Checkpoint checkpoint = Checkpoint.read(store, genesis);
        MalformedException.require(
                checkpoint.equals(Checkpoint.founding(genesis, checkpoint.postCount())), "it is of another block");
        try (Store.View held = store.view()) {
            long pages = Math.ceilDiv(checkpoint.postCount(), Post.PER_PAGE);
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
        try (SnapshotStore _ = founded.vault().shelf();
                State state = founded.books().state()) {
            state.certifiedTrees().forEachTreePage(_ -> {});
            MalformedException.require(
                    state.certifiedPosts().firstWrongPost(this::isLeftOut).isEmpty(), "a post is wrong or missing");
        }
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
