package coop.tidewater.replica.mempool;

import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.AdmissionPolicy.Pressure;
import coop.tidewater.replica.host.FairQueue;
import coop.tidewater.replica.host.FairShare;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Rate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Where actions wait when the network has more than it can do. They leave no faster than ordered work is applied, so the
 * queue forms here, where it is fair, and not in the graph or before the ledger, where everybody would stand in it.
 *
 * <p>Co-ops share by their weights. Within one, all accounts with little waiting stand in one line, oldest first, and
 * each bulk sender in a line of its own.
 */
final class Backlog {
    /** An account that holds more than this is a bulk sender: some sixteen payments, or one long post. */
    private static final long MODEST_COST = 10_000;

    /** Bulk senders together get a third of their co-op's share, which is the treasuries' part of the peak. */
    private static final FairShare MODEST = new FairShare("modest", 2);

    private static final FairShare BULK = FairShare.equal("bulk");

    /** Longer in a line, and an action's receipt would come near its client's timeout. */
    private static final int LATE_MILLIS = 600;

    /** How long ordered work may wait for the ledger. Enough to keep it busy, and what a flood adds to others' waits. */
    private static final double TARGET_UNAPPLIED_MILLIS = 200;

    /** The pace of a node that has settled nothing yet. It also evens out the paces of busy nodes. */
    private static final double LEAST_COST_PER_SECOND = 500.0 * IncomingAction.OVERHEAD_BYTES;

    /** The ledger's backlog comes and goes with each block, so its peaks fade only over this long. */
    private static final double FADE_MILLIS = 500;

    private final FairQueue<Outgoing> lines = new FairQueue<>();
    private final Map<Integer, Long> costByCoop = new HashMap<>();
    private final Map<Long, Long> costByAccount = new HashMap<>();
    private final Map<Long, Integer> coopsOfBulkSenders = new HashMap<>();
    private final Rate settledCost = new Rate();
    private final TokenBucket pace = new TokenBucket();
    private long freeBytes;
    private double unappliedMillis;
    private long reviewedMillis;
    private AdmissionPolicy admission = AdmissionPolicy.OPEN;

    Backlog(long budgetBytes) {
        this.freeBytes = budgetBytes;
    }

    AdmissionPolicy admission() {
        return admission;
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    /** The action counts against its shares until it is {@linkplain #settled settled}. */
    Outgoing add(IncomingAction action, long nowMillis) {
        boolean isBulk = hold(action, action.cost()) > MODEST_COST;
        if (isBulk) {
            coopsOfBulkSenders.put(action.account(), action.coop());
        }
        var outgoing = new Outgoing(action, isBulk, nowMillis);
        lines.add(pathOf(outgoing), outgoing);
        return outgoing;
    }

    void settled(IncomingAction action, long nowMillis) {
        if (hold(action, -action.cost()) <= MODEST_COST) {
            coopsOfBulkSenders.remove(action.account());
        }
        settledCost.add(nowMillis, action.cost());
    }

    /** Returns what the account now holds. */
    private long hold(IncomingAction action, long cost) {
        freeBytes -= cost;
        costByCoop.merge(action.coop(), cost, (held, more) -> held + more == 0 ? null : held + more);
        Long held = costByAccount.merge(action.account(), cost, (old, more) -> old + more == 0 ? null : old + more);
        return held == null ? 0 : held;
    }

    private static List<FairShare> pathOf(Outgoing outgoing) {
        IncomingAction action = outgoing.action;
        var coop = new FairShare(action.coop(), (double) Math.max(1, action.coopWeight()));
        return outgoing.isBulk ? List.of(coop, BULK, FairShare.equal(action.account())) : List.of(coop, MODEST, MODEST);
    }

    /** Whether an action waits, and the pace lets it go. */
    boolean hasDue(long nowMillis) {
        if (lines.isEmpty()) {
            return false;
        }
        double gain = Math.pow(TARGET_UNAPPLIED_MILLIS / Math.max(1, unappliedMillis), 2);
        double perSecond = gain * (LEAST_COST_PER_SECOND + settledCost.perSecond(nowMillis));
        return pace.refill(nowMillis, perSecond, perSecond * Mempool.REVIEW_MILLIS / 1000) > 0;
    }

    /** What is settled already, or is in the graph by another's hand, costs its share nothing. */
    Outgoing remove(SeenCache sightings) {
        Outgoing next = lines.remove();
        if (!next.isSettled && !sightings.contain(next.item)) {
            lines.charge(pathOf(next), (double) next.action.cost());
            pace.spend(next.action.cost());
        }
        return next;
    }

    /**
     * A share may hold only as much as its parent has left (Choudhury and Hahne's dynamic threshold). So the greedy get
     * less the more of them there are, there is always room for the modest, and nothing that was taken is ever dropped.
     */
    void review(long nowMillis, long unappliedNowMillis) {
        double faded = unappliedMillis * Math.exp((reviewedMillis - nowMillis) / FADE_MILLIS);
        unappliedMillis = Math.max(faded, (double) unappliedNowMillis);
        reviewedMillis = nowMillis;

        var coops = new HashMap<Integer, Pressure>();
        Set<Long> lateSenders = new HashSet<>();
        lines.forEachHead(head -> {
            if (nowMillis - head.queuedMillis > LATE_MILLIS && head.isBulk) {
                lateSenders.add(head.action.account());
            } else if (nowMillis - head.queuedMillis > LATE_MILLIS) {
                coops.put(head.action.coop(), Pressure.LATE);
            }
        });
        costByCoop.forEach((coop, held) -> {
            if (held >= freeBytes) {
                coops.put(coop, Pressure.FULL);
            }
        });
        var accounts = new HashMap<Long, Pressure>();
        coopsOfBulkSenders.forEach((account, coop) -> {
            boolean isFull = costByAccount.getOrDefault(account, 0L) >= freeBytes - costByCoop.getOrDefault(coop, 0L);
            accounts.put(
                    account, isFull ? Pressure.FULL : lateSenders.contains(account) ? Pressure.LATE : Pressure.NONE);
        });
        admission = new AdmissionPolicy(freeBytes > 0 ? Submission.TAKEN : Submission.OVERLOADED, coops, accounts);
    }
}
