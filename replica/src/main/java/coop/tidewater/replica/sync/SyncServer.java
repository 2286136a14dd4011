package coop.tidewater.replica.sync;

import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.mempool.Uplink;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Answers the peers that are catching up. They take turns, one answer is read at a time, and all of them together get
 * only what gossip leaves of the uplink, so neither a crowd nor a greedy peer slows this node's gossip.
 */
public final class SyncServer {

    private static final int BURST_MILLIS = 10;
    /** More than an honest peer asks at once. The rest is dropped. */
    private static final int MAX_REQUESTS_PER_PEER = 2 * ChunkFetcher.MAX_ASKED_PER_PEER;
    /** What even an empty answer counts for, since it takes a read. */
    private static final int ANSWER_OVERHEAD_BYTES = 2 << 10;

    private final Context context;
    private final Uplink uplink;
    private final TokenBucket bytes = new TokenBucket();
    private final SequencedMap<Integer, Queue<Message.Request>> turns = new LinkedHashMap<>();
    private boolean isReading;

    /** What is left to send of the answer that was read last, and to whom. */
    private final Queue<Message> unsent = new ArrayDeque<>();

    private int asker = -1;

    public SyncServer(Context context, Uplink uplink) {
        this.context = context;
        this.uplink = uplink;
    }

    public void receive(int peer, Message.Request request) {
        Queue<Message.Request> waiting = turns.computeIfAbsent(peer, _ -> new ArrayDeque<>());
        if (waiting.size() < MAX_REQUESTS_PER_PEER) {
            waiting.add(request);
        }
    }

    public void disconnected(int peer) {
        turns.remove(peer);
        if (peer == asker) {
            unsent.clear();
        }
    }

    public void served(int peer, Message.Answer answer) {
        isReading = false;
        asker = peer;
        unsent.addAll(Slices.of(answer));
    }

    public long tick() {
        if (isReading || (turns.isEmpty() && unsent.isEmpty())) {
            return Long.MAX_VALUE;
        }
        double bytesPerSecond = uplink.spareBytesPerSecond();
        double balance = bytes.refill(context.nowMillis(), bytesPerSecond, bytesPerSecond * BURST_MILLIS / 1000);
        while (balance >= 0 && !unsent.isEmpty()) {
            balance -= send(unsent.remove());
        }
        if (balance < 0) {
            return context.nowMillis() + 1 + (long) (-balance * 1000 / bytesPerSecond);
        }
        if (!turns.isEmpty()) {
            readNext();
        }
        return Long.MAX_VALUE;
    }

    /** Returns what it has cost. */
    private long send(Message message) {
        long costBytes = switch (message) {
            case Message.Slice slice -> slice.bytes().length;
            case Message.Answer answer -> ANSWER_OVERHEAD_BYTES + answer.sizeBytes();
            default -> throw new IllegalArgumentException(message + " is no part of an answer");
        };
        bytes.spend(costBytes);
        context.effects().send(asker, message);
        return costBytes;
    }

    private void readNext() {
        Map.Entry<Integer, Queue<Message.Request>> turn = turns.pollFirstEntry();
        isReading = true;
        context.effects().serve(turn.getKey(), turn.getValue().remove());
        if (!turn.getValue().isEmpty()) {
            turns.putLast(turn.getKey(), turn.getValue());
        }
    }
}
