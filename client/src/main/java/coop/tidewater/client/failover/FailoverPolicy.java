package coop.tidewater.client.failover;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * What one device has learnt of the nodes, which are numbered from 0: how near each is, and which have lately let it down.
 * It learns only from its own requests, never from a node's advice, and keeps nothing for a node that it has not asked.
 * Times are milliseconds on any one clock that does not go back. It is not thread-safe.
 */
public final class FailoverPolicy {
    /** Below this, an ordinary hiccup of either machine would look like a dead node. */
    public static final long LEAST_PATIENCE_MILLIS = 50;

    /** How many of the public addresses a device tries. All eight are faulty once in 6,500 draws. */
    public static final int NODES_DRAWN = 8;

    /** A device that spreads draws again after this long, so a node that is always just in time cannot keep it. */
    private static final long FAVOURITE_MILLIS = 600_000;

    /** A new connection takes three round trips. That fits a near node, and a far one is not worth waiting for. */
    private static final long FIRST_CONTACT_MILLIS = 300;

    /** After this long a connection may have been closed, so the next request is a first contact again. */
    private static final long KEPT_CONNECTION_MILLIS = 60_000;

    /** A node that was never asked is preferred to one that is known to be farther than this. */
    private static final long UNKNOWN_ROUND_TRIP_MILLIS = 100;

    private static final long UNKNOWN_WAIT_MILLIS = 1_000;
    private static final long LEAST_WAIT_MILLIS = 500;

    /** A liar that answers ever more slowly teaches the device to wait no longer than this. */
    private static final long MOST_PATIENCE_MILLIS = 2_000;

    private static final long FIRST_AVOIDANCE_MILLIS = 5_000;
    private static final int MOST_DOUBLINGS = 6;

    private static final class Known {
        final Estimate roundTrip = new Estimate();
        long connectedUntilMillis = Long.MIN_VALUE;
        long avoidedUntilMillis = Long.MIN_VALUE;
        int letdowns;
    }

    private static final Known STRANGER = new Known();

    private final int listedCount;
    private final long leastPatienceMillis;
    private final Map<Integer, Known> known = new HashMap<>(4);
    private final Estimate receiptWait = new Estimate();
    private int nodeCount;
    private int favourite = -1;
    private boolean spreads;
    private long drawAgainMillis = Long.MAX_VALUE;
    private int randomState;

    /** For nodes of which none is preferred. */
    public FailoverPolicy(int nodeCount, int seed) {
        this(nodeCount, 0, LEAST_PATIENCE_MILLIS, seed);
    }

    /**
     * @param listedCount this many nodes were listed by the member, who prefers them in that order. Among the others,
     *     equals are drawn by lot, so that the members of a dead node do not all turn to the same one.
     * @param leastPatienceMillis no node's silence is acted on sooner
     */
    public FailoverPolicy(int nodeCount, int listedCount, long leastPatienceMillis, int seed) {
        if (nodeCount < 1) {
            throw new IllegalArgumentException("a client needs the address of at least one node");
        }
        this.nodeCount = nodeCount;
        this.listedCount = listedCount;
        this.leastPatienceMillis = leastPatienceMillis;
        this.randomState = seed * 0x9e3779b9 | 1;
    }

    /**
     * Takes up a node that the device has drawn by lot and measured; a new one has the next number. From then on it spreads
     * its requests, so that a large co-op's members do not all come to one node.
     */
    public void introduce(int node, long roundTripMillis) {
        nodeCount = Math.max(nodeCount, node + 1);
        learnOf(node).roundTrip.add(roundTripMillis);
        spreads = true;
        favourite = -1;
    }

    /** A request that begins where the last one was answered, unless that node has let the device down since. */
    public Failover begin(Failover.Kind kind, long nowMillis) {
        return begin(kind, favourite(nowMillis), nowMillis);
    }

    /** A request that begins at the given node. If that one is being avoided, another is asked at the same time. */
    public Failover begin(Failover.Kind kind, int firstNode, long nowMillis) {
        return new Failover(this, kind, firstNode, nowMillis);
    }

    public int favourite(long nowMillis) {
        if (favourite < 0 || isAvoided(favourite, nowMillis) || nowMillis >= drawAgainMillis) {
            favourite = spreads ? drawNearNode(nowMillis) : best(_ -> 0, nowMillis);
            drawAgainMillis = spreads ? nowMillis + FAVOURITE_MILLIS : Long.MAX_VALUE;
        }
        return favourite;
    }

