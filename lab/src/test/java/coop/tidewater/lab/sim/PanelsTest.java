package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.replica.host.Counters.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whole nodes with no seat to spare: two of seven are down. */
class PanelsTest {
    private static final List<Integer> LIVING = List.of(0, 1, 2, 3, 4);

    @Test
    void version4OrdersARoundSoonerAndVersion3AsItDid() {
        Result third = kept(withTwoDown(Version.THIRD));
        Result fourth = kept(withTwoDown(Version.FOURTH));

        assertThat(panelsOf(third)).isZero();
        assertThat(panelsOf(fourth)).isGreaterThan(fourth.counts().of(Mark.ROUNDS_DECIDED) / 2);
        double roundMillis = 12_000.0 * LIVING.size() / (double) third.counts().of(Mark.ROUNDS_DECIDED);
        assertThat(fourth.waits().millisAt(50)).isLessThan(third.waits().millisAt(50) - roundMillis / 2);
    }

    @Test
    void panelsBeginWithTheUpgrade() {
        Script script = new Script(7)
                .foundedIn(Version.THIRD)
                .moving(1, Membership.Kind.UPGRADE, 0)
                .during(8, 12, new SimFault.Crash(List.of(5, 6), false));

        assertThat(panelsOf(kept(script))).isPositive();
    }

    @Test
    void theirBlocksOutlastLossesOfPowerAndAChangeOfRoster() {
        Script script =
                withTwoDown(Version.FOURTH).moving(6, Membership.Kind.REMOVE, 6).moving(13, Membership.Kind.ADMIT, 6);
        List.of(3.0, 5.05, 7.1, 9.15).forEach(at -> script.during(at, at + 0.2, new SimFault.Crash(LIVING, true)));

        Result result = kept(script);

        assertThat(panelsOf(result)).isPositive();
        assertThat(result.counts().of(Mark.EPOCHS_ENTERED)).isPositive();
    }

    private static Script withTwoDown(int version) {
        return new Script(7).foundedIn(version).during(0.5, 12, new SimFault.Crash(List.of(5, 6), false));
    }

    private static Result kept(Script script) {
        Result result = script.run(12);
        assertThat(result.violations()).isEmpty();
        return result;
    }

    private static long panelsOf(Result result) {
        return result.counts().of(Mark.ROUNDS_WITH_A_PANEL);
    }
}
