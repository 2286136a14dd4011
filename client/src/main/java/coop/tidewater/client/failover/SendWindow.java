package coop.tidewater.client.failover;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All of one client's requests of one kind. Excess waits here, and only evidence causes a copy.
 *
 * <p>A node is given only so many requests that it has not acknowledged ({@link Credits}), and the rest wait in a {@link WaitingRoom}. Of those
 * that are overdue, a few <i>scouts</i> ask more nodes by the clock, as {@link Failover} says. The others are held until there is {@link
 * FaultEvidence} against their node. A device has so few requests that none waits and each may be a scout. It is not thread-safe.
 */
public final class SendWindow {
    /** A few hundredths of a second of a node's work: enough to keep it busy, and no queue to speak of. */
    static final int SIZE = 384;

    static final int SCOUTS = 4;

    /** A scout that has found nothing by then makes way for another. */
    private static final long SCOUT_MILLIS = 2_000;

    /** A busy client sends an action to another node this often, so that the evidence is there when another falls overdue. */
    private static final long CONTROL_MILLIS = 100;

    /** They take turns, since a second node may be as bad as the first. */
    private static final int CONTROL_NODES = 3;

    /** A usual node that is in doubt gets one action in so many to make good. Each is somebody's wait, so they must stay well under 1%. */
    private static final int ACTIONS_PER_TRIAL = 128;

    private static final long TICK_MILLIS = 25;

    private record Scout(Outgoing request, long untilMillis) {}

    private final FailoverPolicy policy;
    private final Failover.Kind kind;
    private final ObjLongConsumer<SendWindow> alarm;
    private final LongToIntFunction usualNode;
    private final Credits credits;
    private final FaultEvidence evidence = new FaultEvidence();
    private final WaitingRoom<Outgoing> waiting;
    private final Queue<Outgoing> held = new ArrayDeque<>();
    private final List<Scout> scouts = new ArrayList<>();
    private final List<Integer> lastControls = new ArrayList<>(0);

    private int lastAnswerer = Credits.NOBODY;
    private long controlMillis = Long.MIN_VALUE;
    private long sentSinceTrial;
    private boolean isAlarmSet;
    private boolean isAdmitting;

    /**
     * @param usualNode where requests go at a given time, if it has room
     * @param parts into how many windows like this one the client's is divided, for as many threads
     * @param alarm has {@link #tick} called at that time
     */
    public SendWindow(
            FailoverPolicy policy,
            Failover.Kind kind,
            LongToIntFunction usualNode,
            int parts,
            ObjLongConsumer<SendWindow> alarm) {
        this.policy = policy;
        this.kind = kind;
        this.usualNode = usualNode;
        this.alarm = alarm;
        credits = new Credits(policy, parts);
        waiting = new WaitingRoom<>(kind == Failover.Kind.ACTION);
    }

    /**
     * @param account whose turn it takes
     * @param wake has the request polled, since its turn or the evidence has come
     */
    public Itinerary begin(long account, Runnable wake) {
        return new Outgoing(account, wake);
    }

    public void tick(long nowMillis) {
        isAlarmSet = false;
        for (int left = held.size(); left > 0; left--) {
            Outgoing request = held.remove();
            request.isHeld = request.isOverdue(nowMillis) && !request.mayBeCopied(nowMillis);
            if (request.isHeld) {
                held.add(request);
            } else if (!request.isOver) {
                request.wake.run();
            }
        }
        admit(nowMillis);
    }

    /** Lets requests out of the lines for as long as a node has room. */
    private void admit(long nowMillis) {
        if (isAdmitting) {
            return;
        }
        isAdmitting = true;
        try {
            while (!waiting.isEmpty() && nodeWithRoom(nowMillis) != Credits.NOBODY) {
                Optional<WaitingRoom.Place<Outgoing>> next = waiting.next();
                if (next.isEmpty()) {
                    break;
                }
                next.get().request.leaveTheLine(next.get(), nowMillis);
            }
        } finally {
            isAdmitting = false;
        }
        if (!waiting.isEmpty() || !held.isEmpty()) {
            setAlarm(nowMillis);
        }
    }

    private void setAlarm(long nowMillis) {
        if (!isAlarmSet) {
            isAlarmSet = true;
            alarm.accept(this, nowMillis + TICK_MILLIS);
        }
    }

    private boolean isBusy() {
        return waiting.underWay() >= SCOUTS;
    }

    private int nodeWithRoom(long nowMillis) {
        int usual = usualNode.applyAsInt(nowMillis);
        return isBusy() ? credits.withRoom(usual, nowMillis) : usual;
    }

    private int firstNode(long nowMillis) {
        int node = nodeWithRoom(nowMillis);
        sentSinceTrial++;
        if (kind == Failover.Kind.READ || !isBusy() || nowMillis < controlMillis) {
            return node;
        }
        controlMillis = nowMillis + CONTROL_MILLIS;
        int second = controlBeside(node, nowMillis);
        lastControls.add(second);
        if (lastControls.size() == CONTROL_NODES) {
            lastControls.removeFirst();
        }
        return second == Credits.NOBODY ? node : second;
    }

    /** A control is a member's action like any other, so it goes to a node that lags only for want of a better. */
    private int controlBeside(int node, long nowMillis) {
        int usual = usualNode.applyAsInt(nowMillis);
        if (node != usual
                && !policy.isAvoided(usual, nowMillis)
                && (sentSinceTrial >= ACTIONS_PER_TRIAL || !credits.isInDoubt(usual))) {
            sentSinceTrial = 0;
            return usual;
        }
        IntPredicate hasItsTurn = other -> other != node && !lastControls.contains(other);
        int quick = credits.spare(usual, hasItsTurn.and(other -> !credits.lags(other, usual)), nowMillis);
        return quick == Credits.NOBODY ? credits.spare(usual, hasItsTurn, nowMillis) : quick;
    }

