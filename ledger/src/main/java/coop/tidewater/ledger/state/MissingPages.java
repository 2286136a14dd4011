package coop.tidewater.ledger.state;

import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.LongStream;

/**
 * The pages of posts whose roots are held, but not yet their contents. No block may change such a page, so its root
 * stays the one that the snapshot gave until it arrives. Any thread may use this.
 */
public final class MissingPages {
    private static final int MAX_PAGES_SOUGHT = 1024;

    private final BitSet missing = new BitSet();
    private final SequencedSet<Integer> soughtByReaders = new LinkedHashSet<>();
    private final SequencedSet<Integer> awaitedByWriter = new LinkedHashSet<>();
    private volatile int count;

    MissingPages(Store store) {
        store.scan(Table.MISSING_PAGES, pages -> {
            for (int i = 0; i < pages.size(); i++) {
                missing.set(Math.toIntExact(pages.key(i)));
            }
        });
        count = missing.cardinality();
    }

    public int count() {
        return count;
    }

    public synchronized boolean contains(int page) {
        return missing.get(page);
    }

    /** The newest missing page at or below this one, or -1. */
    public synchronized int atOrBelow(int page) {
        return missing.previousSetBit(page);
    }

    /** The page must already be readable from the disk. */
    public synchronized void arrived(int page) {
        missing.clear(page);
        soughtByReaders.remove(page);
        awaitedByWriter.remove(page);
        count--;
    }

    /** The page that a reader most recently went without, which is forgotten here. */
    public synchronized Optional<Integer> takeSought() {
        return soughtByReaders.isEmpty() ? Optional.empty() : Optional.of(soughtByReaders.removeLast());
    }

    /** The pages that the next block has been waiting for since the last call. */
    public synchronized List<Integer> takeAwaited() {
        List<Integer> pages = List.copyOf(awaitedByWriter);
        awaitedByWriter.clear();
        return pages;
    }

    void requireToRead(long post) {
        if (count > 0 && noteIfMissing(soughtByReaders, post)) {
            throw new NotHeldException("post " + post);
        }
    }

    void requireToChange(LongStream posts) {
        long lacking = 0;
        for (long post : posts.toArray()) {
            lacking += noteIfMissing(awaitedByWriter, post) ? 1 : 0;
        }
        if (lacking > 0) {
            throw new NotHeldException("posts that the next block changes");
        }
    }

    private synchronized boolean noteIfMissing(SequencedSet<Integer> notes, long post) {
        int page = Math.toIntExact(PostPage.numberOf(post));
        if (!missing.get(page)) {
            return false;
        }
        notes.addLast(page);
        if (notes.size() > MAX_PAGES_SOUGHT) {
            notes.removeFirst();
        }
        return true;
    }
}
