package coop.tidewater.protocol.state;

import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Max;

/**
 * A seat's word that another seat's approval of {@linkplain Change#isRoutine routine business} counts for it too, unless it objects in time.
 *
 * @param waitSeconds the time to object, from when the holder has approved and been named
 * @param namedMillis in {@link RunningTime}, so that no outage takes that time away
 */
public record SeatProxy(
        @Max(Seat.MAX_ID) int seat,
        @Max(Seat.MAX_ID) int holder,
        @Max(MAX_WAIT_SECONDS) int waitSeconds,
        long namedMillis) {
    /** A proposal lapses a day later. */
    public static final int MAX_WAIT_SECONDS = 29 * 24 * 60 * 60;
}