    private final class Outgoing implements Itinerary {
        private final long account;
        private final Runnable wake;

        /** The nodes whose credit it holds. */
        private final List<Integer> owing = new ArrayList<>(1);

        /** Null until it is first polled. */
        private WaitingRoom.@Nullable Place<Outgoing> place;

        /** Null until it leaves the line. */
        private @Nullable Failover failover;

        private List<Integer> toSend = List.of();
        private long begunMillis;
        private boolean isJoining;
        private boolean isScout;
        private boolean isHeld;
        private boolean isOver;

        Outgoing(long account, Runnable wake) {
            this.account = account;
            this.wake = wake;
        }

        @Override
        public Failover.Kind kind() {
            return kind;
        }

        @Override
        public List<Integer> poll(long nowMillis) {
            if (place == null) {
                join(nowMillis);
            } else if (toSend.isEmpty() && isOverdue(nowMillis)) {
                copyOrHold(nowMillis);
            }
            List<Integer> nodes = toSend;
            toSend = List.of();
            return nodes;
        }

        private void join(long nowMillis) {
            place = waiting.enter(account, this);
            isJoining = true;
            admit(nowMillis);
            isJoining = false;
        }

        void leaveTheLine(WaitingRoom.Place<Outgoing> itsPlace, long nowMillis) {
            int node = firstNode(nowMillis);
            failover = policy.begin(kind, node, nowMillis);
            begunMillis = nowMillis;
            send(isBusy() ? failover.askOnly(node, nowMillis) : failover.poll(nowMillis));
            waiting.sent(itsPlace);
            if (!isJoining) {
                wake.run();
            }
        }

        boolean isOverdue(long nowMillis) {
            return !isOver && failover != null && nowMillis >= failover.dueMillis();
        }

        /** A copy waits for no room: it has had its turn. The credit that it takes holds up the line instead. */
        private void copyOrHold(long nowMillis) {
            Failover attempts = Objects.requireNonNull(failover);
            if (!mayBeCopied(nowMillis)) {
                if (!isHeld) {
                    isHeld = true;
                    held.add(this);
                    setAlarm(nowMillis);
                }
            } else if (isScout || !isBusy()) {
                send(attempts.poll(nowMillis));
            } else {
                int node = lastAnswerer != Credits.NOBODY && attempts.mayAskAnew(lastAnswerer)
                        ? lastAnswerer
                        : credits.spare(usualNode.applyAsInt(nowMillis), attempts::mayAskAnew, nowMillis);
                send(node == Credits.NOBODY ? attempts.poll(nowMillis) : attempts.askOnly(node, nowMillis));
            }
        }

        boolean mayBeCopied(long nowMillis) {
            Failover attempts = Objects.requireNonNull(failover);
            if (isScout || attempts.lacksAnAttempt() || attempts.isLetDown(evidence, nowMillis)) {
                return true;
            }
            scouts.removeIf(scout -> scout.request().isOver || scout.untilMillis() <= nowMillis);
            isScout = scouts.size() < SCOUTS && scouts.add(new Scout(this, nowMillis + SCOUT_MILLIS));
            return isScout;
        }

        private void send(List<Integer> nodes) {
            toSend = nodes;
            for (int node : nodes) {
                owing.add(node);
                credits.take(node);
            }
        }

        @Override
        public long dueMillis() {
            return failover == null || isHeld ? NEVER : failover.dueMillis();
        }

        @Override
        public boolean sendsRepeat(int node, long nowMillis) {
            return Objects.requireNonNull(failover).sendsRepeat(node, nowMillis);
        }

        @Override
        public void acknowledged(int node, long nowMillis) {
            if (!isOver) {
                Objects.requireNonNull(failover).acknowledged(node, nowMillis);
                heardFrom(node, nowMillis);
                admit(nowMillis);
            }
        }

        private void heardFrom(int node, long nowMillis) {
            if (owing.remove(Integer.valueOf(node))) {
                long sentMillis = Objects.requireNonNull(failover).sentMillis(node);
                credits.acknowledged(node, nowMillis - sentMillis);
                evidence.heard(node, sentMillis, nowMillis);
            }
        }

        @Override
        public void failed(int node, long retryAfterMillis, long nowMillis) {
            Objects.requireNonNull(failover).failed(node, retryAfterMillis, nowMillis);
            if (!owing.remove(Integer.valueOf(node))) {
                credits.take(node);
            }
            credits.refused(node, nowMillis);
        }

        @Override
        public void answered(int node, long nowMillis) {
            Failover attempts = Objects.requireNonNull(failover);
            attempts.answered(node, nowMillis);
            heardFrom(node, nowMillis);
            lastAnswerer = node;
            evidence.answered(node, begunMillis, attempts.sentMillis(node), nowMillis);
            if (kind == Failover.Kind.ACTION && attempts.sentMillis(node) == begunMillis) {
                credits.receiptTook(node, nowMillis - begunMillis);
                waiting.receiptTook(nowMillis - begunMillis, nowMillis);
            }
            abandoned(nowMillis);
        }

        @Override
        public void abandoned(long nowMillis) {
            if (isOver) {
                return;
            }
            isOver = true;
            if (place != null) {
                waiting.leave(place);
            }
            if (failover != null) {
                owing.forEach(credits::giveBack);
                owing.clear();
                admit(nowMillis);
            }
        }
    }
}
