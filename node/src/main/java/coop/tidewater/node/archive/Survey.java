package coop.tidewater.node.archive;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.NodeClient;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * Asks every known node for something that a vote has let go. It counts as lost only if none gives it, and at least half say that neither they
 * nor any archive has it. A node that is down, starting or busy has said no such thing.
 */
final class Survey {
    private static final Duration PROMPT = Duration.ofSeconds(1);

    private final LedgerClient client;
    private volatile boolean hasDiscovered;

    /** Those that did not answer in time when they were last asked. They are asked last, so that one which hangs costs its time only once. */
    private final Set<NodeClient> silent = ConcurrentHashMap.newKeySet();

    /** Those that had no say when something was taken for lost. */
    private final Set<NodeClient> missed = ConcurrentHashMap.newKeySet();

    Survey(LedgerClient client) {
        this.client = client;
    }

    Optional<List<Block>> blocks(long fromHeight) {
        return ask(
                0,
                node -> node.blocks(fromHeight).thenApply(blocks -> {
                    if (blocks.isEmpty()) {
                        throw new LedgerException(Problem.Code.BEHIND, "it has no block " + fromHeight);
                    }
                    return blocks;
                }));
    }

    /** Each page begins at another node, or they would fill the link of the one that may alone have the blocks and lines. */
    Optional<Answer> page(long number) {
        return ask(number, node -> node.answer(new Query.OfPage(number), client.position()));
    }

    /** Empty if it is lost. It throws if that is not known. */
    private <T> Optional<T> ask(long first, Function<NodeClient, CompletableFuture<T>> request) {
        var nodes = new ArrayList<>(nodes());
        Collections.rotate(nodes, -(int) (first % nodes.size()));
        nodes.sort(Comparator.comparing(Set.copyOf(silent)::contains));
        var doubts = new LinkedHashMap<NodeClient, CompletionException>();
        for (NodeClient node : nodes) {
            silent.remove(node);
            try {
                T given = request.apply(node)
                        .orTimeout(Archiver.PATIENCE.giveUpAfter().toMillis(), TimeUnit.MILLISECONDS)
                        .join();
                return Optional.of(given);
            } catch (CompletionException e) {
                if (e.getCause() instanceof TimeoutException) {
                    silent.add(node);
                }
                if (!saysItIsLacking(e)) {
                    doubts.put(node, e);
                }
            }
        }
        requireFewDoubts(doubts, nodes.size());
        return Optional.empty();
    }

    /** Whether every node can have had its say just now. One that is down has not, nor one whose link is full of pages. */
    boolean doAllAnswer() {
        return client.nodes().stream().allMatch(Survey::answers);
    }

    /** Whether a node that was missed answers now. It says so once. */
    boolean hasAnyReturned() {
        return missed.removeIf(Survey::answers);
    }

    private static boolean answers(NodeClient node) {
        return node.status()
                .thenApply(status -> status.node().isServing())
                .orTimeout(PROMPT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> false)
                .join();
    }

    static boolean saysItIsLacking(CompletionException failure) {
        return failure.getCause() instanceof LedgerException problem && problem.code() == Problem.Code.ARCHIVED;
    }

    /**
     * The end of a stretch of blocks that is lost, and at most {@code end}. The nodes say where their own blocks go on. A year may be lost,
     * so what only other archives have is sought in growing steps, which may pass over a little. But archives drop nothing.
     */
    long firstGivenAfter(long lost, long end, LongPredicate isGiven) {
        long low = lost;
        long high = lost + 1 < end ? Math.min(end, firstKeptFrom(lost + 1)) : end;
        for (long step = 1; high - low > 1; step = Math.min(2 * step, high - low)) {
            long probe = low + Math.min(step, (high - low) / 2);
            if (isGiven.test(probe)) {
                high = probe;
            } else {
                low = probe;
            }
        }
        return high;
    }

    /** The lowest block from there on that any node has on its own disk, or else the highest number. */
    long firstKeptFrom(long height) {
        var answers = new LinkedHashMap<NodeClient, CompletableFuture<Optional<Block>>>();
        for (NodeClient node : nodes()) {
            answers.put(
                    node,
                    node.firstKeptBlock(height)
                            .orTimeout(Archiver.PATIENCE.giveUpAfter().toMillis(), TimeUnit.MILLISECONDS));
        }
        var heights = new TreeSet<>(Set.of(Long.MAX_VALUE));
        var doubts = new LinkedHashMap<NodeClient, CompletionException>();
        answers.forEach((node, answer) -> {
            try {
                answer.join().ifPresent(block -> heights.add(block.header().height()));
            } catch (CompletionException e) {
                doubts.put(node, e);
            }
        });
        requireFewDoubts(doubts, answers.size());
        return heights.first();
    }

    private List<NodeClient> nodes() {
        if (!hasDiscovered) {
            client.discover().join();
            hasDiscovered = true;
        }
        return client.nodes();
    }

    private void requireFewDoubts(SequencedMap<NodeClient, CompletionException> doubts, int nodes) {
        missed.addAll(doubts.keySet());
        if (2 * doubts.size() > nodes) {
            throw doubts.firstEntry().getValue();
        }
    }
}
