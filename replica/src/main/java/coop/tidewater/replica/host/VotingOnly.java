package coop.tidewater.replica.host;

import static coop.tidewater.replica.Tuning.CALM_SHARE;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.LONGEST_REST_MILLIS;
import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STARVED_SHARE;
import static coop.tidewater.replica.Tuning.STRAINED_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

/**
 * Chooses the {@link Mode} of a node that is about to fall out of the graph for want of processor. It would need seconds to return, and
 * may be needed at any moment, so it gives up all else first. Only a minority can be late: an overload of all is left to the
 * {@link Tempo}. Journal v5-voting-only has what happened when more nodes shed, and for longer.
 *
 * <p>This is speed only. A mode decides when the ledger is given a round or a block, and never what is signed.
 */
public final class VotingOnly {
    /**
     * What a sweep shows.
     *
     * @param mayShed whether it has served since its start, and few other ledgers lag
     * @param areTooMany whether more nodes are voting only than the network can spare
     * @param isLate whether its graph or its events are rounds behind most others'
     * @param isNeeded whether no seat is spare
     * @param isLevel whether its ledger is within a few blocks of its peers'
     * @param lacksMajority whether a round that it ordered a second ago has no majority's signatures
     * @param mayRest false if only its ledger can get it on
     */
    public record Signs(
            boolean mayShed,
            boolean areTooMany,
            boolean isLate,
            boolean isNeeded,
            boolean isLevel,
            boolean lacksMajority,
            boolean mayRest) {}

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private Mode mode = Mode.FULL;
    private double busyShare;

    // For how long each has been so.
    private long strainedMillis;
    private long calmMillis;

    private long wantedCalmMillis = STUCK_MILLIS;

    /** By how much longer the ledger has been held back than not. The event log is trimmed only behind it. */
    private long restedMillis;

    private boolean isRestUsedUp;

    // When each last was so.
    private long sweptMillis = LONG_AGO;
    private long lastStrainMillis = LONG_AGO;
    private long pressedMillis = LONG_AGO;
    private long lackedMajorityMillis = LONG_AGO;
    private long returnedMillis = LONG_AGO;

    public Mode mode() {
        return mode;
    }

    /** Inputs have kept the replica's thread so busy, from 0 to 1, for this long. A pause of the process counts for little. */
    public void wasBusy(double share, long forMillis) {
        busyShare = share;
        strainedMillis = share > STARVED_SHARE ? strainedMillis + Math.min(forMillis, LATE_MILLIS) : 0;
    }

    public void sweep(long nowMillis, Signs signs) {
        long millis = Math.min(nowMillis - sweptMillis, LATE_MILLIS);
        sweptMillis = nowMillis;
        lackedMajorityMillis = signs.lacksMajority ? nowMillis : lackedMajorityMillis;
        lastStrainMillis = strainedMillis > 0 ? nowMillis : lastStrainMillis;
        // A starved host also holds messages up in its kernel, while this thread idles. But not for long.
        pressedMillis = signs.isLate && nowMillis - lastStrainMillis < STUCK_MILLIS ? nowMillis : pressedMillis;
        restedMillis = Math.max(0, restedMillis + (mode == Mode.RESTING || mode == Mode.FOLLOWING ? millis : -millis));
        isRestUsedUp = restedMillis > (isRestUsedUp ? LONGEST_REST_MILLIS / 2 : LONGEST_REST_MILLIS);
        // A collection is no sign that it has no room for more, unless they come often.
        boolean isCalm = signs.isLevel && busyShare < CALM_SHARE;
        calmMillis = isCalm ? calmMillis + millis : Math.max(0, calmMillis - 2 * millis);
        if (mode == Mode.FULL) {
            if (signs.mayShed && signs.isLate && strainedMillis >= STRAINED_MILLIS) {
                begin(signs);
            }
        } else if (calmMillis >= wantedCalmMillis || (signs.areTooMany && mode != Mode.RESTING)) {
            mode = Mode.FULL;
            returnedMillis = nowMillis;
        } else {
            mode = modeOfTheLedger(signs);
        }
    }

    /** Shedding is what makes it calm, so each return that fails puts the next one off for longer. */
    private void begin(Signs signs) {
        boolean hasJustReturned = sweptMillis - returnedMillis < NEEDED_MILLIS;
        wantedCalmMillis = hasJustReturned ? Math.min(2 * wantedCalmMillis, NEEDED_MILLIS) : STUCK_MILLIS;
        calmMillis = 0;
        mode = modeOfTheLedger(signs);
    }

    /** Every ledger that lags makes certificates wait for a slower one, so it is given all the time that the vote leaves. */
    private Mode modeOfTheLedger(Signs signs) {
        long unpressedMillis = sweptMillis - pressedMillis;
        boolean isWanted = sweptMillis - lackedMajorityMillis < NEEDED_MILLIS;
        boolean shouldRest =
                signs.mayRest && !isRestUsedUp && unpressedMillis < (signs.isNeeded ? SLOW_MILLIS : LATE_MILLIS);
        if (signs.lacksMajority || (signs.isLevel && (isWanted || !shouldRest))) {
            return Mode.EXECUTING;
        }
        if (shouldRest) {
            return Mode.RESTING;
        }
        // With no seat to spare, a step that is too much for it holds up everybody.
        boolean hasTimeToSpare = unpressedMillis >= (signs.isNeeded ? 3 : 1) * NEEDED_MILLIS;
        return hasTimeToSpare || !signs.mayRest || isRestUsedUp ? Mode.CATCHING_UP : Mode.FOLLOWING;
    }
}
