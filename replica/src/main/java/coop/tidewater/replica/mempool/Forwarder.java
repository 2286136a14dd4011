package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.CANDIDATES;
import static coop.tidewater.replica.Tuning.FELT_UPLOAD_SHARE;
import static coop.tidewater.replica.Tuning.FORWARDEE_CANDIDATES;
import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.QUEUED_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Offence.Role;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.Rate;
import coop.tidewater.replica.wire.Message.ForwardBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands actions to peers whose events have room, and follows them until they show up there. A forwardee gives credit by
 * its events: it is trusted with one batch at first, and with more as it delivers. So credit takes no messages, cannot be
 * claimed falsely, and a dead or lying forwardee swallows little.
 */
public final class Forwarder {
    /** Where the copies of a repeated action meet. */
    enum Meeting {
        NOWHERE,
        HERE,
        ELSEWHERE
    }

    private record Batch(long number, List<Outgoing> actions, long bytes, long sentMillis, long round) {}

    private static final class Forwardee {
        final Peer peer;
        final Rate loadBytes = new Rate();
        final List<Batch> unseen = new ArrayList<>();
        List<Outgoing> draft = new ArrayList<>();
        long draftBytes;
        long unseenBytes;

        /** What it has delivered since it last failed, up to what its events hold in the time that a batch takes. */
        long creditBytes;

        long fullUntilMillis;
        long carriedMillis;

        /** Of an action that it is blamed for, or 0. */
        long overdueTag;

        Forwardee(Peer peer) {
            this.peer = peer;
        }
    }

    private static final int MAX_TRIALS = 256;
    private static final int TRIALS_PER_DELIVERY = 2;

    private final Peers peers;
    private final Clock clock;
    private final Counters counters;
    private final Uplink uplink;
    private final SeenCache seen;
    private final Consumer<Outgoing> delivered;
    private final Consumer<Outgoing> givenBack;

    /** By the peer's id. */
    private final List<Forwardee> forwardees = new ArrayList<>();

    private final Set<Forwardee> drafting = new LinkedHashSet<>();
    private @Nullable Forwardee chosen;

    /** Batches that may go to forwardees without credit. When all are full, batches would otherwise bounce as fast as the links let them. */
    private int trialsLeft = MAX_TRIALS;

    private long batchesSent;
    private boolean isIdle = true;

    /** When any peer last carried anything. */
    private long carriedMillis;

    private long round;
    private long roundMillis;

    /** When the round was last found to be slow. */
    private long stalledMillis;

    Forwarder(
            Peers peers,
            Clock clock,
            Counters counters,
            Uplink uplink,
            SeenCache seen,
            Consumer<Outgoing> delivered,
            Consumer<Outgoing> givenBack) {
        this.peers = peers;
        this.clock = clock;
        this.counters = counters;
        this.uplink = uplink;
        this.seen = seen;
        this.delivered = delivered;
        this.givenBack = givenBack;
    }

    /**
     * A client without a receipt asks several nodes at once, and none of them can have seen the others' events yet. So each
     * hands a repeat to the same forwardee, drawn from the action itself. If they disagree about who is fit, that costs a copy.
     * A node that lags does so with every action, since its acknowledgement comes too late to keep the client from repeating it.
     */
    Meeting meet(Outgoing action, Mempool.View view) {
        if (!(action.action.isRepeat() || peers.link().isLagging()) || action.attempts > 0) {
            return Meeting.NOWHERE;
        }
        var draws = new SplittableRandom(action.item.tag());
        for (int draw = 0; draw < CANDIDATES; draw++) {
            int id = view.roster().seat(draws.nextInt(view.roster().size())).id();
            if (id == peers.self() && view.isCreating()) {
                return Meeting.HERE;
            }
            // A batch beyond its credit, so that other forwarding does not make the nodes disagree.
            if (id != peers.self() && isFit(of(peers.get(id)), 2 * uplink.batchBytes(), view)) {
                add(action, of(peers.get(id)));
                return Meeting.ELSEWHERE;
            }
        }
        return Meeting.NOWHERE;
    }

