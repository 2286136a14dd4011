package coop.tidewater.lab.bench;

import coop.tidewater.lab.check.Balances;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.OrderCheck;
import coop.tidewater.lab.check.Placement;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.load.Stage;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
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
    private static final int FETCHES_AT_ONCE = 16;

    private final Stage stage;
    private final List<Integer> nodes;
    private final Findings findings;
    private final OrderCheck check;
    private final Balances balances;
    private final Map<Long, String> landmarks = new TreeMap<>();
    private BlockHeader tip;
    private int turn;

    FinalOrder(
            Stage stage,
            List<Integer> nodes,
            BlockHeader genesis,
            OrderCheck check,
            Balances balances,
            Findings findings) {
        this.stage = stage;
        this.nodes = nodes;
        this.tip = genesis;
        this.check = check;
        this.balances = balances;
        this.findings = findings;
        turn = stage.share().index();
    }

    void followTo(long position, long height) {
        balances.reached(tip.position());
        var asked = new TreeMap<Long, CompletableFuture<Optional<List<Block>>>>();
        int failures = 0;
        while (tip.position() < position || tip.height() < height) {
            long next = tip.height() + 1;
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
                                .formatted(tip.height() + 1));
                return;
            }
            blocks.stream().filter(block -> block.header().height() >= next).forEach(this::follow);
            // An answer's length is not known beforehand, so the stretches overlap a little.
            int stride = Math.max(1, blocks.size() * 3 / 4);
            for (int ahead = 0; ahead < FETCHES_AT_ONCE && !blocks.isEmpty(); ahead++) {
                long from = tip.height() + 1 + (long) ahead * stride;
                if (from <= height && asked.subMap(from - stride + 1, from + 1).isEmpty()) {
                    asked.put(from, fetch(from));
                }
            }
        }
    }

    long position() {
        return tip.position();
    }

    Map<Long, String> landmarks() {
        return landmarks;
    }

    /** Each from the next node, so that the order that is checked is not just one node's. */
    private CompletableFuture<Optional<List<Block>>> fetch(long height) {
        return Audit.orEmpty(
                stage.connections().to(nodes.get(turn++ % nodes.size())).blocks(height));
    }

    private void follow(Block block) {
        BlockHeader header = block.header();
        List<BlockBody.Entry> entries = BlockBody.of(block).entries();
        if (!header.previous().equals(tip.hash(stage.network()))
                || header.position() != tip.position() + entries.size()) {
            findings.add(
                    Promise.P2,
                    "the block at height %d does not follow from the one before".formatted(header.height()));
        }
        long position = tip.position();
        for (BlockBody.Entry entry : entries) {
            position++;
            check.action(entry.action().id(), Placement.of(position, entry.outcome()));
            if (entry.outcome().succeeded() && entry.action().operation() instanceof Operation.Transfer transfer) {
                balances.transferred(
                        (int) entry.action().signer(), (int) transfer.recipient(), transfer.amount(), position);
            }
        }
        tip = header;
        Hash hash = header.hash(stage.network());
        check.block(header.height(), hash);
        balances.reached(header.position());
        if (header.height() % LANDMARK_SPACING == 0) {
            landmarks.put(header.height(), hash.toString());
        }
    }
}
