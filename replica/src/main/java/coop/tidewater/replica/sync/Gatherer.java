package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.DOWNLOADS_PER_PEER;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static coop.tidewater.replica.Tuning.UNCHECKED_BYTES;

import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardsLackingException;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.ledger.shards.StripeReader;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Asks the seats about sealed history. For cells it asks those that hold the very bytes. If one of them is away, late or lying, it asks enough
 * others to do without, so no read costs more than a question to each seat. It completes its futures on the replica's thread.
 */
public final class Gatherer implements Seats {
    private static final int CALLS_PER_PEER = DOWNLOADS_PER_PEER;
    private static final int LOOK_MILLIS = 20;
    private static final int READ_PATIENCE_MILLIS = 150;
    /** A peer that rebuilds a shard has a stripe to fetch first. */
    private static final int REBUILD_MILLIS = 4 * STALL_MILLIS;

    /** The answers share a link, so more of them could only make all late. */
    private static final int SEATS_ASKED_AT_ONCE = 3;

    private static final int PASSED_OVER_MILLIS = 10_000;

    /** For so long a repair keeps its place in a busy seat's queue. It must fail in the end, since a liar can seem busy for ever. */
    private static final int QUEUED_REPAIR_MILLIS = 12 * STALL_MILLIS;

    /** A seat counts as busy, and not as silent, for so long after any answer. Its link may be thin, and others have their turns. */
    private static final int BUSY_MILLIS = 4 * STALL_MILLIS;

    /** Repairs always get this, and besides whatever all other traffic leaves of the link. */
    private static final double REPAIR_SHARE_OF_LINK = 0.2;

    private final class Call {
        final Peer peer;
        final Message.AskHistory request;
        final Urgency urgency;
        /** Empty if none came. */
        final CompletableFuture<Optional<byte[]>> answer = new CompletableFuture<>();

        final CompletableFuture<Boolean> late = new CompletableFuture<>();
        final List<CompletableFuture<?>> askers = new ArrayList<>(1);
        long sentMillis = -1;
        long repeatedMillis;

        Call(Peer peer, Message.AskHistory request, Urgency urgency) {
            this.peer = peer;
            this.request = request;
            this.urgency = urgency;
        }

        void send() {
            repeatedMillis = clock.nowMillis();
            peers.send(peer.id, request);
        }

        /** To give up would waste the answer when it comes, and all else that has been fetched for that period. */
        boolean isWorthRepeating() {
            return urgency == Urgency.REPAIR
                    && clock.nowMillis() - sentMillis < QUEUED_REPAIR_MILLIS
                    && clock.nowMillis() < busyUntilMillis.getOrDefault(peer.id, Long.MIN_VALUE)
                    && !askers.stream().allMatch(CompletableFuture::isDone);
        }

        void look() {
            long waitedMillis = clock.nowMillis() - sentMillis - 2 * peer.roundTripMillis();
            // A seat drops a question that is not repeated within STALL_MILLIS.
            if (clock.nowMillis() - repeatedMillis > STALL_MILLIS - SLOW_MILLIS && isWorthRepeating()) {
                send();
            }
            long unrepeatedMillis = waitedMillis - (repeatedMillis - sentMillis);
            if (unrepeatedMillis > (request.question().isCostly() ? REBUILD_MILLIS : STALL_MILLIS)) {
                end(this, Optional.empty());
            } else if (!late.isDone()
                    && waitedMillis > (urgency == Urgency.READ ? READ_PATIENCE_MILLIS : STUCK_MILLIS)) {
                lateMillis.put(peer.id, clock.nowMillis());
                late.complete(true);
            }
        }
    }

    /** One reader's calls. */
    private final class Gathering {
        final StripeReader reader;
        final ShardQuestion.Cells question;
        final List<Integer> owners;
        final Urgency urgency;
        final CompletableFuture<StripeReader> done = new CompletableFuture<>();

        // Both are of shards.
        final List<Integer> unasked = new ArrayList<>();
        final Set<Integer> awaited = new HashSet<>();

        int unanswered;
        int lateCalls;
        boolean haveAllAnswered = true;

        Gathering(StripeReader reader, ShardQuestion.Cells question, List<Integer> owners, Urgency urgency) {
            this.reader = reader;
            this.question = question;
            this.owners = owners;
            this.urgency = urgency;
        }

        void begin() {
            IntStream.range(0, owners.size())
                    .filter(shard -> owners.get(shard) != ShardPlacement.VACANT)
                    .forEach(unasked::add);
            reader.needs().stream()
                    .flatMap(need -> need.holders().stream())
                    .distinct()
                    .filter(shard -> owners.get(shard) != ShardPlacement.VACANT && isFit(owners.get(shard)))
                    .forEach(this::ask);
            goOn();
        }

