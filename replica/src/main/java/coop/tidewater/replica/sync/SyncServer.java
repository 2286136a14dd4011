package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.DOWNLOADS_PER_PEER;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.peers.SendQueue.Lane;
import coop.tidewater.replica.wire.Message;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Answers the peers that are catching up. */
public final class SyncServer {
    /** The peers take turns in it, and the next answer is read only when the last has nearly left. */
    private final class Line {
        /** Each peer's requests, with when each was last made. One stays while it is answered, so a repeat adds nothing. */
        final SequencedMap<Integer, Map<Message.Request, Long>> turns = new LinkedHashMap<>();

        final Lane lane;
        boolean isReading;
        Runnable endTurn = () -> {};

        Line(Lane lane) {
            this.lane = lane;
        }

        void tick() {
            if (isReading || turns.isEmpty() || sendQueue.waitingBytes(lane) >= Message.Slice.MAX_BYTES) {
                return;
            }
            endTurn.run();
            turns.values().removeIf(Map::isEmpty);
            Map.Entry<Integer, Map<Message.Request, Long>> turn = turns.firstEntry();
            if (turn != null) {
                turns.putLast(turn.getKey(), turn.getValue());
                Message.Request oldest = turn.getValue().keySet().iterator().next();
                endTurn = () -> turn.getValue().remove(oldest);
                isReading = true;
                effects.serve(turn.getKey(), oldest);
            }
        }
    }

    private final Effects effects;
    private final Clock clock;
    private final SendQueue sendQueue;
    private final Map<Lane, Line> lines = new EnumMap<>(Lane.class);

    public SyncServer(Effects effects, SendQueue sendQueue, Clock clock) {
        this.clock = clock;
        this.effects = effects;
        this.sendQueue = sendQueue;
    }

    /** A page of posts may take seconds. A peer whose blocks or snapshot waited behind one would only fall further behind. */
    static Lane laneOf(Message.Request request) {
        return switch (request) {
            case Message.AskPiece(PieceId id) -> id.kind() == PieceId.Kind.POSTS ? Lane.PAGES : Lane.CHUNKS;
            case Message.AskSkipped _ -> Lane.SKIPPED_BLOCKS;
            case Message.AskChains _ -> Lane.CHAINS;
            default -> Lane.BLOCKS;
        };
    }

    private Line lineOf(Message.Request request) {
        return lines.computeIfAbsent(laneOf(request), Line::new);
    }

    /** Behind a thin link a peer would be sent ever more that it has since had from others, so what it has given up on is dropped. */
    public void receive(int peer, Message.Request request) {
        Map<Message.Request, Long> waiting = lineOf(request).turns.computeIfAbsent(peer, _ -> new LinkedHashMap<>());
        waiting.values().removeIf(askedMillis -> clock.nowMillis() - askedMillis > STALL_MILLIS);
        if (waiting.size() < 2 * DOWNLOADS_PER_PEER) {
            waiting.put(request, clock.nowMillis());
        }
    }

    public void disconnected(int peer) {
        lines.values().forEach(line -> line.turns.remove(peer));
    }

    public void served(int peer, List<Message.Slice> answer) {
        Line line = lineOf(answer.getFirst().request());
        line.isReading = false;
        answer.forEach(slice -> sendQueue.sendLater(line.lane, peer, slice));
    }

    public void tick() {
        lines.values().forEach(Line::tick);
    }
}
