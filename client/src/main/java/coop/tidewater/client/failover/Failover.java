package coop.tidewater.client.failover;

import coop.tidewater.client.failover.FailoverPolicy.Reach;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One request's attempts. Its rule: replace an attempt that fails, and when all are overdue ask more nodes. An attempt is overdue if
 * its node has not acknowledged it in about one and a half round trips, or has and then stalls. It stays open all the same,
 * so a slow node can still win.
 */
public final class Failover implements Itinerary {
    public enum Kind {
        /** Acknowledged at once, and answered when the network has agreed. */
        ACTION,
        /** Answered at once. */
        READ
    }

    /**
     * With a third of the nodes faulty, one more would fail a third of those who have waited already, and two a ninth. A read
     * is soon overdue again, so it asks only one.
     */
    private static final int HEDGE_WIDTH = 2;

    /**
     * A first stall is mostly the network's own time, and over in a moment. So nodes are added one by one, and most actions need
     * few of them. If a third acknowledge and then do nothing, four more leave one action in 243.
     */
    private static final int NODES_AFTER_A_FIRST_STALL = 4;

    private static final long STAGGER_MILLIS = 150;

    /** A few failures are bad luck with nodes. More suggest that all are busy, and that haste would make it worse. */
    private static final int FAILURES_BEFORE_BACKOFF = 3;

    private static final long FIRST_BACKOFF_MILLIS = 50;
    private static final int MOST_BACKOFF_DOUBLINGS = 5;
    private static final int MOST_STALL_DOUBLINGS = 3;

    /**
     * Silences buy a node no more time than this. When half of the nodes have lost power, one request in a few thousand meets a dozen of
     * them in a row. A slower link loses nothing, since the earlier attempts stay open.
     */
    private static final long MOST_SILENCE_MILLIS = 5_000;

    /** The least pause before a node that has failed is asked the same again. */
    private static final long LEAST_RETRY_MILLIS = 500;

    /** The latest attempt at one node. */
    private static final class Attempt {
        final int node;
        int count;
        boolean isOpen;
        boolean isAcknowledged;
        boolean wasOverdue;
        boolean isWrittenOff;
        long sentMillis;
        /** When it was acknowledged, or should have been: a node gains no time by being late. */
        long takenMillis;
        /** While it is open, when it is overdue; afterwards, when the node may be asked again. */
        long untilMillis;

        Attempt(int node) {
            this.node = node;
        }
    }

    private final FailoverPolicy policy;
    private final Kind kind;
    private final int firstNode;
    private final List<Attempt> attempts = new ArrayList<>(1);
    private final FirstCopy firstCopy = new FirstCopy();
    private long restUntilMillis;
    private boolean lacksNodes;
    /** An attempt that was still counted on has failed, and is replaced without waiting for the other. */
    private boolean isOneShort;

    private int mostAsked;
    private int failures;
    private int silences;
    private int stalls;
    private int staggered;
    private long staggeredMillis = NEVER;

    Failover(FailoverPolicy policy, Kind kind, int firstNode, long nowMillis) {
        this.policy = policy;
        this.kind = kind;
        this.firstNode = firstNode;
        this.restUntilMillis = nowMillis;
    }

    @Override
    public Kind kind() {
        return kind;
    }

    @Override
    public List<Integer> poll(long nowMillis) {
        if (nowMillis < dueMillis()) {
            return List.of();
        }
        var asked = new ArrayList<Integer>(HEDGE_WIDTH);
        int width;
        Reach reach = Reach.NEAR;
        if (attempts.isEmpty()) {
            asked.add(open(firstNode, nowMillis));
            width = policy.isAvoided(firstNode, nowMillis) ? HEDGE_WIDTH : 1;
        } else if (nowMillis >= staggeredMillis) {
            width = stagger(nowMillis);
            reach = Reach.ANYWHERE;
        } else if (!isOneShort && noteOverdue(nowMillis) && kind == Kind.ACTION) {
            width = stalls > 0 && staggered == 0 ? stagger(nowMillis) : HEDGE_WIDTH;
        } else {
            width = 1;
        }
        while (asked.size() < width) {
            int node = policy.best(candidate -> timesAsked(candidate, nowMillis), reach, nowMillis);
            if (node < 0) {
                break;
            }
            asked.add(open(node, nowMillis));
            reach = Reach.ANYWHERE; // Liars may seem near to everybody.
        }
        lacksNodes = asked.isEmpty();
        isOneShort = false;
        return asked;
    }

