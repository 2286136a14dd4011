package coop.tidewater.replica.wire;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Tuning;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A calculation from the limits, and no attack. Liars can spend an allowance on made-up names, which stay on the heap. */
class WorstCaseMemoryTest {
    /** The smallest heap that the manual advises, less its young generation. */
    private static final long ROOM_BYTES = 2L << 30;

    private static final long DEFAULT_ROOM_BYTES = 3L << 30;

    private static final MemoryBudget SMALLEST = new MemoryBudget(8L << 30, 3L << 30);

    /** Of backed forks and the names at the floor, among 300 seats. Journal 620. */
    private static final long OTHER_FORKS_BYTES = 500_000_000;

    @Test
    void whatLiarsCanMakeANodeHoldFitsItsHeapAmong100() {
        assertThat(bytesAmong(100, MemoryBudget.STANDARD)).isLessThan(ROOM_BYTES);
    }

    @Test
    void andTheDefaultHeapAmong300() {
        assertThat(bytesAmong(300, MemoryBudget.STANDARD)).isLessThan(DEFAULT_ROOM_BYTES);
    }

    @Test
    @ExpectedToFail(value = "bug-k-64: the limits add up to more", withExceptions = AssertionError.class)
    void andTheSmallestHeapAmong300() {
        assertThat(bytesAmong(300, SMALLEST)).isLessThan(ROOM_BYTES);
    }

    private static long bytesAmong(int seats, MemoryBudget memory) {
        long liars = Roster.tolerated(seats);
        long allowances = (seats - 1 - liars) * liars + liars * (liars - 1) / 2;
        return memory.payloadBytes()
                + memory.decodedBytes()
                + (long) EventLimits.PAYLOAD_ROUNDS * seats * EventLimits.emptyEventBytes(seats)
                + allowances * EventLimits.allowanceBytes(seats, 1)
                + OTHER_FORKS_BYTES
                + liars * Math.max(memory.bufferedBytes() / seats, Tuning.MIN_SENDER_BUFFER_BYTES);
    }
}
