package coop.tidewater.replica.wire;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Pace;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A calculation from the limits, and no attack: each honest node has built on a full allowance of each liar's forks. */
class WorstCaseForksTest {
    private static final double PROMISED_SECONDS = 5;

    @Test
    void aNodeFetchesThemInTimeAmong31() {
        assertThat(secondsAmong(31)).isLessThan(PROMISED_SECONDS);
    }

    @Test
    @ExpectedToFail(value = "bug-k-48: the forks are 0.9 GB", withExceptions = AssertionError.class)
    void andAmong300() {
        assertThat(secondsAmong(300)).isLessThan(PROMISED_SECONDS);
    }

    private static double secondsAmong(int seats) {
        long liars = Roster.tolerated(seats);
        long bytes = (seats - 1 - liars) * liars * EventLimits.allowanceBytes(seats, 1);
        return (double) bytes / Pace.TARGET_UPLINK_BYTES_PER_SECOND;
    }
}
