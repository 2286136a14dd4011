package coop.tidewater.ledger.state;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * The pages of posts that this node lacks. After a snapshot it holds a page's root but not its records, and no block may change
 * such a page until it arrives. After a peer's block it holds the records but not the bodies, which stops nothing but readers. Any
 * thread may use this.
 */
public final class MissingPages {
    private static final int MAX_PAGES_SOUGHT = 1024;

    public enum Lack {
        RECORDS,
        BODIES;

        public void encode(Encoder out) {
            out.choice(this);
        }
    }

    /** Pages are counted from here, so that the sets are as long as what the node keeps, and not as the history. */
    private final long firstPage;

    private final BitSet missing = new BitSet();
    private final BitSet lackingRecords = new BitSet();
    private final SequencedSet<Long> soughtByReaders = new LinkedHashSet<>();
    private final SequencedSet<Long> awaitedByWriter = new LinkedHashSet<>();

    /** Those whose bodies have gone missing since the last checkpoint. Until then a restart finds them again, as it replays the blocks. */
    private final NavigableSet<Long> unsaved = new TreeSet<>();

    MissingPages(Store store, long firstPage, long pageCount) {
        this.firstPage = firstPage;
        store.scan(Table.MISSING_PAGES, pages -> {
            for (int i = 0; i < pages.size(); i++) {
                if (pages.key(i) >= firstPage && pages.key(i) < pageCount) {
                    int bit = bitOf(pages.key(i));
                    missing.set(bit);
                    lackingRecords.set(
                            bit, Decoder.whole(pages.value(i), in -> in.choice(Lack.values())) == Lack.RECORDS);
                }
            }
        });
    }

    public synchronized int countFrom(long page) {
        return missing.isEmpty()
                ? 0
                : missing.get(Math.clamp(page - firstPage, 0, missing.length()), missing.length())
                        .cardinality();
    }

    public synchronized boolean contains(long page) {
        return page >= firstPage && missing.get(bitOf(page));
    }

    public synchronized boolean lacksRecords(long page) {
        return page >= firstPage && lackingRecords.get(bitOf(page));
    }

    /** The newest missing page at or below this one, or -1. */
    public synchronized long atOrBelow(long page) {
        int bit = page < firstPage ? -1 : missing.previousSetBit((int) Math.min(page - firstPage, missing.length()));
        return bit < 0 ? -1 : firstPage + bit;
    }

    synchronized void lacks(long page, Lack lack) {
        if (lack == Lack.RECORDS) {
            lackingRecords.set(bitOf(page));
        }
        missing.set(bitOf(page));
        unsaved.add(page);
    }

    /** What arrived must already be readable from the disk. */
    public synchronized void arrived(long page, boolean isWhole) {
        lackingRecords.clear(bitOf(page));
        awaitedByWriter.remove(page);
        if (isWhole) {
            missing.clear(bitOf(page));
            soughtByReaders.remove(page);
            unsaved.remove(page);
        }
    }

    synchronized Run takeUnsaved() {
        var marks = new Run.Builder(Table.MISSING_PAGES);
        unsaved.forEach(page -> marks.add(page, (lacksRecords(page) ? Lack.RECORDS : Lack.BODIES)::encode));
        unsaved.clear();
        return marks.build();
    }

    /** The page that a reader most recently went without, which is forgotten here. */
    public synchronized Optional<Long> takeSought() {
        return soughtByReaders.isEmpty() ? Optional.empty() : Optional.of(soughtByReaders.removeLast());
    }

    /** The pages that the next block has been waiting for since the last call. */
    public synchronized List<Long> takeAwaited() {
        List<Long> pages = List.copyOf(awaitedByWriter);
        awaitedByWriter.clear();
        return pages;
    }

    /** Moves the page to the front. */
    synchronized NotHeldException missedBy(long readOfPost) {
        note(soughtByReaders, PostPage.numberOf(readOfPost));
        return new NotHeldException("post " + readOfPost);
    }

    synchronized void requireRecordsOf(long page) {
        if (lacksRecords(page)) {
            note(awaitedByWriter, page);
            throw new NotHeldException("posts that the next block needs");
        }
    }

    private int bitOf(long page) {
        return Math.toIntExact(page - firstPage);
    }

    private static void note(SequencedSet<Long> notes, long page) {
        notes.addLast(page);
        if (notes.size() > MAX_PAGES_SOUGHT) {
            notes.removeFirst();
        }
    }
}