        void goOn() {
            List<StripeReader.Need> needs = reader.needs();
            if (needs.isEmpty()) {
                done.complete(reader);
                return;
            }
            if (!needs.stream().allMatch(need -> awaited.containsAll(need.holders()))) {
                int cells = needs.stream()
                        .mapToInt(StripeReader.Need::otherCells)
                        .max()
                        .orElseThrow();
                // Or each wave of silent seats would cost a member another wait.
                int spare = urgency == Urgency.READ ? 1 + cells / 8 + 2 * lateCalls : 0;
                while (awaited.size() < cells + spare && !unasked.isEmpty()) {
                    ask(choose(unasked, owners::get));
                }
            }
            if (unanswered == 0) {
                done.completeExceptionally(new ShardsLackingException(question.period(), haveAllAnswered));
            }
        }

        void ask(Integer shard) {
            unasked.remove(shard);
            if (!peers.isConnected(owners.get(shard))) {
                haveAllAnswered = false;
                return;
            }
            awaited.add(shard);
            unanswered++;
            Call call = call(owners.get(shard), question.of(shard), urgency);
            call.askers.add(done);
            call.late.thenRun(() -> unlessDone(shard, () -> lateCalls++));
            call.answer.thenAccept(answer -> unlessDone(shard, () -> {
                unanswered--;
                haveAllAnswered &= answer.isPresent();
                answer.filter(bytes -> bytes.length > 0).ifPresent(bytes -> take(call.peer, bytes));
            }));
        }

        void unlessDone(int shard, Runnable news) {
            if (!done.isDone()) {
                awaited.remove(shard);
                news.run();
                goOn();
            }
        }

        void take(Peer peer, byte[] answer) {
            Optional<List<Cell>> cells = Stripes.checked(answer, bytes -> Optional.of(Cell.decodeAll(bytes)));
            if (cells.isEmpty() || cells.get().stream().anyMatch(cell -> reader.take(cell) == Delivery.FORGED)) {
                counters.add(Counters.Mark.CELLS_FORGED);
                peers.reputation().report(peer.id, Offence.FORGED_ANSWER);
            }
        }
    }

    /** One question, to one seat after another. A seat that is late holds up no other. */
    private final class Asking {
        final List<Integer> unanswering;
        final ShardQuestion question;
        final Urgency urgency;
        final CompletableFuture<byte[]> done = new CompletableFuture<>();
        final Set<Integer> asked = new HashSet<>();
        int openCalls;

        Asking(List<Integer> unanswering, ShardQuestion question, Urgency urgency) {
            this.unanswering = unanswering;
            this.question = question;
            this.urgency = urgency;
        }

        void askAnother() {
            if (done.isDone() || openCalls == SEATS_ASKED_AT_ONCE) {
                return;
            }
            List<Integer> linked = unanswering.stream()
                    .filter(seat -> !asked.contains(seat) && peers.isConnected(seat))
                    .toList();
            if (linked.isEmpty()) {
                if (openCalls == 0) {
                    done.completeExceptionally(new ShardsLackingException(question.period(), unanswering.isEmpty()));
                }
                return;
            }
            Integer seat = choose(linked, UnaryOperator.identity());
            asked.add(seat);
            openCalls++;
            Call call = call(seat, question, urgency);
            call.askers.add(done);
            call.answer.thenAccept(answer -> heard(seat, answer));
            call.late.thenRun(this::askAnother);
        }

        void heard(Integer seat, Optional<byte[]> answer) {
            openCalls--;
            if (!done.isDone()) {
                answer.ifPresent(_ -> unanswering.remove(seat));
                answer.filter(bytes -> bytes.length > 0).ifPresentOrElse(done::complete, this::askAnother);
            }
        }
    }

    private record Repair(long bytes, Runnable begin) {}

    private final Peers peers;
    private final Downloader downloader;
    private final Clock clock;
    private final Counters counters;

    /** By peer. The first few are sent, and the others wait. */
    private final SortedMap<Integer, Map<Message.AskHistory, Call>> calls = new TreeMap<>();

    private final Map<SendQueue.Lane, Slices> slices = new EnumMap<>(SendQueue.Lane.class);
    private final Map<Integer, Long> lateMillis = new HashMap<>();
    private final Map<Integer, Long> busyUntilMillis = new HashMap<>();
    private final Queue<Repair> repairs = new ArrayDeque<>();
    private final TokenBucket repairBytes = new TokenBucket();
    private long lookMillis;

    public Gatherer(Peers peers, Downloader downloader, Clock clock, Counters counters) {
        this.downloader = downloader;
        this.peers = peers;
        this.clock = clock;
        this.counters = counters;
    }

