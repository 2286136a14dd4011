package coop.tidewater.replica.host;

import static coop.tidewater.replica.Tuning.CALM_SHARE;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.LONGEST_CALM_MILLIS;
import static coop.tidewater.replica.Tuning.LONGEST_REST_MILLIS;
import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STARVED_SHARE;
import static coop.tidewater.replica.Tuning.STRAINED_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

/**
 * Chooses the {@link Mode} of a node that is short of processor. One that has left the graph needs seconds to return, and may be needed
 * at any moment, so it gives up all else first. Each reason to do so compares it with the others: an overload of all is left to the
 * {@link Tempo}.
 *
 * <p>This is speed only. A mode decides when the ledger is given a round or a block, and never what is signed.
 */
public final class VotingOnly {
    /**
     * What a sweep shows.
     *
     * @param mayShed whether it has served since its start, and the ledgers of enough others are level
     * @param isLate whether its graph or its events are well behind most others'
     * @param isOutrun whether its ledger is behind its peers', with no fault in its link
     * @param isNeeded whether no seat is spare
     * @param isCountersigning whether its ledger comes after a majority's
     * @param isLevel whether its ledger is within a few blocks of its peers'
     * @param lacksMajority whether a round that it ordered a second ago has no majority's signatures
     * @param mayRest false if only its ledger can get it on
     */
    public record Signs(
            boolean mayShed,
            boolean isLate,
            boolean isOutrun,
            boolean isNeeded,
            boolean isCountersigning,
            boolean isLevel,
            boolean lacksMajority,
            boolean mayRest) {}

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private Mode mode = Mode.FULL;
    private double busyShare;

    // For how long each has been so.
    private long strainedMillis;
    private long holdingUpMillis;
    private long calmMillis;

    private long wantedCalmMillis = STUCK_MILLIS;

    /** By how much the ledger has rested more than it has worked. The event log is trimmed only behind it. */
    private long restedMillis;

    private boolean isRestUsedUp;

    // When each last was so.
    private long sweptMillis = LONG_AGO;
    private long lastStrainMillis = LONG_AGO;
    private long pressedMillis = LONG_AGO;
    private long lackedMajorityMillis = LONG_AGO;
    private long begunMillis = LONG_AGO;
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
        pressedMillis = isPressed(signs) ? nowMillis : pressedMillis;
        boolean holdsUpRounds = signs.isNeeded && signs.isCountersigning;
        holdingUpMillis = Math.clamp(holdingUpMillis + (holdsUpRounds ? millis : -2 * millis), 0, SLOW_MILLIS);
        restedMillis = Math.max(0, restedMillis + (mode == Mode.RESTING ? millis : -millis));
        isRestUsedUp = restedMillis > (isRestUsedUp ? LONGEST_REST_MILLIS / 2 : LONGEST_REST_MILLIS);
        if (mode == Mode.FULL) {
            if (signs.mayShed && !signs.lacksMajority && isShortOfProcessor(signs)) {
                begin(signs);
            }
            return;
        }
        // A ledger that is level only now and then has no room for more, but a collection is no sign of that.
        calmMillis =
                signs.isLevel && busyShare < CALM_SHARE ? calmMillis + millis : Math.max(0, calmMillis - 4 * millis);
        if (calmMillis >= wantedCalmMillis) {
            mode = Mode.FULL;
            returnedMillis = nowMillis;
            holdingUpMillis = 0;
        } else {
            mode = modeOfTheLedger(signs);
        }
    }

    /** A starved host also holds messages up in its kernel, while this thread idles. But a node that is late for long has a slow link. */
    private boolean isPressed(Signs signs) {
        return busyShare > (mode == Mode.RESTING ? CALM_SHARE : STARVED_SHARE)
                || (signs.isLate && (signs.isNeeded || sweptMillis - lastStrainMillis < NEEDED_MILLIS));
    }

    private boolean isShortOfProcessor(Signs signs) {
        return isStarved(signs) || signs.isOutrun || holdingUpMillis == SLOW_MILLIS;
    }

    private boolean isStarved(Signs signs) {
        return strainedMillis >= STRAINED_MILLIS && signs.isLate;
    }

    /** Shedding is what makes it calm, so each return that fails puts the next one off for longer. */
    private void begin(Signs signs) {
        boolean hasJustReturned = sweptMillis - returnedMillis < LONGEST_CALM_MILLIS;
        wantedCalmMillis = hasJustReturned ? Math.min(4 * wantedCalmMillis, LONGEST_CALM_MILLIS) : STUCK_MILLIS;
        calmMillis = 0;
        begunMillis = sweptMillis;
        mode = modeOfTheLedger(signs);
    }

    private Mode modeOfTheLedger(Signs signs) {
        long unpressedMillis = sweptMillis - pressedMillis;
        boolean couldHelp = !signs.mayShed && signs.isLevel && unpressedMillis > 0;
        if (signs.lacksMajority || couldHelp || (mode == Mode.EXECUTING && isStillOfUse(signs))) {
            return Mode.EXECUTING;
        }
        // With no seat to spare, a step that is too much for it holds up everybody.
        if (!signs.mayRest
                || isRestUsedUp
                || Math.min(unpressedMillis, sweptMillis - begunMillis)
                        >= (signs.isNeeded ? LONGEST_CALM_MILLIS : NEEDED_MILLIS)) {
            return Mode.CATCHING_UP;
        }
        return unpressedMillis < (signs.isNeeded ? STUCK_MILLIS : LATE_MILLIS) ? Mode.RESTING : Mode.FOLLOWING;
    }

    /** A ledger that the others have left behind adds to no majority. */
    private boolean isStillOfUse(Signs signs) {
        return signs.isLevel && (!isStarved(signs) || sweptMillis - lackedMajorityMillis < NEEDED_MILLIS);
    }
}
