package coop.tidewater.client.failover;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntPredicate;

/** How many requests each node has yet to acknowledge, and so which has room for the next. */
final class Credits {
    static final int NOBODY = -1;

    /** A far node's window also holds what is on the wire at this rate, */
    private static final int REQUESTS_PER_MILLISECOND = 8;

    /** but a node cannot win more by seeming farther than this. */
    private static final long MOST_ROUND_TRIP_MILLIS = 200;

    /** Besides the usual one. While the whole network stands still, no more are filled. */
    private static final int MOST_SPARES = 7;

    /** A refusal returns its credit only after this long, or nodes that refuse all would draw the whole line at once. */
    private static final long REFUSAL_MILLIS = 250;

    /** Honest nodes' receipts differ by about this much. */
    private static final long LEAST_LAG_MILLIS = 200;

    private static final class Balance {
        final Estimate receiptWait = new Estimate();
        int taken;
        long leastRoundTripMillis = Long.MAX_VALUE;
    }

    private record Refusal(int node, long untilMillis) {}

    private final FailoverPolicy policy;
    private final int parts;
    private final Map<Integer, Balance> balances = new HashMap<>(4);
    private final Queue<Refusal> refusals = new ArrayDeque<>(1);

    /** The quickest first. They are kept, and so are their connections. */
    private final List<Integer> spares = new ArrayList<>(0);

    Credits(FailoverPolicy policy, int parts) {
        this.policy = policy;
        this.parts = parts;
    }

    void take(int node) {
        balanceOf(node).taken++;
    }

    void giveBack(int node) {
        balanceOf(node).taken--;
    }

    void acknowledged(int node, long afterMillis) {
        Balance balance = balanceOf(node);
        balance.taken--;
        balance.leastRoundTripMillis = Math.min(balance.leastRoundTripMillis, afterMillis);
    }

    void receiptTook(int node, long millis) {
        balanceOf(node).receiptWait.add(millis);
        if (spares.contains(node)) {
            spares.sort(Comparator.comparingLong(this::waitMillis));
        }
    }

    /** One that has given no receipt yet comes last. */
    private long waitMillis(int node) {
        return balanceOf(node).receiptWait.meanMillis(Integer.MAX_VALUE);
    }

    /** Whether its receipts come clearly later than the quickest node's. While all are equally slow, none lags. */
    boolean lags(int node, int usual) {
        long bestMillis = Math.min(
                spares.isEmpty() ? Integer.MAX_VALUE : waitMillis(spares.getFirst()),
                policy.isInGoodStanding(usual) ? waitMillis(usual) : Integer.MAX_VALUE);
        return balanceOf(node).receiptWait.meanMillis(0) > bestMillis + Math.max(LEAST_LAG_MILLIS, bestMillis / 3);
    }

    /** Whether it lags, or has let the client down and not made good since. */
    boolean isInDoubt(int usual) {
        return !policy.isInGoodStanding(usual) || lags(usual, usual);
    }

    void refused(int node, long nowMillis) {
        forgetRefusals(nowMillis);
        refusals.add(new Refusal(node, nowMillis + REFUSAL_MILLIS));
    }

    private void forgetRefusals(long nowMillis) {
        while (!refusals.isEmpty() && refusals.element().untilMillis() <= nowMillis) {
            giveBack(refusals.remove().node());
        }
    }

    /** The usual node, or else a spare one; or {@link #NOBODY}. One that lags, or has let the client down, is a last resort. */
    int withRoom(int usual, long nowMillis) {
        forgetRefusals(nowMillis);
        if (!isInDoubt(usual) && hasRoom(usual)) {
            return usual;
        }
        int spare = spare(usual, this::hasRoom, nowMillis);
        return spare == NOBODY && hasRoom(usual) && (spares.isEmpty() || !policy.isAvoided(usual, nowMillis))
                ? usual
                : spare;
    }

    /** A node other than the usual one that suits and is not avoided, or {@link #NOBODY}. */
    int spare(int usual, IntPredicate suits, long nowMillis) {
        spares.removeIf(node -> node == usual || policy.isAvoided(node, nowMillis));
        for (int node : spares) {
            if (suits.test(node)) {
                return node;
            }
        }
        if (spares.size() >= MOST_SPARES) {
            return NOBODY;
        }
        int next = policy.best(
                node -> node == usual || spares.contains(node) || policy.isAvoided(node, nowMillis)
                        ? -1
                        : policy.isInGoodStanding(node) ? 0 : 1,
                FailoverPolicy.Reach.NEAR,
                nowMillis);
        if (next == NOBODY) {
            return NOBODY;
        }
        spares.add(next);
        return suits.test(next) ? next : spare(usual, suits, nowMillis);
    }

    private boolean hasRoom(int node) {
        Balance balance = balanceOf(node);
        long roundTripMillis = balance.leastRoundTripMillis == Long.MAX_VALUE
                ? 0
                : Math.min(balance.leastRoundTripMillis, MOST_ROUND_TRIP_MILLIS);
        return (long) balance.taken * parts < SendWindow.SIZE + REQUESTS_PER_MILLISECOND * roundTripMillis;
    }

    private Balance balanceOf(int node) {
        return balances.computeIfAbsent(node, _ -> new Balance());
    }
}
