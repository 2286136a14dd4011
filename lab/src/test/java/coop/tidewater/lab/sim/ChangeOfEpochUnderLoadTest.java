package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Counters.Mark;
import org.junit.jupiter.api.Test;

class ChangeOfEpochUnderLoadTest {
    private static final int NODES = 10;

    @Test
    void nobodyWaitsMoreThanTwiceAsLong() {
        Result usual = script().run(5);
        Result changing = script().moving(2, Membership.Kind.REMOVE, NODES - 1)
                .moving(7, Membership.Kind.ADMIT, NODES - 1)
                .run(5);

        assertThat(changing.violations()).isEmpty();
        assertThat(changing.counts().of(Mark.EPOCHS_ENTERED)).isGreaterThanOrEqualTo(NODES - 1);
        assertThat(changing.waits().millisAt(99))
                .isStrictlyBetween(usual.waits().millisAt(99), 2 * usual.waits().millisAt(99));
    }

    private static Script script() {
        return new Script(NODES).asAmong300();
    }
}
