package coop.tidewater.replica.create;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.MISSED_BEAT_MILLIS;
import static coop.tidewater.replica.Tuning.TICKET_GRACE_MILLIS;
import static coop.tidewater.replica.Tuning.TICKET_MARGIN_MILLIS;

/**
 * A lowest ticket that reaches only some voters in time splits their votes, and nobody waits for it. So its holder sends it early if it has far
 * to go, and not at all if it is late. Speed only: the order is safe with any tickets, or none.
 *
 * @param openRounds from the newest decided round to the ticket's
 * @param hasSpareSeats if not, everybody needs every event anyway
 * @param leewayMillis how long after the beat an event can leave this node, and still be a source of nearly all
 */
record TicketTiming(long openRounds, boolean hasSpareSeats, long leewayMillis) {
    /** How long before the beat a low ticket is due. */
    long leadMillis() {
        return applies() ? Math.max(0, TICKET_MARGIN_MILLIS - leewayMillis) : 0;
    }

    /**
     * An event that is far behind the beat may be no later than the others. If they all kept their tickets back, a straggler's would win.
     *
     * @param hasRoundBegun whether more than a few of the round's events have come
     */
    boolean isTooLate(long afterBeatMillis, boolean hasRoundBegun) {
        return applies()
                && afterBeatMillis > Math.max(0, leewayMillis) + TICKET_GRACE_MILLIS
                && (hasRoundBegun || afterBeatMillis < MISSED_BEAT_MILLIS);
    }

    /** Never in a draw. That needs every honest ticket, and an enemy that sees only packets must not be able to tell the lowest. */
    private boolean applies() {
        return hasSpareSeats && openRounds <= FRESH_ROUNDS;
    }
}
