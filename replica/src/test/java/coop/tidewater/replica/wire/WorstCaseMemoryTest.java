package coop.tidewater.replica.wire;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Tuning;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A calculation from the limits, and no attack. It counts only payloads, honest peers' allowances and the liars' buffers. */
class WorstCaseMemoryTest {
    /** The smallest heap that the manual advises, less its young generation. */
    private static final long ROOM_BYTES = 2L << 30;

    @Test
    void whatLiarsCanMakeANodeHoldFitsItsHeapAmong100() {
        assertThat(bytesAmong(100)).isLessThan(ROOM_BYTES);
    }

    @Test
    @ExpectedToFail(value = "bug-k-64: the limits add up to more", withExceptions = AssertionError.class)
    void andAmong300() {
        assertThat(bytesAmong(300)).isLessThan(ROOM_BYTES);
    }

    private static long bytesAmong(int seats) {
        long liars = Roster.tolerated(seats);
        return (long) EventLimits.PAYLOAD_ROUNDS * seats * EventLimits.maxPayloadBytes(seats)
                + (seats - 1 - liars) * liars * EventLimits.allowanceBytes(seats, 1)
                + liars * Math.max(Tuning.BUFFER_BYTES / seats, Tuning.MIN_SENDER_BUFFER_BYTES);
    }
}
