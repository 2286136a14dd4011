package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.UNCHECKED_BYTES;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.replica.wire.Message;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Cuts a long answer into slices, and joins them again. At the peak one block takes a tenth of a second to upload. Sent
 * whole, it would hold up its sender's next event for that long, and with it a network that has no node to spare.
 */
final class Slices {

    /** A longer answer is too rare to matter, and goes whole. */
    private static final int MAX_SLICED_BYTES = UNCHECKED_BYTES / 4;

    /** What has come of one answer. */
    private static final class Bodies {
        final Map<Long, ByteArrayOutputStream> byHeight = new HashMap<>();
        int sizeBytes;
    }

    private final Map<Integer, Bodies> byPeer = new HashMap<>();
    private final IntPredicate isAwaited;
    private int heldBytes;

    /** @param isAwaited tells the peers that were asked for blocks, and are not overdue */
    Slices(IntPredicate isAwaited) {
        this.isAwaited = isAwaited;
    }

    /** The messages to send: the blocks' bodies in slices, and then the answer without them. */
    static List<Message> of(Message.Answer answer) {
        if (!(answer instanceof Message.Blocks(List<Block> blocks))
                || answer.sizeBytes() <= Message.Slice.MAX_BYTES
                || answer.sizeBytes() > MAX_SLICED_BYTES) {
            return List.of(answer);
        }
        var messages = new ArrayList<Message>();
        for (Block block : blocks) {
            byte[] body = block.body();
            for (int from = 0; from < body.length; from += Message.Slice.MAX_BYTES) {
                int to = Math.min(body.length, from + Message.Slice.MAX_BYTES);
                messages.add(new Message.Slice(block.header().height(), Arrays.copyOfRange(body, from, to)));
            }
        }
        messages.add(new Message.Blocks(blocks.stream()
                .map(block -> new Block(block.certified(), new byte[0]))
                .toList()));
        return messages;
    }

    void keep(int peer, Message.Slice slice) {
        Bodies bodies = byPeer.computeIfAbsent(peer, _ -> new Bodies());
        bodies.byHeight
                .computeIfAbsent(slice.height(), _ -> new ByteArrayOutputStream())
                .writeBytes(slice.bytes());
        bodies.sizeBytes += slice.bytes().length;
        heldBytes += slice.bytes().length;
        if (bodies.byHeight.size() > Message.Blocks.MAX_BLOCKS || bodies.sizeBytes > MAX_SLICED_BYTES) {
            forget(peer);
        }
        while (heldBytes > UNCHECKED_BYTES) {
            forget(leastDeserving());
        }
    }

    /**
     * Slices cannot be checked until their answer ends, so all peers share one room. Overdue answers lose it first, or
     * liars that never end theirs could each hold a little less than an honest one needs.
     */
    private int leastDeserving() {
        return Collections.max(
                        byPeer.entrySet(),
                        Comparator.comparing((Map.Entry<Integer, Bodies> held) -> !isAwaited.test(held.getKey()))
                                .thenComparingInt(held -> held.getValue().sizeBytes))
                .getKey();
    }

    /** A body that has lost a slice is found out like a forged one, by its hash. */
    Message.Blocks join(int peer, Message.Blocks answer) {
        Bodies bodies = byPeer.get(peer);
        if (bodies == null) {
            return answer;
        }
        forget(peer);
        var blocks = new ArrayList<Block>();
        for (Block block : answer.blocks()) {
            ByteArrayOutputStream body = bodies.byHeight.remove(block.header().height());
            blocks.add(body == null ? block : new Block(block.certified(), body.toByteArray()));
        }
        return new Message.Blocks(blocks);
    }

    void forget(int peer) {
        Bodies bodies = byPeer.remove(peer);
        heldBytes -= bodies == null ? 0 : bodies.sizeBytes;
    }
}
