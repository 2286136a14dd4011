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
        Result result = new Script(4)
                .during(3, 6, new HostileMembers(List.of(0), abuse, true, 150, Micros.ofSeconds(6)))
                .during(3, 6, new HostileMembers(List.of(1), abuse, false, 150, Micros.ofSeconds(6)))
                .run(6);
        assertThat(result.violations()).isEmpty();
        assertThat(result.waits().receipted()).isEqualTo(result.waits().offered());
        assertThat(result.counts().of(Mark.ITEMS_CARRIED))
                .isGreaterThan(2 * result.waits().offered());
    }
}
