package coop.tidewater.ledger.genesis;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.state.CertifiedPosts;
import coop.tidewater.ledger.store.FoundingMarks;
import coop.tidewater.protocol.state.Post;
import java.util.Optional;

/**
 * Hashes the founding posts that the {@link FoundingCheck} has left, the newest first, while the node runs. A page that is wrong is
 * fetched from the peers. No answer rests on this, since each read checks what it reads.
 */
public final class OldPostsCheck {
    /** A fraction of a second's work. */
    private static final int PAGES_PER_STEP = 128;

    private final Ledger ledger;
    private final Optional<FoundingMarks> marks;
    private long uncheckedPages;
    private long wrongPages;

    public OldPostsCheck(Ledger ledger) {
        this.ledger = ledger;
        this.marks = ledger.vault().store().scratchFolder().map(FoundingMarks::new);
        this.uncheckedPages = marks.map(FoundingMarks::uncheckedPages).orElse(0L);
    }

    public boolean isDone() {
        return uncheckedPages == 0;
    }

    /** Since it was made. */
    public long wrongPages() {
        return wrongPages;
    }

    /** @throws coop.tidewater.ledger.state.NotHeldException while the ledger has no state */
    public void step() {
        long end = Math.min(uncheckedPages, ledger.books().state().certifiedPostCount() / Post.PER_PAGE);
        long first = Math.max(0, end - PAGES_PER_STEP);
        CertifiedPosts posts = ledger.books().state().certifiedPosts();
        for (long page = end - 1; page >= first; page--) {
            wrongPages += posts.checkOrLeaveToPeers(page) ? 0 : 1;
        }
        uncheckedPages = first;
        // That a page is missing is saved only with the next checkpoint, so the next start looks at it again.
        if (wrongPages == 0) {
            marks.ifPresent(files -> files.setUncheckedPages(first));
        }
    }
}
