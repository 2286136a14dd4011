package coop.tidewater.migrate.v1.ledger.state;

import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.migrate.v1.ledger.store.Store;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The pages of posts that this node lacks. After a snapshot it holds a page's root but not its records, and no block may change
 * such a page until it arrives. After a peer's block it holds the records but not the bodies, which stops nothing but readers. Any
 * thread may use this.
 */
public final class MissingPages {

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

    public synchronized boolean contains(long page) {
        return page >= firstPage && missing.get(bitOf(page));
    }

    public synchronized boolean lacksRecords(long page) {
        return page >= firstPage && lackingRecords.get(bitOf(page));
    }

    synchronized void lacksBodiesOf(long page) {
        missing.set(bitOf(page));
        unsaved.add(page);
    }

    synchronized Run takeUnsaved() {
        var marks = new Run.Builder(Table.MISSING_PAGES);
        unsaved.forEach(page -> marks.add(page, Lack.BODIES::encode));
        unsaved.clear();
        return marks.build();
    }

    synchronized void requireRecordsOf(long page) {
        if (lacksRecords(page)) {
            throw new NotHeldException("posts that the next block needs");
        }
    }

    private int bitOf(long page) {
        return Math.toIntExact(page - firstPage);
    }
}
