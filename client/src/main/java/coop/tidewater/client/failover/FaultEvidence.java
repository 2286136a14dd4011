package coop.tidewater.client.failover;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Tells a node that fails a request from a network that is slow for all, by what has become of the client's other requests. A wait alone
 * shows nothing: in an overload every request is late, and each copy makes it worse.
 */
final class FaultEvidence {
    enum Finding {
        NONE,
        /** Its node works, but later requests have long been answered. */
        OVERTAKEN,
        /** Its node has fallen silent, while another does later requests. */
        NODE_OUTRUN
    }

    /** When a stall ends, one node's receipts come about this much before another's, or a quarter of a long usual wait. */
    private static final long LEAST_GRACE_MILLIS = 100;

    /** A node with a queue acknowledges in bursts, and another may well do a whole request between two. */
    private static final long SILENCE_MILLIS = 250;

    private static final long MARGIN_MILLIS = FailoverPolicy.LEAST_PATIENCE_MILLIS;
    private static final long LONG_AGO = Long.MIN_VALUE;

    /** @param begunMillis when its first copy was sent. A later one may have found it ordered already. */
    private record Answer(long begunMillis, long sentMillis, long heardMillis) {}

    private static final class Seen {
        long heardMillis = LONG_AGO;
        long answeredMillis = LONG_AGO;

        /** It has stopped acknowledging, so what it took before is lost too. */
        boolean isGone;
    }

    private final Map<Integer, Seen> nodes = new HashMap<>(4);
    private final Queue<Answer> withinGrace = new ArrayDeque<>(1);
    private final Estimate usualWait = new Estimate();

    /** When the newest copy was sent that any node has acknowledged or answered. */
    private long heardSentMillis = LONG_AGO;

    /** The newest times of all answers whose grace is over. */
    private Answer newest = new Answer(LONG_AGO, LONG_AGO, LONG_AGO);

    void heard(int node, long sentMillis, long nowMillis) {
        Seen seen = seenOf(node);
        seen.heardMillis = nowMillis;
        seen.isGone = false;
        heardSentMillis = Math.max(heardSentMillis, sentMillis);
    }

    void answered(int node, long begunMillis, long sentMillis, long nowMillis) {
        heard(node, sentMillis, nowMillis);
        seenOf(node).answeredMillis = nowMillis;
        usualWait.add(nowMillis - begunMillis);
        withinGrace.add(new Answer(begunMillis, sentMillis, nowMillis));
        settle(nowMillis);
    }

    /** Of a copy that is overdue. */
    Finding against(int node, long sentMillis, boolean isAcknowledged, long nowMillis) {
        settle(nowMillis);
        Seen seen = seenOf(node);
        long usualMillis = usualWait.meanMillis(0);
        boolean isSilent = seen.heardMillis < Math.min(heardSentMillis, nowMillis - SILENCE_MILLIS);
        seen.isGone |= isSilent && !isAcknowledged && sentMillis <= heardSentMillis;
        boolean givesNoAnswers = seen.answeredMillis + Math.max(MARGIN_MILLIS, usualMillis / 2) <= nowMillis;
        if (seen.isGone || (isAcknowledged && givesNoAnswers && sentMillis <= newest.sentMillis())) {
            return Finding.NODE_OUTRUN;
        }
        return sentMillis + Math.max(MARGIN_MILLIS, usualMillis) < newest.begunMillis()
                ? Finding.OVERTAKEN
                : Finding.NONE;
    }

    private void settle(long nowMillis) {
        long graceMillis = Math.clamp(usualWait.meanMillis(0) / 4, LEAST_GRACE_MILLIS, MARGIN_MILLIS);
        while (!withinGrace.isEmpty() && withinGrace.element().heardMillis() + graceMillis <= nowMillis) {
            Answer next = withinGrace.remove();
            newest = new Answer(
                    Math.max(newest.begunMillis(), next.begunMillis()),
                    Math.max(newest.sentMillis(), next.sentMillis()),
                    next.heardMillis());
        }
    }

    private Seen seenOf(int node) {
        return nodes.computeIfAbsent(node, _ -> new Seen());
    }
}