    @Override
    public CompletableFuture<StripeReader> gather(
            StripeReader reader, ShardQuestion.Cells question, List<Integer> owners, Urgency urgency) {
        var gathering = new Gathering(reader, question, owners, urgency);
        if (urgency == Urgency.READ) {
            gathering.begin();
        } else {
            repairs.add(new Repair(
                    reader.needs().stream()
                            .mapToLong(need -> (long) need.holders().size() * Cell.BYTES)
                            .sum(),
                    gathering::begin));
            beginRepairs();
        }
        return gathering.done;
    }

    @Override
    public CompletableFuture<byte[]> askOneOf(List<Integer> unasked, ShardQuestion question, Urgency urgency) {
        var asking = new Asking(unasked, question, urgency);
        asking.askAnother();
        return asking.done;
    }

    /** At random, so that the work is shared; but one whose seat has not lately failed, if there is any. */
    private Integer choose(List<Integer> candidates, UnaryOperator<Integer> seatOf) {
        int first = peers.random().nextInt(candidates.size());
        return IntStream.range(0, candidates.size())
                .mapToObj(next -> candidates.get((first + next) % candidates.size()))
                .filter(candidate -> isFit(seatOf.apply(candidate)))
                .findFirst()
                .orElse(candidates.get(first));
    }

    private boolean isFit(int seat) {
        Long sinceMillis = lateMillis.get(seat);
        return peers.isConnected(seat)
                && !peers.reputation().isSuspect(seat, Offence.Role.SOURCE)
                && (sinceMillis == null || clock.nowMillis() - sinceMillis > PASSED_OVER_MILLIS);
    }

    private Call call(int seat, ShardQuestion question, Urgency urgency) {
        Call call = calls.computeIfAbsent(seat, _ -> new LinkedHashMap<>())
                .computeIfAbsent(
                        new Message.AskHistory(question), request -> new Call(peers.get(seat), request, urgency));
        sendTo(seat);
        return call;
    }

    private void sendTo(int seat) {
        callsTo(seat).values().stream()
                .limit(CALLS_PER_PEER)
                .filter(call -> call.sentMillis < 0)
                .forEach(call -> {
                    call.sentMillis = clock.nowMillis();
                    call.send();
                });
    }

    private Map<Message.AskHistory, Call> callsTo(int seat) {
        return calls.getOrDefault(seat, Map.of());
    }

    private void end(Call call, Optional<byte[]> answer) {
        calls.computeIfPresent(call.peer.id, (_, open) -> {
            open.remove(call.request, call);
            return open.isEmpty() ? null : open;
        });
        sendTo(call.peer.id);
        call.answer.complete(answer);
    }

    public void receive(int peer, Message.AskHistory request, Message.Slice slice) {
        busyUntilMillis.put(peer, clock.nowMillis() + BUSY_MILLIS);
        Call call = callsTo(peer).get(request);
        if (call != null) {
            counters.add(Counters.Mark.HISTORY_BYTES_FETCHED, slice.bytes().length);
            slices.computeIfAbsent(SyncServer.laneOf(request), _ -> new Slices(UNCHECKED_BYTES, this::isFit))
                    .join(peer, slice)
                    .ifPresent(answer -> end(call, Optional.of(answer)));
        }
    }

    public void disconnected(int peer) {
        slices.values().forEach(lane -> lane.forget(peer));
        Optional.ofNullable(calls.remove(peer))
                .ifPresent(open -> open.values().forEach(call -> call.answer.complete(Optional.empty())));
    }

    /** Returns when to call again. */
    public long tick() {
        if (clock.nowMillis() >= lookMillis) {
            lookMillis = clock.nowMillis() + LOOK_MILLIS;
            calls.values().stream()
                    .flatMap(open -> open.values().stream().limit(CALLS_PER_PEER))
                    .toList()
                    .forEach(Call::look);
            beginRepairs();
        }
        return calls.isEmpty() && repairs.isEmpty() ? Long.MAX_VALUE : lookMillis;
    }

    private void beginRepairs() {
        double perSecond = REPAIR_SHARE_OF_LINK * peers.link().configuredBytesPerSecond();
        while (!repairs.isEmpty()) {
            boolean hasItsShare =
                    repairBytes.refill(clock.nowMillis(), perSecond, perSecond * SWEEP_MILLIS / 1000) >= 0;
            if (!hasItsShare && !downloader.leavesRoom()) {
                return;
            }
            Repair next = repairs.remove();
            repairBytes.spend(hasItsShare ? next.bytes : 0);
            downloader.leave(next.bytes);
            next.begin.run();
        }
    }
}