    /** In place of {@link #poll}, for a caller that knows a good node, so that one is enough. */
    List<Integer> askOnly(int node, long nowMillis) {
        if (!isOneShort) {
            noteOverdue(nowMillis);
            stalls = 0; // Its next copy waits for evidence too, so it needs no longer patience.
        }
        lacksNodes = false;
        isOneShort = false;
        return List.of(open(node, nowMillis));
    }

    boolean mayAskAnew(int node) {
        return attemptAt(node) == null;
    }

    boolean lacksAnAttempt() {
        return isOneShort || attempts.stream().noneMatch(attempt -> attempt.isOpen);
    }

    /** Whether there is evidence against every open attempt. A node that has been outrun is avoided from then on. */
    boolean isLetDown(FaultEvidence evidence, long nowMillis) {
        for (Attempt attempt : attempts) {
            if (attempt.isOpen && !attempt.isWrittenOff) {
                var finding = evidence.against(attempt.node, attempt.sentMillis, attempt.isAcknowledged, nowMillis);
                if (finding == FaultEvidence.Finding.NONE) {
                    return false;
                }
                attempt.isWrittenOff = true;
                if (finding == FaultEvidence.Finding.NODE_OUTRUN) {
                    policy.letDownBy(attempt.node, nowMillis);
                }
            }
        }
        return true;
    }

    /** Of a node that has been asked. */
    long sentMillis(int node) {
        return Objects.requireNonNull(attemptAt(node)).sentMillis;
    }

    private int stagger(long nowMillis) {
        staggeredMillis = ++staggered < NODES_AFTER_A_FIRST_STALL ? nowMillis + STAGGER_MILLIS : NEVER;
        return 1;
    }

    @Override
    public long dueMillis() {
        if (isOneShort) {
            return restUntilMillis;
        }
        if (staggeredMillis != NEVER) {
            return Math.max(staggeredMillis, restUntilMillis);
        }
        long due = restUntilMillis;
        long firstFree = NEVER;
        for (Attempt attempt : attempts) {
            if (attempt.isOpen) {
                due = Math.max(due, attempt.untilMillis);
            } else {
                firstFree = Math.min(firstFree, attempt.untilMillis);
            }
        }
        return lacksNodes ? Math.max(due, firstFree) : due;
    }

    @Override
    public boolean sendsRepeat(int node, long nowMillis) {
        return firstCopy.sendsRepeat(node, nowMillis);
    }

    @Override
    public void acknowledged(int node, long nowMillis) {
        Attempt attempt = attemptAt(node);
        if (attempt != null && attempt.isOpen && !attempt.isAcknowledged) {
            attempt.isAcknowledged = true;
            policy.heardFrom(node, attempt.sentMillis, nowMillis);
            attempt.takenMillis = Math.min(nowMillis, attempt.untilMillis);
            long patience = policy.answerMillis();
            if (stalls > 0) {
                patience = policy.jittered(patience << Math.min(stalls, MOST_STALL_DOUBLINGS));
            }
            attempt.untilMillis = Math.max(attempt.untilMillis, attempt.takenMillis + patience);
        }
    }

