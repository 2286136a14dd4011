package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.MODEST_BYTES;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.AdmissionPolicy.Pressure;
import coop.tidewater.replica.host.FairQueue;
import coop.tidewater.replica.host.FairShare;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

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

    private final FairQueue<Outgoing> lines = new FairQueue<>();
    private final SequencedSet<Outgoing> byAge = new LinkedHashSet<>();

    /** They have had their turn, and were lost on the way. */
    private final ArrayDeque<Outgoing> putBack = new ArrayDeque<>();

    private final Map<Integer, Long> costByCoop = new HashMap<>();
    private final Map<Long, Long> costByAccount = new HashMap<>();
    private final Map<Long, Integer> coopsOfBulkSenders = new HashMap<>();
    private final ReleaseWindow window = new ReleaseWindow();
    private final long budgetBytes;
    private long heldBytes;

    /** How much more has left by age than by shares. */
    private long leadOfAge;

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
        return lines.isEmpty() && putBack.isEmpty();
    }

    /** The action counts against its shares until it is {@linkplain #settled settled}. */
    Outgoing add(IncomingAction action, long nowMillis) {
        boolean isBulk = hold(action, action.cost()) > MODEST_BYTES;
        if (isBulk) {
            coopsOfBulkSenders.put(action.account(), action.coop());
        }
        var outgoing = new Outgoing(action, isBulk, nowMillis);
        lines.add(pathOf(outgoing), outgoing);
        byAge.add(outgoing);
        return outgoing;
    }

    /** One that still stands in its line is held until it leaves, since a member can have any number expire there. */
    void settled(Outgoing outgoing) {
        outgoing.isSettled = true;
        uncharge(outgoing);
        if (!byAge.contains(outgoing)) {
            release(outgoing.action);
        }
    }

    /** It goes first, but through the window: at an epoch's end that is a second or two of the whole network's actions. */
    void putBack(Outgoing outgoing) {
        uncharge(outgoing);
        outgoing.hasHadTurn = true;
        putBack.add(outgoing);
    }

    void slowDown() {
        window.limit();
    }

    private void uncharge(Outgoing outgoing) {
        window.released(outgoing.isCharged ? -outgoing.action.cost() : 0);
        outgoing.isCharged = false;
    }

    private void release(IncomingAction action) {
        if (hold(action, -action.cost()) <= MODEST_BYTES) {
            coopsOfBulkSenders.remove(action.account());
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

    /** Whether an action waits, and the window lets it go. */
    boolean hasDue(long nowMillis) {
        return !isEmpty() && window.isOpen(nowMillis);
    }

    Outgoing remove() {
        if (!putBack.isEmpty()) {
            return putBack.remove();
        }
        Outgoing next = leadOfAge < 0 ? lines.remove(pathOf(byAge.getFirst())) : lines.remove();
        byAge.remove(next);
        if (next.isSettled) {
            release(next.action);
        }
        return next;
    }

    /** For an action that was removed and is to be carried. One that another node has brought already costs nothing. */
    void charge(Outgoing outgoing) {
        long cost = outgoing.action.cost();
        if (!outgoing.hasHadTurn) {
            boolean wasByAge = leadOfAge < 0;
            leadOfAge += wasByAge ? cost : -cost;
            lines.charge(pathOf(outgoing), wasByAge ? 0 : (double) cost);
        }
        window.released(cost);
        outgoing.isCharged = true;
    }

    /** @param meanServed the cost that the mean node gets ordered in a second */
    void review(long nowMillis, long lagMillis, double meanServed) {
        var heads = new ArrayList<Outgoing>();
        lines.forEachHead(heads::add);
        long oldestMillis = heads.stream()
                .filter(head -> !head.isBulk)
                .mapToLong(head -> head.queuedMillis - head.action.waitedMillis())
                .min()
                .orElse(nowMillis);
        long spanMillis = SLOW_MILLIS + (byAge.isEmpty() ? 0 : nowMillis - byAge.getFirst().queuedMillis);
        window.steer(nowMillis, lagMillis, nowMillis - oldestMillis, heldBytes, spanMillis, meanServed);
        boolean isSwamped = window.isLimited() && nowMillis - oldestMillis > STUCK_MILLIS;
        admission = newAdmission(
                isSwamped,
                heads.stream()
                        .filter(head -> nowMillis - head.queuedMillis > LATE_MILLIS)
                        .toList());
    }

    /**
     * A share may hold only as much as its parent has left (Choudhury and Hahne's dynamic threshold). So the greedy get
     * less the more of them there are, there is always room for the modest, and nothing that was taken is ever dropped.
     */
    private AdmissionPolicy newAdmission(boolean isSwamped, List<Outgoing> lateHeads) {
        long freeBytes = budgetBytes - heldBytes;
        var coops = new HashMap<Integer, Pressure>();
        Set<Long> lateSenders = new HashSet<>();
        for (Outgoing head : lateHeads) {
            if (head.isBulk) {
                lateSenders.add(head.action.account());
            } else {
                coops.put(head.action.coop(), Pressure.LATE);
            }
        }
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
        return new AdmissionPolicy(
                freeBytes > 0 ? Submission.TAKEN : Submission.OVERLOADED, isSwamped, coops, accounts);
    }
}
