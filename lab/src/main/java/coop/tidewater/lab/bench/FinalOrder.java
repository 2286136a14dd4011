package coop.tidewater.lab.bench;

import coop.tidewater.lab.check.BooksCheck;
import coop.tidewater.lab.check.ChainCheck;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.crowd.Stage;
import coop.tidewater.lab.load.ClientConnections;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Fetches the certified blocks from the genesis on, and takes the checks through them. */
final class FinalOrder {
    /** Client machines compare the blocks at every so many heights with one another. */
    private static final int LANDMARK_SPACING = 64;

    private static final int ATTEMPTS_PER_NODE = 3;
    private static final int MIN_FETCHES_AT_ONCE = 16;
    private static final int MAX_FETCHES_AT_ONCE = 48;

    private final Stage stage;
    private final ClientConnections connections;
    private final List<Integer> nodes;
    private final ChainCheck check;
    private final BooksCheck books;
    private final Findings findings;
    private final Map<Long, String> landmarks = new TreeMap<>();
    private int turn;

    FinalOrder(
            Stage stage,
            ClientConnections connections,
            List<Integer> nodes,
            ChainCheck check,
            BooksCheck books,
            Findings findings) {
        this.stage = stage;
        this.connections = connections;
        this.nodes = nodes;
        this.check = check;
        this.books = books;
        this.findings = findings;
        turn = stage.share().index();
    }

    void followTo(long position, long height) {
        var asked = new TreeMap<Long, CompletableFuture<Optional<List<Block>>>>();
        int fetchesAtOnce = Math.clamp(nodes.size(), MIN_FETCHES_AT_ONCE, MAX_FETCHES_AT_ONCE);
        int failures = 0;
        while (check.tip().position() < position || check.tip().height() < height) {
            long next = check.tip().height() + 1;
            if (asked.floorKey(next) == null) {
                asked.put(next, fetch(next));
            }
            var answer = asked.pollFirstEntry();
            List<Block> blocks = answer.getValue().join().orElse(List.of());
            failures = blocks.isEmpty() ? failures + 1 : 0;
            if (failures > ATTEMPTS_PER_NODE * nodes.size()) {
                findings.add(
                        Promise.P1,
                        "no node gave the block at height %d, so the order from there on is lost"
                                .formatted(check.tip().height() + 1));
                return;
            }
            blocks.stream().filter(block -> block.header().height() >= next).forEach(this::follow);
            // An answer's length is not known beforehand, so the stretches overlap a little.
            int stride = Math.max(1, blocks.size() * 3 / 4);
            for (int ahead = 0; ahead < fetchesAtOnce && !blocks.isEmpty(); ahead++) {
                long from = check.tip().height() + 1 + (long) ahead * stride;
                if (from <= height && asked.subMap(from - stride + 1, from + 1).isEmpty()) {
                    asked.put(from, fetch(from));
                }
            }
        }
    }

    Map<Long, String> landmarks() {
        return landmarks;
    }

    /** Each from the next node, so that the order that is checked is not just one node's. */
    private CompletableFuture<Optional<List<Block>>> fetch(long height) {
        return NodeAudit.orEmpty(
                connections.to(nodes.get(turn++ % nodes.size())).blocks(height));
    }

    private void follow(Block block) {
        BlockHeader header = block.header();
        BlockBody body = BlockBody.of(block);
        check.follow(header, body);
        books.follow(header, body);
        if (header.height() % LANDMARK_SPACING == 0) {
            landmarks.put(header.height(), header.hash(stage.network()).toString());
        }
    }
}
