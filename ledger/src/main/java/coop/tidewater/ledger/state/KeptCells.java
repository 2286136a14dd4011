package coop.tidewater.ledger.state;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.StateTable;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.Stream;

/**
 * What a state has in memory, apart from any state. It is loaded from the disk; or it is left by a state that a snapshot replaces, and
 * then overwritten with what differs. Nothing is known of it until a {@link State} has compared its root.
 */
public final class KeptCells implements AutoCloseable {
    final OffHeap memory;
    final Map<StateTable<?>, HotArray<?>> arrays = new LinkedHashMap<>();
    final MarkIndex accountsByOpeningKey;
    final PageCache pages;
    private final BitSet overwrittenAccounts = new BitSet();

    /** @throws NotHeldException if a table has gaps */
    public KeptCells(Store store, OffHeap memory) {
        this.memory = memory;
        ForkJoinTask<PageCache> loadingPages =
                ForkJoinTask.adapt(() -> TreePages.load(store)).fork();
        ForkJoinTask<MarkIndex> indexing = null;
        try {
            var marks = new MarkIndex.Marks(Account::openingMark);
            var accounts = new HotArray<>(store, StateTable.ACCOUNTS, memory, marks::add);
            arrays.put(StateTable.ACCOUNTS, accounts);
            indexing = ForkJoinTask.adapt(() -> new MarkIndex(accounts, marks)).fork();
            StateTable.ALL.stream()
                    .filter(StateTable::isInMemory)
                    .forEach(table ->
                            arrays.computeIfAbsent(table, _ -> new HotArray<>(store, table, memory.secondary())));
        } finally {
            // After a failure the caller frees the memory.
            Stream.of(indexing, loadingPages).filter(Objects::nonNull).forEach(ForkJoinTask::quietlyJoin);
        }
        this.pages = loadingPages.join();
        this.accountsByOpeningKey = indexing.join();
    }

    /** Those beyond their table's end must continue it. A table that is not in memory is passed over. */
    public void overwrite(Run records) {
        records.table().contents().map(arrays::get).ifPresent(array -> array.load(records));
        for (int i = 0; records.table() == Table.ACCOUNTS && i < records.size(); i++) {
            overwrittenAccounts.set(Math.toIntExact(records.key(i)));
        }
    }

    /** Since a state last left it. */
    public boolean hasOverwritten(long account) {
        return overwrittenAccounts.get(Math.toIntExact(account));
    }

    void left() {
        overwrittenAccounts.clear();
        arrays.values().forEach(HotArray::restart);
    }

    @Override
    public void close() {
        memory.close();
    }
}
