package coop.tidewater.replica.host;

import static coop.tidewater.replica.Tuning.HIDDEN_LATENESS_MILLIS;
import static coop.tidewater.replica.Tuning.OVERDUE_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How long a round should last. Each node wants the longest of four times, and all go by the middle of what their peers want:
 *
 * <ul>
 *   <li>what events take to come, or the votes split;
 *   <li>what keeps its own replica's queue short;
 *   <li>what leaves it the processor time to take its clients' actions;
 *   <li>what leaves a supermajority the processor time to keep their ledgers up with the order.
 * </ul>
 *
 * Half of a node's work is per event and not per action, so fewer and larger events relieve it at no cost in goodput.
 */
public final class Tempo {
    /** Below full, since a node's events also cost its peers, whose processors may be slower. */
    private static final double EASY_SHARE = 0.75;

    /** It slows within a second of a peak's start, and hurries back over ten. */
    private static final double SLOWING_PER_SECOND = 5;

    private static final double QUICKENING_PER_SECOND = 0.5;

    /** So few events in the whole network cost too little to be worth saving. */
    private static final double FEW_EVENTS_PER_SECOND = 1_500;

    /** A ledger that keeps up applies a round in less than the round lasted, so longer rounds cannot feed their own cause. */
    private static final double LAG_SHARE = 0.5;

    /** The {@link #slack} settles where about one election in thirteen is late. */
    private static final double SLACK_PER_LATE_ELECTION = 0.06;

    private static final double SLACK_PER_TIMELY_ELECTION = -0.005;
    private static final double MIN_SLACK = 1.15;
    private static final double MAX_SLACK = 1.5;

    /** Of the wishes, at each end. With only a third, liars would bring the most extreme honest ones into the mean. */
    private static final double TRIMMED_SHARE = 0.4;

    private static final int ROUNDS_KEPT = 9;

    /** The fewest that pass over a stall. While events are sized for rounds that are too short, a backlog grows. */
    private static final int LENGTHS_KEPT = 3;

    private record Wish(long millis, long heardMillis) {}

    /** Each creator's newest. If each node went by its own, the far ones would be the last to step. */
    private @Nullable Wish[] wishes = {};

    private final TrimmedMean reachMillis = new TrimmedMean(ROUNDS_KEPT);
    private final TrimmedMean quorumMillis = new TrimmedMean(ROUNDS_KEPT);
    private final TrimmedMean lagMillis = new TrimmedMean(ROUNDS_KEPT);
    private final TrimmedMean lengthMillis = new TrimmedMean(LENGTHS_KEPT);
    private final TrimmedMean lateMillis = new TrimmedMean(ROUNDS_KEPT);
    private final IntakeWait intake = new IntakeWait();
    private double quickestMillis = 1;
    private double usualMillis = 1;
    private double slowestMillis = 1;
    private double easyMillis = 1;
    private double agreedMillis;
    private double slack = MAX_SLACK;

    public void keep(Pace pace, int rosterSize) {
        wishes = new Wish[rosterSize];
        quickestMillis = pace.eventMillis();
        usualMillis = Math.max(quickestMillis, Pace.usualEventMillis(rosterSize));
        slowestMillis = Math.max(usualMillis, 1000 * rosterSize / FEW_EVENTS_PER_SECOND);
        easyMillis = Math.clamp(easyMillis, quickestMillis, slowestMillis);
    }

    public void wasBusy(double share, long forMillis) {
        double perSecond = share > EASY_SHARE ? SLOWING_PER_SECOND : QUICKENING_PER_SECOND;
        double factor = Math.exp(perSecond * (share - EASY_SHARE) * forMillis / 1000);
        easyMillis = Math.clamp(easyMillis * factor, quickestMillis, slowestMillis);
    }

    public void sawElection(boolean wasLate) {
        slack = Math.clamp(
                slack + (wasLate ? SLACK_PER_LATE_ELECTION : SLACK_PER_TIMELY_ELECTION), MIN_SLACK, MAX_SLACK);
    }

    /** An event that takes more than so many times as long as a supermajority's is a straggler, and no round leaves time for it. */
    public double slack() {
        return slack;
    }

    /** All of a round's events but the stragglers had come so long after it began. */
    public void sawRoundArrive(long millis) {
        reachMillis.add(millis);
    }

    /** A supermajority's had come so long after it began. */
    public void sawQuorumArrive(long millis) {
        quorumMillis.add(millis);
    }

    public long quorumMillis() {
        return Math.round(quorumMillis.get());
    }

    /** The network's certificates are so far behind the order. */
    public void sawLag(long millis) {
        lagMillis.add(millis);
    }

    /** A client's action has waited so long to be checked. */
    public void sawIntakeWait(long millis) {
        intake.add(millis, millis > usualMillis);
    }

    public void sawRoundLast(long millis) {
        lengthMillis.add(millis);
    }

    public void sawOwnEventLate(long millis) {
        lateMillis.add(millis);
    }

    /** By how much this node's events have lately held up rounds that needed them. */
    public double lateMillis() {
        return Math.max(0, lateMillis.get() - HIDDEN_LATENESS_MILLIS);
    }

    /** What this node tells its peers. */
    public long wishMillis() {
        return Math.round(Math.max(reachMillis.get(), relievingMillis()));
    }

    private double relievingMillis() {
        return Math.max(intake.roundMillis(), Math.clamp(LAG_SHARE * lagMillis.get(), easyMillis, slowestMillis));
    }

    /** For a round whose events have all come. */
    public int leastMillis() {
        return (int) Math.min(relievingMillis(), eventMillis());
    }

    /** @param creator -1 for a peer without a seat, which has no say */
    public void heardOfWish(int creator, long millis, long nowMillis) {
        if (creator >= 0) {
            wishes[creator] = new Wish(millis, nowMillis);
        }
    }

    /** This node's own wish stands in for the silent seats. So liars are under a third of the count, whenever and however often they speak. */
    public void sweep(long nowMillis) {
        intake.sweep();
        long ownMillis = wishMillis();
        long longestMillis = Math.max(OVERDUE_MILLIS, (long) slowestMillis);
        long[] wantedMillis = Arrays.stream(wishes)
                .mapToLong(
                        wish -> wish != null && nowMillis - wish.heardMillis <= STUCK_MILLIS ? wish.millis : ownMillis)
                .map(millis -> Math.min(millis, longestMillis))
                .toArray();
        agreedMillis = TrimmedMean.of(wantedMillis, (int) (TRIMMED_SHARE * wishes.length));
    }

    public int eventMillis() {
        return (int) Math.max(quickestMillis, agreedMillis);
    }

    /** How long rounds do last, and so how much an event must carry. A longer one is a stall. */
    public int roundMillis() {
        return (int) Math.max(eventMillis(), Math.min(lengthMillis.get(), SLOW_MILLIS));
    }
}