    /** False if no peer has both room and credit. */
    boolean forward(Outgoing action, Mempool.View view) {
        if (chosen == null || chosen.draftBytes == 0) {
            long now = clock.nowMillis();
            // What has been lost once goes to a forwardee that has delivered, if there is one.
            int doubtMillis = action.attempts > 0 ? SLOW_MILLIS : uplink.eventMillis() / 4;
            Peer best = peers.choose(
                    peers.seated(),
                    FORWARDEE_CANDIDATES,
                    peer -> isFit(of(peer), 1, view)
                            && !uplink.isFull(of(peer).loadBytes.perSecond(now)),
                    peer -> peer.roundTripMillis() / 2.0
                            + FELT_UPLOAD_SHARE
                                    * uplink.delayMillis(of(peer).loadBytes.perSecond(now))
                            + (of(peer).creditBytes == 0 ? doubtMillis : 0));
            if (best == null) {
                return false;
            }
            chosen = of(best);
        }
        add(action, chosen);
        return true;
    }

    private boolean isFit(Forwardee to, long overdraftBytes, Mempool.View view) {
        return to.unseenBytes < to.creditBytes + overdraftBytes
                && (to.creditBytes > 0 || trialsLeft > 0)
                && clock.nowMillis() >= to.fullUntilMillis
                && to.peer.isConnected()
                && !peers.reputation().isSuspect(to.peer.id, Role.FORWARDEE)
                && view.isLively().test(to.peer);
    }

    /** Batches are small, so that no forwardee's event is held up by one. */
    private void add(Outgoing action, Forwardee to) {
        to.draft.add(action);
        to.draftBytes += action.item.encodedBytes();
        drafting.add(to);
        if (to.draftBytes >= uplink.batchBytes() || to.draft.size() == ForwardBatch.MAX_ITEMS) {
            send(to);
        }
    }

    void flush() {
        for (Forwardee to : drafting) {
            if (to.draftBytes > 0) {
                send(to);
            }
        }
        drafting.clear();
    }

    private void send(Forwardee to) {
        var batch = new Batch(++batchesSent, to.draft, to.draftBytes, clock.nowMillis(), round);
        to.draft = new ArrayList<>();
        to.draftBytes = 0;
        trialsLeft -= to.creditBytes == 0 ? 1 : 0;
        to.unseen.add(batch);
        isIdle = false;
        to.unseenBytes += batch.bytes;
        to.loadBytes.add(clock.nowMillis(), batch.bytes);
        peers.send(
                to.peer.id,
                new ForwardBatch(
                        batch.number,
                        batch.actions.stream().map(action -> action.item).toList(),
                        batch.actions.stream().anyMatch(action -> action.insists)));
        counters.add(Mark.ITEMS_HANDED_ON, batch.actions.size());
    }

    /** Whether no batch is under way. */
    boolean isIdle() {
        return isIdle;
    }

    /** The payload is already in the {@link SeenCache}. */
    void admitted(Peer creator, Payload payload) {
        Forwardee from = of(creator);
        carriedMillis = clock.nowMillis();
        from.carriedMillis = carriedMillis;
        from.fullUntilMillis = Math.min(from.fullUntilMillis, carriedMillis + LATE_MILLIS);
        from.loadBytes.add(clock.nowMillis(), payload.sizeBytes());
        from.unseen.removeIf(batch -> hasShownUp(batch) && credit(from, batch));
        if (from.overdueTag != 0 && Arrays.stream(payload.tags()).anyMatch(tag -> tag == from.overdueTag)) {
            peers.reputation().withdraw(creator.id, Offence.LOST_FORWARD, 1);
            from.overdueTag = 0;
        }
    }

    /** Other senders have used up the room that its events seemed to have. */
    public void declined(int peer, long number) {
        Forwardee from = of(peers.get(peer));
        from.unseen.removeIf(batch -> batch.number == number && backOff(from, batch));
    }

    /** Forwardees keep their batches from one epoch to the next. */
    void enter(Roster next) {
        round = 0;
        for (Forwardee from : forwardees) {
            from.unseen.removeIf(batch -> !from.peer.holdsItsSeatIn(next) && recall(from, batch));
            from.unseen.replaceAll(
                    batch -> new Batch(batch.number, batch.actions, batch.bytes, clock.nowMillis(), FRESH_ROUNDS));
        }
    }

