package coop.tidewater.ledger.genesis;

import coop.tidewater.ledger.state.PostPage;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.DenseTree;
import coop.tidewater.ledger.tree.Leaves;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.StateSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Gathers founding posts into chunks of whole pages, and has several chunks hashed and written at once. */
final class FoundingPosts {
    private static final int CHUNK_BODY_BYTES = 32 << 20;
    private static final int MAX_CHUNK_POSTS = 1 << 18;
    private static final int MAX_CHUNKS_IN_FLIGHT = 8;

    /** A post before its body is hashed. */
    private record Draft(long space, long author, long previous) {}

    private final Consumer<Run> sink;
    private final Executor workers;
    private final long timeMillis;
    private final Queue<CompletableFuture<List<Hash>>> inFlight = new ArrayDeque<>();
    private final Run.Builder pageRoots = new Run.Builder(Table.POST_PAGE_ROOTS);
    private List<Draft> drafts = new ArrayList<>();
    private Run.Builder bodies = new Run.Builder(Table.POST_BODIES);
    private long count;

    FoundingPosts(Consumer<Run> sink, Executor workers, long timeMillis) {
        this.sink = sink;
        this.workers = workers;
        this.timeMillis = timeMillis;
    }

    long add(long space, long author, long previous, byte[] body) {
        if (count % PostPage.POSTS == 0
                && (bodies.valueBytes() >= CHUNK_BODY_BYTES || drafts.size() >= MAX_CHUNK_POSTS)) {
            startChunk();
        }
        drafts.add(new Draft(space, author, previous));
        bodies.add(count, body);
        return count++;
    }

    StateSummary.Extent finish() {
        var tree = new DenseTree();
        if (count > 0) {
            startChunk();
            while (!inFlight.isEmpty()) {
                collectOldest();
            }
            Run roots = pageRoots.build();
            tree.set(Leaves.of(roots));
            sink.accept(roots);
        }
        return new StateSummary.Extent(count, tree.root());
    }

    void close() {
        inFlight.forEach(chunk -> chunk.exceptionally(failure -> List.of()).join());
    }

    private void startChunk() {
        if (inFlight.size() == MAX_CHUNKS_IN_FLIGHT) {
            collectOldest();
        }
        List<Draft> chunkDrafts = drafts;
        Run.Builder chunkBodies = bodies;
        inFlight.add(CompletableFuture.supplyAsync(() -> write(chunkDrafts, chunkBodies.build()), workers));
        drafts = new ArrayList<>();
        bodies = new Run.Builder(Table.POST_BODIES);
    }

    private void collectOldest() {
        try {
            inFlight.remove().join().forEach(root -> pageRoots.add(pageRoots.size(), root::encode));
        } catch (CompletionException e) {
            throw new StoreException("the founding posts could not be written", e);
        }
    }

    /** Gives the roots of the chunk's pages. */
    private List<Hash> write(List<Draft> chunk, Run chunkBodies) {
        var pages = new Run.Builder(Table.POST_PAGES);
        var roots = new ArrayList<Hash>();
        for (int first = 0; first < chunk.size(); first += PostPage.POSTS) {
            var posts = new TreeMap<Long, Post>();
            for (int i = first; i < Math.min(first + PostPage.POSTS, chunk.size()); i++) {
                Draft draft = chunk.get(i);
                Hash body = Hash.of(chunkBodies.values(), chunkBodies.start(i), chunkBodies.length(i));
                posts.put(chunkBodies.key(i), new Post(draft.space, draft.author, timeMillis, draft.previous, body));
            }
            PostPage page = PostPage.EMPTY.with(posts);
            pages.add(PostPage.numberOf(posts.firstKey()), page::encode);
            roots.add(page.root());
        }
        sink.accept(chunkBodies);
        sink.accept(pages.build());
        return roots;
    }
}