    /** Any of the nearer half, and not the nearest: liars that seem near to everybody then get at most twice their share. */
    private int drawNearNode(long nowMillis) {
        List<Integer> nearestFirst = known.keySet().stream()
                .filter(node -> about(node).roundTrip.meanMillis(-1) >= 0 && !isAvoided(node, nowMillis))
                .sorted(Comparator.<Integer>comparingLong(
                                node -> about(node).roundTrip.meanMillis(0))
                        .thenComparing(Comparator.naturalOrder()))
                .toList();
        return nearestFirst.isEmpty()
                ? best(_ -> 0, nowMillis)
                : nearestFirst.get(draw(Math.ceilDiv(nearestFirst.size(), 2)));
    }

    /** Avoids the node for a while, and twice as long each time, until it next proves an answer in time. */
    public void letDownBy(int node, long nowMillis) {
        Known culprit = learnOf(node);
        if (nowMillis >= culprit.avoidedUntilMillis) {
            culprit.avoidedUntilMillis =
                    nowMillis + jittered(FIRST_AVOIDANCE_MILLIS << Math.min(culprit.letdowns++, MOST_DOUBLINGS));
        }
    }

    void heardFrom(int node, long roundTripMillis, long nowMillis) {
        Known speaker = learnOf(node);
        speaker.roundTrip.add(roundTripMillis);
        speaker.connectedUntilMillis = nowMillis + KEPT_CONNECTION_MILLIS;
    }

    /** A read does not end an avoidance, since a node may serve reads and sit on actions. */
    void answeredBy(int node, Failover.Kind kind, long nowMillis) {
        if (kind == Failover.Kind.ACTION) {
            Known helper = learnOf(node);
            helper.letdowns = 0;
            helper.avoidedUntilMillis = Long.MIN_VALUE;
        }
        if (favourite < 0 || isAvoided(favourite, nowMillis)) {
            favourite = node;
        }
    }

    void receiptTook(long millis) {
        receiptWait.add(millis);
    }

    boolean isAvoided(int node, long nowMillis) {
        return nowMillis < about(node).avoidedUntilMillis;
    }

    /** How long the node has to show that it is alive. */
    long acknowledgementMillis(int node, long nowMillis) {
        Known asked = about(node);
        long least = nowMillis < asked.connectedUntilMillis ? 0 : FIRST_CONTACT_MILLIS;
        return Math.max(leastPatienceMillis, Math.clamp(asked.roundTrip.overdueMillis(0), least, MOST_PATIENCE_MILLIS));
    }

    /** How long a node that is alive has to answer. */
    long answerMillis() {
        long usual = receiptWait.overdueMillis(UNKNOWN_WAIT_MILLIS);
        return Math.max(leastPatienceMillis, Math.clamp(usual, LEAST_WAIT_MILLIS, MOST_PATIENCE_MILLIS));
    }

    /**
     * The node that was asked least often, is not avoided, and is nearest; or -1.
     *
     * @param timesAsked is negative for a node that may not be asked now
     */
    int best(IntToLongFunction timesAsked, long nowMillis) {
        int unlisted = nodeCount - listedCount;
        int lot = unlisted == 0 ? 0 : draw(unlisted);
        int best = -1;
        long bestRank = Long.MAX_VALUE;
        for (int place = 0; place < nodeCount; place++) {
            int node = place < listedCount ? place : listedCount + (place + lot) % unlisted;
            long times = timesAsked.applyAsLong(node);
            Known candidate = about(node);
            long standing = 2 * times + (nowMillis < candidate.avoidedUntilMillis ? 1 : 0);
            long distance = Math.min(candidate.roundTrip.meanMillis(UNKNOWN_ROUND_TRIP_MILLIS), MOST_PATIENCE_MILLIS);
            long rank = standing * (MOST_PATIENCE_MILLIS + 1) + distance;
            if (times >= 0 && rank < bestRank) {
                best = node;
                bestRank = rank;
            }
        }
        return best;
    }

    /** From that long to half as long again, so that devices that failed together do not return together. */
    long jittered(long millis) {
        return millis + millis * draw(256) / 512;
    }

    /** Marsaglia's xorshift, because the TypeScript twin must draw the same lots. Nothing secret depends on them. */
    private int draw(int bound) {
        randomState ^= randomState << 13;
        randomState ^= randomState >>> 17;
        randomState ^= randomState << 5;
        return (randomState >>> 1) % bound;
    }

    private Known about(int node) {
        return known.getOrDefault(node, STRANGER);
    }

    private Known learnOf(int node) {
        return known.computeIfAbsent(node, _ -> new Known());
    }
}