    /** A forwardee is blamed only if others have been able to carry, so that the fault is not this node's or the network's. */
    void review(Mempool.View view) {
        long now = clock.nowMillis();
        roundMillis = view.round() == round ? roundMillis : now;
        stalledMillis = now - roundMillis > SLOW_MILLIS && !view.isBehind() ? now : stalledMillis;
        round = view.round();
        trialsLeft = Math.clamp(trialsLeft + 1, 1, MAX_TRIALS);
        long patienceMillis = patienceMillis();
        isIdle = true;
        for (Forwardee from : forwardees) {
            if (from.unseenBytes == 0) {
                continue;
            }
            isIdle = false;
            from.unseen.removeIf(batch -> {
                // In a stall every creator runs out of credit, so that time is not held against one.
                long arrivedMillis =
                        Math.max(batch.sentMillis, stalledMillis) + Math.min(from.peer.roundTripMillis(), SLOW_MILLIS);
                boolean isDue = now > arrivedMillis + patienceMillis;
                // A node that only follows blocks sees no events, and must take the batch for delivered.
                if (hasShownUp(batch) || (isDue && view.isBehind())) {
                    return credit(from, batch);
                }
                return (!from.peer.isConnected()
                                || (isDue
                                        && (round > batch.round + FRESH_ROUNDS
                                                || haveMostCarriedSince(arrivedMillis + patienceMillis / 2, view))))
                        && blame(from, batch);
            });
        }
    }

    /** When events are full, batches queue at honest forwardees too, and to send them again would only fill the events with copies. */
    private long patienceMillis() {
        long usualMillis = Math.max(QUEUED_MILLIS, 2L * uplink.eventMillis());
        long queueMillis = (long) (SLOW_MILLIS * Math.clamp(2 * uplink.fullness() - 1, 0, 1));
        // A node that has just turned slow still takes its peers for as near as they were.
        return (peers.link().isLagging() ? SLOW_MILLIS : usualMillis) + queueMillis;
    }

    private boolean haveMostCarriedSince(long millis, Mempool.View view) {
        int count = 0;
        for (Forwardee other : forwardees) {
            count += other.carriedMillis > millis ? 1 : 0;
        }
        return count > view.roster().size() / 2;
    }

    private boolean hasShownUp(Batch batch) {
        for (Outgoing action : batch.actions) {
            if (!action.isSettled && !seen.contain(action.tag)) {
                return false;
            }
        }
        return true;
    }

    // Each of these ends a batch, and returns true.

    private boolean credit(Forwardee from, Batch batch) {
        from.unseenBytes -= batch.bytes;
        trialsLeft = Math.min(trialsLeft + TRIALS_PER_DELIVERY, MAX_TRIALS);
        long events = 2 + Math.min(from.peer.roundTripMillis(), SLOW_MILLIS) / uplink.eventMillis();
        from.creditBytes = Math.min(from.creditBytes + batch.bytes, events * uplink.comfortableBytesOfPeer());
        batch.actions.forEach(action -> action.forwardee = from.peer);
        batch.actions.forEach(delivered);
        return true;
    }

    private boolean blame(Forwardee from, Batch batch) {
        if (!peers.reputation().isSuspect(from.peer.id, Role.FORWARDEE)) {
            peers.reputation().report(from.peer.id, Offence.LOST_FORWARD);
            from.overdueTag = batch.actions.getLast().tag;
        }
        counters.add(Mark.ITEMS_SENT_AGAIN, batch.actions.size());
        from.creditBytes = 0;
        batch.actions.forEach(action -> action.attempts++);
        return recall(from, batch);
    }

    private boolean backOff(Forwardee from, Batch batch) {
        // One whose events are empty is not full, but takes nothing. It would seem the best choice again at once.
        boolean carriesNothing = carriedMillis - from.carriedMillis > SLOW_MILLIS;
        from.fullUntilMillis = clock.nowMillis() + (carriesNothing ? STALL_MILLIS : LATE_MILLIS);
        from.creditBytes = Math.max(0, from.creditBytes - 2 * batch.bytes);
        batch.actions.forEach(action -> action.wasDeclined = true);
        return recall(from, batch);
    }

    private boolean recall(Forwardee from, Batch batch) {
        from.unseenBytes -= batch.bytes;
        batch.actions.forEach(givenBack);
        return true;
    }

    private Forwardee of(Peer peer) {
        while (forwardees.size() <= peer.id) {
            forwardees.add(new Forwardee(peers.get(forwardees.size())));
        }
        return forwardees.get(peer.id);
    }
}
