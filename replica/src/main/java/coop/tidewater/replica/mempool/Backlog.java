package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.MODEST_BYTES;
import static coop.tidewater.replica.Tuning.PATIENCE_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;

import coop.tidewater.protocol.api.Request;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.AdmissionPolicy.Pressure;
import coop.tidewater.replica.host.FairQueue;
import coop.tidewater.replica.host.FairShare;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Where actions wait when the network has more than it can do. They leave no faster than ordered work is applied, so the
 * queue forms here, where it is fair, and not in the graph or before the ledger, where everybody would stand in it.
 *
 * <p>Co-ops share by their weights. Within one, all accounts with little waiting stand in one line, oldest first, and
 * each bulk sender in a line of its own. That divides half of what leaves. The other half goes to the oldest of all, or
 * a co-op or a treasury that is busier than its weight would wait out the whole of an overload.
 */
final class Backlog {
    /** First copies get twice the share of repeats, and the modest twice that of bulk senders: the mix of the peak. */
    private static final FairShare MAJOR = new FairShare("major", 2);

    private static final FairShare MINOR = FairShare.equal("minor");

    final ReleaseRate release = new ReleaseRate();
    private final FairQueue<Outgoing> lines = new FairQueue<>();
    private final SequencedSet<Outgoing> byAge = new LinkedHashSet<>();
    private final Map<Integer, Long> costByCoop = new HashMap<>();
    private final Map<Long, Long> costByAccount = new HashMap<>();
    private final long budgetBytes;
    private long heldBytes;

    /** How much more has left by age than by shares. */
    private long leadOfAge;

    /** How long actions have lately waited before they came here. What has come since is not yet held. */
    private long doorMillis;

    private AdmissionPolicy admission = AdmissionPolicy.OPEN;

    Backlog(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    AdmissionPolicy admission() {
        return admission;
    }

    long heldBytes() {
        return heldBytes;
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    /** The action counts against its shares until it is {@linkplain #settled settled}. */
    Outgoing add(IncomingAction action, long nowMillis) {
        var outgoing = new Outgoing(action, hold(action, action.cost()) > MODEST_BYTES, nowMillis);
        lines.add(pathOf(outgoing), outgoing);
        byAge.add(outgoing);
        doorMillis = Math.max(doorMillis - 1, action.waitedMillis());
        return outgoing;
    }

    /** One that still stands in its line is held until it leaves, since a member can have any number expire there. */
    void settled(Outgoing outgoing) {
        outgoing.isSettled = true;
        if (!byAge.contains(outgoing)) {
            hold(outgoing.action, -outgoing.action.cost());
        }
    }

    /** It goes first, but at the release rate. */
    void putBack(Outgoing outgoing) {
        if (!outgoing.isSettled) {
            outgoing.isCharged = false;
            lines.addFirst(pathOf(outgoing), outgoing);
            byAge.addFirst(outgoing);
        }
    }

    /** Returns what the account now holds. */
    private long hold(IncomingAction action, long cost) {
        heldBytes += cost;
        costByCoop.merge(action.coop(), cost, (held, more) -> held + more == 0 ? null : held + more);
        Long held = costByAccount.merge(action.account(), cost, (old, more) -> old + more == 0 ? null : old + more);
        return held == null ? 0 : held;
    }

    private static List<FairShare> pathOf(Outgoing outgoing) {
        IncomingAction action = outgoing.action;
        var coop = new FairShare(action.coop(), (double) Math.max(1, action.coopWeight()));
        FairShare copy = action.isRepeat() ? MINOR : MAJOR;
        return outgoing.isBulk
                ? List.of(copy, coop, MINOR, FairShare.equal(action.account()))
                : List.of(copy, coop, MAJOR, MAJOR);
    }

    Outgoing remove() {
        Outgoing next = leadOfAge < 0 ? lines.remove(pathOf(byAge.getFirst())) : lines.remove();
        byAge.remove(next);
        if (next.isSettled) {
            hold(next.action, -next.action.cost());
        }
        return next;
    }

    /** For an action that was removed and is to be carried. One that another node has brought already costs nothing. */
    void charge(Outgoing outgoing) {
        long cost = outgoing.action.cost();
        boolean wasByAge = leadOfAge < 0;
        leadOfAge += wasByAge ? cost : -cost;
        lines.charge(pathOf(outgoing), wasByAge ? 0 : (double) cost);
        release.released(cost);
        outgoing.isCharged = true;
    }

    /**
     * A share may hold only as much as its parent has left (Choudhury and Hahne's dynamic threshold). So the greedy get
     * less the more of them there are, there is always room for the modest, and nothing that was taken is ever dropped.
     */
    void review(long nowMillis, ReleaseRate.Load load) {
        List<Outgoing> heads = lines.heads();
        long waitedMillis = heads.stream()
                .filter(head -> !head.isBulk)
                .mapToLong(head -> nowMillis - head.queuedMillis + head.action.waitedMillis())
                .max()
                .orElse(0);
        long ageMillis = isEmpty() ? 0 : nowMillis - byAge.getFirst().queuedMillis;
        long oldestMillis = Math.max(waitedMillis, ageMillis);
        long spanMillis = SLOW_MILLIS + Math.max(0, oldestMillis - doorMillis);
        release.steer(
                nowMillis, load, new ReleaseRate.Demand(1000.0 * heldBytes / spanMillis, ageMillis, waitedMillis));
        boolean isSwamped =
                release.isLimited() && load.lagMillis() > 0 && (waitedMillis > SLOW_MILLIS || load.fullness() > 1);

        long freeBytes = budgetBytes - heldBytes;
        var coops = new HashMap<Integer, Pressure>();
        var accounts = new HashMap<Long, Pressure>();
        for (Outgoing head : heads) {
            IncomingAction action = head.action;
            // In a storm of retries a line of repeats is refilled only once it is empty, so it takes in no more than
            // its share lets out.
            boolean isLate = nowMillis - head.queuedMillis > LATE_MILLIS || (isSwamped && action.isRepeat());
            Pressure pressure = isLate ? Pressure.LATE : Pressure.NONE;
            if (head.isBulk) {
                long roomBytes = freeBytes - costByCoop.getOrDefault(action.coop(), 0L);
                boolean isFull = costByAccount.getOrDefault(action.account(), 0L) >= roomBytes;
                accounts.merge(action.account(), isFull ? Pressure.FULL : pressure, Pressure::max);
            } else {
                coops.merge(action.coop(), pressure, Pressure::max);
            }
        }
        costByCoop.forEach(
                (coop, held) -> coops.merge(coop, held >= freeBytes ? Pressure.FULL : Pressure.NONE, Pressure::max));
        coops.values().removeIf(Pressure.NONE::equals);
        // A client can make its own action stand at the door for any time, so only so much of that is believed.
        long believedMillis = ageMillis + Request.MAX_WAIT.toMillis();
        long patienceMillis =
                PATIENCE_MILLIS + load.lagMillis() + Math.min(Math.max(oldestMillis, doorMillis), believedMillis);
        admission = new AdmissionPolicy(
                freeBytes > 0 ? Submission.TAKEN : Submission.OVERLOADED, patienceMillis, coops, accounts);
    }
}
