package coop.tidewater.ledger.genesis;

import coop.tidewater.ledger.state.TreePages;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.DenseTree;
import coop.tidewater.ledger.tree.Leaves;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.tree.TreeRoot;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** Writes a founding's records with their trees, several chunks at once. Where the chunks are cut changes nothing of the state. */
record FoundingTables(Consumer<Run> sink, Executor workers, OffHeap memory) {
    /** Records, and entries in their trees. */
    private static final int CHUNK_ITEMS = 1 << 18;

    private static final int MAX_CHUNKS_IN_FLIGHT = 8;

    interface Maker {
        StateRecord make(int number, Pages pages);
    }

    /** The pages of one chunk's trees. */
    static final class Pages {
        private final SortedMap<Long, byte[]> byKey = new TreeMap<>();

        static OwnerTree newTree() {
            return new OwnerTree(Optional.empty(), ref -> {
                throw new IllegalStateException("a new tree asks for " + ref);
            });
        }

        Optional<TreeRoot> seal(Owner.Kind kind, long number, OwnerTree tree) {
            return tree.seal(
                    (ref, page) -> byKey.put(TreePages.keyOf(new Owner(kind, number), ref.page()), page), _ -> {});
        }
    }

    /** @param entries about how many a record's tree will have */
    StateSummary.Extent write(Table table, int count, IntUnaryOperator entries, Maker maker) {
        var tree = new DenseTree(Optional.of(memory));
        Queue<CompletableFuture<Run>> inFlight = new ArrayDeque<>();
        try {
            for (int next = 0; next < count || !inFlight.isEmpty(); ) {
                while (next < count && inFlight.size() < MAX_CHUNKS_IN_FLIGHT) {
                    int first = next;
                    for (long items = 0; next < count && items < CHUNK_ITEMS; next++) {
                        items += 1L + entries.applyAsInt(next);
                    }
                    int end = next;
                    inFlight.add(CompletableFuture.supplyAsync(() -> writeChunk(table, first, end, maker), workers));
                }
                tree.set(Leaves.hashing(inFlight.remove().join()));
            }
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            inFlight.forEach(chunk -> chunk.handle((_, _) -> true).join());
        }
        return new StateSummary.Extent(count, tree.root());
    }

    private Run writeChunk(Table table, int first, int end, Maker maker) {
        var pages = new Pages();
        var records = new Run.Builder(table);
        for (int number = first; number < end; number++) {
            records.add(number, maker.make(number, pages)::encode);
        }
        if (!pages.byKey.isEmpty()) {
            sink.accept(Run.of(Table.TREE_PAGES, pages.byKey));
        }
        Run run = records.build();
        sink.accept(run);
        return run;
    }
}
