package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.CHUNKS_PER_PEER;

import coop.tidewater.replica.Effects;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.peers.SendQueue.Lane;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** Answers the peers that are catching up. They take turns, and the next answer is read only when the last has left. */
public final class SyncServer {
    private final Effects effects;
    private final SendQueue sendQueue;
    private final SequencedMap<Integer, Queue<Message.Request>> turns = new LinkedHashMap<>();
    private boolean isReading;

    public SyncServer(Effects effects, SendQueue sendQueue) {
        this.effects = effects;
        this.sendQueue = sendQueue;
    }

    /** What is more than an honest peer asks at once is dropped. */
    public void receive(int peer, Message.Request request) {
        Queue<Message.Request> waiting = turns.computeIfAbsent(peer, _ -> new ArrayDeque<>());
        if (waiting.size() < 2 * CHUNKS_PER_PEER) {
            waiting.add(request);
        }
    }

    public void disconnected(int peer) {
        turns.remove(peer);
    }

    public void served(int peer, Message.Answer answer) {
        isReading = false;
        Slices.of(answer).forEach(part -> sendQueue.sendLater(Lane.SYNC, peer, part));
    }

    public void tick() {
        if (!isReading && !turns.isEmpty() && sendQueue.waitingBytes(Lane.SYNC) == 0) {
            Map.Entry<Integer, Queue<Message.Request>> turn = turns.pollFirstEntry();
            isReading = true;
            effects.serve(turn.getKey(), turn.getValue().remove());
            if (!turn.getValue().isEmpty()) {
                turns.putLast(turn.getKey(), turn.getValue());
            }
        }
    }
}
