package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.replica.host.Counters.Mark;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HostileMembersTest {
    @ParameterizedTest
    @EnumSource
    void theirActionsAreCarriedAndEveryOtherMemberIsStillServed(HostileMembers.Abuse abuse) {
        var members = new HostileMembers(List.of(0, 1), abuse, 300, Micros.ofSeconds(6));
        Result result = new Script(4).during(3, 6, members).run(6);
        assertThat(result.violations()).isEmpty();
        assertThat(result.waits().receipted()).isEqualTo(result.waits().offered());
        assertThat(result.counts().of(Mark.ITEMS_CARRIED))
                .isGreaterThan(2 * result.waits().offered());
    }
}
