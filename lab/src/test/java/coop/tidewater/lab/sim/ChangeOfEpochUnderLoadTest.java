package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Counters.Mark;
import org.junit.jupiter.api.Test;

class ChangeOfEpochUnderLoadTest {
    private static final int NODES = 7;

    @Test
    void whatWasUnderWayIsCarriedAgainBeforeAnybodyMissesIt() {
        Result result = new Script(NODES)
                .asAmong300()
                .moving(3, Membership.Kind.NEW_KEYS, NODES - 1)
                .run(8);
        long carriedTwice =
                result.counts().of(Mark.ITEMS_CARRIED) - result.waits().offered();

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.EPOCHS_ENTERED)).isGreaterThanOrEqualTo(NODES - 1);
        assertThat(carriedTwice).isGreaterThan(40);
        assertThat(result.counts().of(Mark.ITEMS_SENT_AGAIN)).isLessThan(carriedTwice / 10);
    }
}
