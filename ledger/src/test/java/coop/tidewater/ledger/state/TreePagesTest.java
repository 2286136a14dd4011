package coop.tidewater.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.tree.TreePage;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TreePagesTest {
    private static final Owner OWNER = new Owner(Owner.Kind.SPACE, 3);
    private static final int PAGES = 1_000;

    private final MemoryStore store = new MemoryStore();

    @BeforeEach
    void savePages() {
        var run = new Run.Builder(Table.TREE_PAGES);
        for (int page = 0; page < PAGES; page++) {
            run.add(TreePages.keyOf(OWNER, page), bytesOf(page));
        }
        store.write(List.of(run.build()));
    }

    @Test
    void pagesThatFitInMemoryAreNeverReadFromTheDiskAgain() {
        var pages = new TreePages(TreePages.load(store, 2 << 20), new WriteBehind(new MemoryStore(), Runnable::run));

        assertThat(pages.areAllInMemory()).isTrue();
        readAll(pages);
    }

    @Test
    void othersAreReadWhenTheyAreNeeded() {
        var pages = new TreePages(TreePages.load(store, 1 << 19), new WriteBehind(store, Runnable::run));

        assertThat(pages.areAllInMemory()).isFalse();
        readAll(pages);
    }

    @Test
    void anUndoneBlockLeavesOnlyThePagesThatAnEarlierOneWroteToo() {
        var pages = new TreePages(new PageCache(0), new WriteBehind(new MemoryStore(), Runnable::run));
        var shared = new PageRef(0, TreePage.hashOf(bytesOf(0)));
        var undone = new PageRef(1, TreePage.hashOf(bytesOf(1)));
        pages.put(OWNER, shared, bytesOf(0));
        pages.seal();
        pages.certifyOldest();
        for (int times = 0; times < 2; times++) {
            pages.put(OWNER, shared, bytesOf(0));
            pages.put(OWNER, undone, bytesOf(1));
        }
        pages.seal();

        pages.undoNewest();

        assertThat(pages.get(OWNER, shared)).isEqualTo(bytesOf(0));
        assertThatThrownBy(() -> pages.get(OWNER, undone)).isInstanceOf(StoreException.class);
        pages.saveWith(new Batch()).run();
        assertThatThrownBy(() -> pages.get(OWNER, shared)).isInstanceOf(StoreException.class);
    }

    private static void readAll(TreePages pages) {
        for (int page = 0; page < PAGES; page++) {
            assertThat(pages.get(OWNER, new PageRef(page, TreePage.hashOf(bytesOf(page)))))
                    .isEqualTo(bytesOf(page));
        }
    }

    private static byte[] bytesOf(int page) {
        return ByteBuffer.allocate(1 << 10).putInt(page).array();
    }
}
