package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Progress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All nodes are honest. Node 1 takes no calls, and loses its disk. */
class EmptiedBehindARouterTest {
    private static final int EMPTIED = 1;

    @Test
    void itComesBack() {
        assertThat(isBack(5, List.of(EMPTIED))).isTrue();
    }

    @Test
    void alsoIfAnotherTakesNoCalls() {
        assertThat(isBack(5, List.of(EMPTIED, 2))).isTrue();
    }

    @Test
    void evenOfFour() {
        assertThat(isBack(4, List.of(EMPTIED, 2))).isTrue();
    }

    @Test
    void orOfSevenWithOneDown() {
        Script script = new Script(7).during(2, 30, new SimFault.Crash(List.of(6), false));

        assertThat(isBack(script, List.of(EMPTIED, 2))).isTrue();
    }

    private static boolean isBack(int nodes, List<Integer> behindRouters) {
        return isBack(new Script(nodes), behindRouters);
    }

    private static boolean isBack(Script script, List<Integer> behindRouters) {
        var seen = new ArrayList<Progress>();
        Result result = script.during(0.001, 30, new SimFault.DialOutOnly(behindRouters))
                .during(3, 4, new SimFault.LostDisk(List.of(EMPTIED), SimFault.LostDisk.Loss.ONLY_THE_FOUNDING_STATE))
                .during(28, 29, new Glance(seen))
                .run(30);
        assertThat(result.violations()).isEmpty();
        return seen.getLast().isBack();
    }

    private record Glance(List<Progress> seen) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {}

        @Override
        public void end(World world) {
            seen.add(world.machines().get(EMPTIED).progress().orElseThrow());
        }
    }
}
