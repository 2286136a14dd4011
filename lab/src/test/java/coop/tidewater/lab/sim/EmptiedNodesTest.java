package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.sim.SimFault.Crash;
import coop.tidewater.lab.sim.SimFault.ForGood;
import coop.tidewater.lab.sim.SimFault.LostDisk;
import coop.tidewater.replica.host.Progress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nobody lies, but so many disks are lost at once that the network must stand still until it is rescued. */
class EmptiedNodesTest {
    private final List<Progress> seen = new ArrayList<>();

    /** The three that have their disks went down one after another, and the oldest comes back first. */
    @Test
    void theyDoNotGoOnFromAnOldBlock() {
        List<Integer> emptied = List.of(3, 4, 5, 6);
        Result result = new Script(7)
                .during(2, 9, new Crash(List.of(0), false))
                .during(5, 16, new Crash(List.of(1), false))
                .during(8, 9, new ForGood(new Crash(List.of(2), false)))
                .during(8, 9, new LostDisk(emptied, LostDisk.Loss.ONLY_THE_FOUNDING_STATE))
                .during(30, 31, glanceAt(emptied))
                .run(31);

        // A run ends at once if a node forks or a receipt is contradicted. This one only never comes back.
        assertThat(result.violations()).allMatch(violation -> violation.promise() == Promise.P6);
        assertThat(seen).as("%s", result.violations()).hasSize(4).noneMatch(Progress::isCurrent);
    }

    /** Of the two that have their disks, one is far behind, and the other does not answer. */
    @Test
    void norDoesANodeAnswerFromThePastOnTheirWord() {
        var _ = new Script(4)
                .during(2, 7, new Crash(List.of(0), false))
                .during(6, 7, new ForGood(new Crash(List.of(1), false)))
                .during(6, 7, new LostDisk(List.of(2, 3), LostDisk.Loss.ONLY_THE_FOUNDING_STATE))
                .during(12, 13, glanceAt(List.of(0, 2, 3)))
                .run(13);

        assertThat(seen).hasSize(3).noneMatch(Progress::isCurrent).allMatch(node -> node.peersConnected() == 2);
    }

    private SimFault glanceAt(List<Integer> nodes) {
        return new Moment(world -> world.machines(nodes)
                .forEach(machine -> seen.add(machine.progress().orElseThrow())));
    }
}