    @Override
    public void failed(int node, long retryAfterMillis, long nowMillis) {
        firstCopy.failedAt(node);
        Attempt attempt = attemptAt(node);
        if (attempt != null && attempt.isOpen) {
            attempt.isOpen = false;
            isOneShort |= !attempt.wasOverdue;
            // A node that asks for a pause is heard, so the earlier silences were other nodes' and not the link's.
            silences = retryAfterMillis > 0 ? 0 : silences;
            attempt.untilMillis = nowMillis + policy.jittered(Math.max(retryAfterMillis, LEAST_RETRY_MILLIS));
            policy.letDownBy(node, nowMillis);
            int excess = ++failures - FAILURES_BEFORE_BACKOFF;
            if (excess >= 0) {
                restUntilMillis =
                        nowMillis + policy.jittered(FIRST_BACKOFF_MILLIS << Math.min(excess, MOST_BACKOFF_DOUBLINGS));
            }
        }
    }

    @Override
    public void answered(int node, long nowMillis) {
        Attempt attempt = attemptAt(node);
        if (attempt == null) {
            return;
        }
        if (!attempt.isAcknowledged) {
            policy.heardFrom(node, attempt.sentMillis, nowMillis);
        } else if (kind == Kind.ACTION && isFirstTaker(attempt)) {
            // A later taker may have found the action ordered already, which says nothing of how long that takes.
            policy.receiptTook(nowMillis - attempt.takenMillis);
        }
        for (Attempt other : attempts) {
            if (other.node != node && other.isOpen && nowMillis >= other.untilMillis) {
                policy.outrun(other.node, other.sentMillis, nowMillis);
            }
        }
        policy.answeredBy(node, kind, nowMillis);
    }

    private boolean isFirstTaker(Attempt taker) {
        return attempts.stream().noneMatch(other -> other.isAcknowledged && other.sentMillis < taker.sentMillis);
    }

    /** Whether any attempt has become overdue since the last call. */
    private boolean noteOverdue(long nowMillis) {
        boolean isSilent = false;
        boolean isStalled = false;
        for (Attempt attempt : attempts) {
            if (attempt.isOpen && !attempt.wasOverdue) {
                attempt.wasOverdue = true;
                isStalled |= attempt.isAcknowledged;
                // A stall may be the whole network's, so it is held against the node only once another has done better.
                if (!attempt.isAcknowledged) {
                    isSilent = true;
                    policy.letDownBy(attempt.node, nowMillis);
                }
            }
        }
        silences += isSilent ? 1 : 0;
        stalls += isStalled ? 1 : 0;
        return isSilent || isStalled;
    }

    private int open(int node, long nowMillis) {
        Attempt attempt = attemptAt(node);
        if (attempt == null) {
            attempt = new Attempt(node);
            attempts.add(attempt);
        }
        // One that was long open while others kept failing must not take all turns until it has been asked as often.
        attempt.count = Math.max(attempt.count + 1, mostAsked);
        mostAsked = attempt.count;
        attempt.isOpen = true;
        attempt.isAcknowledged = false;
        attempt.wasOverdue = false;
        attempt.isWrittenOff = false;
        attempt.sentMillis = nowMillis;
        // If nobody is heard, the device's own link may be slow or down, so each silence buys the next nodes more time.
        long usualMillis = policy.acknowledgementMillis(node, nowMillis);
        long grownMillis = usualMillis * (2 + silences * silences) / 2;
        attempt.untilMillis = nowMillis + Math.max(usualMillis, Math.min(grownMillis, MOST_SILENCE_MILLIS));
        return node;
    }

    private long timesAsked(int node, long nowMillis) {
        Attempt attempt = attemptAt(node);
        if (attempt == null) {
            return 0;
        }
        return attempt.isOpen || nowMillis < attempt.untilMillis ? -1 : attempt.count;
    }

    private @Nullable Attempt attemptAt(int node) {
        for (Attempt attempt : attempts) {
            if (attempt.node == node) {
                return attempt;
            }
        }
        return null;
    }
}
