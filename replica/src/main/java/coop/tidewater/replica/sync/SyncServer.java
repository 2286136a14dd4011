package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.DOWNLOADS_PER_PEER;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.peers.SendQueue.Lane;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;

/** Answers the peers that are catching up. */
public final class SyncServer {
    private record Reading(int peer, Message.Request request) {}

    /** The peers take turns in it, whoever has cost least first, and the next answer is read only when the last has nearly left. */
    private final class Line {
        /** Each peer's requests, with when each was last made. One stays while it is answered, so a repeat adds nothing. */
        final SequencedMap<Integer, Map<Message.Request, Long>> turns = new LinkedHashMap<>();

        /** The time that each peer's answers have taken to find. It is kept only where that is not bounded by their length. */
        final Map<Integer, Long> spentMillis = new HashMap<>();

        final Lane lane;
        long beganMillis;

        /** The most that a peer had cost when its turn came. Nobody saves up by not asking: its count goes on from here. */
        long levelMillis;

        /** Each with what takes its request off the peer's list. That is done once the answer has nearly left. */
        final Map<Reading, Runnable> readings = new HashMap<>();

        final List<Runnable> answered = new ArrayList<>();

        Line(Lane lane) {
            this.lane = lane;
        }

        void tick() {
            for (int room = (lane == Lane.CELLS ? CELLS_READ_AT_ONCE : 1) - readings.size();
                    room > 0 && !turns.isEmpty() && sendQueue.waitingBytes(lane) < Message.Slice.MAX_BYTES;
                    room--) {
                answered.forEach(Runnable::run);
                answered.clear();
                turns.values().removeIf(Map::isEmpty);
                Optional<Reading> next = turns.keySet().stream()
                        .flatMap(peer -> oldestUnread(peer).stream())
                        .min(Comparator.comparing(each -> spentMillis.getOrDefault(each.peer, 0L)));
                if (next.isEmpty()) {
                    return;
                }
                begin(next.get());
            }
        }

        Optional<Reading> oldestUnread(int peer) {
            return turns.getOrDefault(peer, Map.of()).keySet().stream()
                    .map(request -> new Reading(peer, request))
                    .filter(reading -> !readings.containsKey(reading))
                    .findFirst();
        }

        void begin(Reading reading) {
            Map<Message.Request, Long> requests = Objects.requireNonNull(turns.get(reading.peer));
            turns.putLast(reading.peer, requests);
            readings.put(reading, () -> requests.remove(reading.request));
            beganMillis = clock.nowMillis();
            effects.serve(reading.peer, reading.request);
        }
    }

    /** They are short. One at a time, each would wait for a turn of the replica, and a busy node would serve only dozens a second. */
    private static final int CELLS_READ_AT_ONCE = 16;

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
            case Message.AskHistory(ShardQuestion question) -> question.isCostly() ? Lane.REBUILDS : Lane.CELLS;
            default -> Lane.BLOCKS;
        };
    }

    /** Behind a thin link a peer would be sent ever more that it has since had from others, so what it has given up on is dropped. */
    public void receive(int peer, Message.Request request) {
        Map<Message.Request, Long> waiting = lines.computeIfAbsent(laneOf(request), Line::new)
                .turns
                .computeIfAbsent(peer, _ -> new LinkedHashMap<>());
        waiting.values().removeIf(askedMillis -> clock.nowMillis() - askedMillis > STALL_MILLIS);
        if (waiting.size() < 2 * DOWNLOADS_PER_PEER) {
            waiting.put(request, clock.nowMillis());
        }
    }

    /** Whether every node with a level ledger can answer it. Texts, shards and old blocks may be on few. */
    public static boolean isAnybodys(Message.Request request) {
        return request instanceof Message.AskBlock || laneOf(request) == Lane.CHUNKS;
    }

    public void disconnected(int peer) {
        lines.values().forEach(line -> line.turns.remove(peer));
    }

    public void served(int peer, List<Message.Slice> answer) {
        var read = new Reading(peer, answer.getFirst().request());
        Line line = lines.values().stream()
                .filter(each -> each.readings.containsKey(read))
                .findFirst()
                .orElseThrow();
        line.answered.add(Objects.requireNonNull(line.readings.remove(read)));
        if (line.lane == Lane.CHAINS) {
            line.levelMillis = Math.max(line.levelMillis, line.spentMillis.getOrDefault(peer, 0L));
            line.spentMillis.put(peer, line.levelMillis + clock.nowMillis() - line.beganMillis);
        }

        answer.forEach(slice -> sendQueue.sendLater(line.lane, peer, slice));
    }

    public void tick() {
        lines.values().forEach(Line::tick);
    }
}
