package coop.tidewater.node;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.core.Message;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.block.Block;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Reads certified blocks for peers that are catching up, away from the replica's thread. A peer has one request
 * waiting at most, its newest, and whoever has had least goes first, so a greedy peer only delays itself.
 */
final class BlockServer {
    /** The rest of the uplink is left to gossip. */
    private static final double SHARE_OF_UPLINK = 2.0 / 3;
    /** What even an empty answer counts for. */
    private static final int BLOCK_OVERHEAD_BYTES = 512;

    private final Executor thread;
    private final Ledger ledger;
    private final Mesh mesh;
    private final double nanosPerByte;
    private final Map<Integer, Message.Fetch> waiting = new ConcurrentHashMap<>();
    /** Since the last time that nobody was waiting. */
    private final Map<Integer, Long> servedBytes = new HashMap<>();

    BlockServer(Executor thread, Ledger ledger, Mesh mesh, long uplinkBytesPerSecond) {
        this.thread = thread;
        this.ledger = ledger;
        this.mesh = mesh;
        this.nanosPerByte = TimeUnit.SECONDS.toNanos(1) / (SHARE_OF_UPLINK * uplinkBytesPerSecond);
    }

    void serve(int peer, Message.Fetch request) {
        if (waiting.put(peer, request) == null) {
            thread.execute(this::serveOne);
        }
    }

    private void serveOne() {
        int peer = waiting.keySet().stream()
                .min(Comparator.comparingLong(id -> servedBytes.getOrDefault(id, 0L)))
                .orElseThrow();
        Message.Fetch request = Objects.requireNonNull(waiting.remove(peer));
        List<Block> blocks = ledger.blocks(request.fromHeight(), Message.Blocks.TARGET_BYTES).stream()
                .limit(Message.Blocks.MAX_BLOCKS)
                .map(block -> block.header().height() < request.bodiesFromHeight()
                        ? new Block(block.certified(), new byte[0])
                        : block)
                .toList();
        mesh.send(new int[] {peer}, new Message.Blocks(blocks));
        mesh.flush();

        long bytes = BLOCK_OVERHEAD_BYTES * (blocks.size() + 1L)
                + blocks.stream().mapToLong(block -> block.body().length).sum();
        servedBytes.merge(peer, bytes, Long::sum);
        LockSupport.parkNanos((long) (bytes * nanosPerByte));
        if (waiting.isEmpty()) {
            servedBytes.clear();
        }
    }
}
