package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.SimFault.Backup;
import coop.tidewater.lab.sim.SimFault.Crash;
import coop.tidewater.lab.sim.SimFault.LostDisk;
import coop.tidewater.lab.sim.store.ShardDisk;
import coop.tidewater.replica.host.Progress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most ledgers go back at once, while the event logs stay as they were. Nobody answers from the past, and all come back. */
class LedgersBehindTheirLogsTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3);
    private static final List<Integer> THREE = List.of(0, 1, 2);

    private final List<Long> answeredHeights = new ArrayList<>();
    private long formerHeight;

    /** The first is the founding state. Both are older than the logs reach. */
    @ParameterizedTest
    @ValueSource(doubles = {0.001, 4})
    void oldLedgersWaitForOneSoundNode(double copiedSeconds) {
        check(withOldLedgers(THREE, copiedSeconds, 10).during(10, 16, new Crash(List.of(3), false)), 10);
    }

    /** One shard of each stripe is left, and two are needed. With this seed the ledgers reach their limit just as they come back. */
    @Test
    void wholeCopiesStayUntilTheShardsAreCodedAgain() {
        Script script = new Script(4, 32)
                .during(0.001, 0.002, new Backup(THREE))
                .during(10, 11, new LostDisk(THREE, LostDisk.Loss.OLD_LEDGER))
                .during(10, 16, new Crash(List.of(3), false));

        assertThat(script.run(28).violations()).isEmpty();
    }

    /** It came back by a snapshot once the first blocks were released, so it can give the others nothing but a snapshot. */
    @Test
    void alsoIfThatNodeLacksTheBlocksWhichWereReleased() {
        check(withOldLedgers(THREE, 0.001, 30).during(14, 15, new LostDisk(List.of(3), LostDisk.Loss.EMPTY)), 30);
    }

    /** Beside an archive, simulated nodes are set to keep no history. */
    @Test
    void andIfItIsSetToKeepNoneOfThem() {
        Script script = withOldLedgers(THREE, 0.001, 30)
                .during(0, 60, new SimulatedArchives.Archiving(List.of(SimulatedArchives.Kind.HONEST), 1))
                .during(14, 15, new LostDisk(List.of(3), LostDisk.Loss.EMPTY));

        // No node has a whole copy then, so the shards must stay, as they do when only the ledger's folder is put back.
        var shards = new ArrayList<ShardDisk>();
        script.during(
                        29.999,
                        30,
                        new Moment(world -> world.machines(THREE)
                                .forEach(machine -> shards.add(machine.ledger().shards()))))
                .during(
                        30.5,
                        30.6,
                        new Moment(world -> world.machines(THREE).forEach(machine -> {
                            ShardDisk kept = shards.get(machine.id());
                            kept.names()
                                    .forEach(name -> machine.ledger()
                                            .shards()
                                            .put(name, kept.get(name).orElseThrow()));
                        })));
        check(script, 30);
    }

    @Test
    void logsThatWereNeverTrimmedGiveTheBlocksAgainFirst() {
        check(withOldLedgers(ALL, 0.001, 4).withLedgersThatApply(2), 4);
    }

    /** Its own log tells it nothing, since it went down long before. */
    @Test
    void aStaleNodeDoesNotTakeTheirWord() {
        Script script = withOldLedgers(List.of(0, 1), 0.001, 14)
                .during(4, 15, new Crash(List.of(2), false))
                .during(14, 20, new Crash(List.of(3), false));

        check(script, 14);
    }

    @Test
    void norIsThePastGivenAfterALossOfPowerEverywhere() {
        check(new Script(4).during(5, 6, new Crash(ALL, true)), 5);
    }

    private static Script withOldLedgers(List<Integer> nodes, double copiedSeconds, int lostSeconds) {
        return new Script(4)
                .during(copiedSeconds, copiedSeconds + 0.001, new Backup(nodes))
                .during(lostSeconds, lostSeconds + 1, new LostDisk(nodes, LostDisk.Loss.OLD_LEDGER));
    }

    private void check(Script script, int lostSeconds) {
        script.during(
                lostSeconds - 0.001,
                lostSeconds,
                new Moment(world -> formerHeight = world.machines().stream()
                        .mapToLong(machine -> machine.ledger().certified().height())
                        .max()
                        .orElseThrow()));
        for (int glance = 0; glance < 800; glance++) {
            double seconds = lostSeconds + 1 + glance / 50.0;
            script.during(seconds, seconds + 0.001, new Moment(this::glance));
        }

        assertThat(script.run(lostSeconds + 18).violations()).isEmpty();
        assertThat(formerHeight).isPositive();
        assertThat(answeredHeights).isNotEmpty().allMatch(height -> height >= formerHeight, "from " + formerHeight);
    }

    private void glance(World world) {
        world.machines().stream()
                .flatMap(machine -> machine.progress().stream())
                .filter(Progress::isCurrent)
                .forEach(progress -> answeredHeights.add(progress.certifiedHeight()));
    }
}
