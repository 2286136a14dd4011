package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.CHUNKS_PER_PEER;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.peers.SendQueue.Lane;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Answers the peers that are catching up. They take turns, and the next answer is read only when the last has left. */
public final class SyncServer {
    private record Waiting(Message.Request request, long sinceMillis) {}

    private record Answering(int peer, Message.Request request) {}

    private final Effects effects;
    private final Clock clock;
    private final SendQueue sendQueue;
    private final SequencedMap<Integer, Queue<Waiting>> turns = new LinkedHashMap<>();
    private boolean isReading;
    private @Nullable Answering answering;

    public SyncServer(Effects effects, SendQueue sendQueue, Clock clock) {
        this.clock = clock;
        this.effects = effects;
        this.sendQueue = sendQueue;
    }

    /**
     * A peer that is kept waiting asks again, and asks others. Behind a thin link it would be sent ever more that it no longer
     * needs. So a request replaces its repeats and all that the peer has given up on. More than an honest peer asks at once is dropped.
     */
    public void receive(int peer, Message.Request request) {
        if (new Answering(peer, request).equals(answering)) {
            return;
        }
        Queue<Waiting> waiting = turns.computeIfAbsent(peer, _ -> new ArrayDeque<>());
        waiting.removeIf(
                older -> older.request.equals(request) || clock.nowMillis() - older.sinceMillis > STALL_MILLIS);
        if (waiting.size() < 2 * CHUNKS_PER_PEER) {
            waiting.add(new Waiting(request, clock.nowMillis()));
        }
    }

    public void disconnected(int peer) {
        turns.remove(peer);
        answering = answering != null && answering.peer == peer ? null : answering;
    }

    public void served(int peer, Message.Answer answer) {
        isReading = false;
        Slices.of(answer).forEach(part -> sendQueue.sendLater(Lane.SYNC, peer, part));
    }

    public void tick() {
        if (isReading || sendQueue.waitingBytes(Lane.SYNC) > 0) {
            return;
        }
        answering = null;
        if (!turns.isEmpty()) {
            Map.Entry<Integer, Queue<Waiting>> turn = turns.pollFirstEntry();
            isReading = true;
            answering = new Answering(turn.getKey(), takeMostPressing(turn.getValue()));
            effects.serve(answering.peer, answering.request);
            if (!turn.getValue().isEmpty()) {
                turns.putLast(turn.getKey(), turn.getValue());
            }
        }
    }

    /** Chunks go last: a peer whose blocks waited behind them would take itself for stuck, and begin another snapshot. */
    private static Message.Request takeMostPressing(Queue<Waiting> waiting) {
        Waiting next = waiting.stream()
                .filter(other -> !(other.request instanceof Message.AskPiece))
                .findFirst()
                .orElse(waiting.element());
        waiting.remove(next);
        return next.request;
    }
}
