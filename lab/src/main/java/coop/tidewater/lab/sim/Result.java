package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Violation;
import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.crowd.Waits;
import coop.tidewater.protocol.crypto.Hash;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/**
 * What came of one run.
 *
 * @param lastBlock stands for the whole history, so two runs that end on the same one went the same way
 * @param details for the report of a scenario
 */
record Result(
        long seed,
        List<Violation> violations,
        boolean servedEverybody,
        Waits waits,
        Waits healthyEntryWaits,
        int maxEventsHeld,
        Counts counts,
        long simulatedMicros,
        Hash lastBlock,
        ObjectNode details) {

    static Result of(World world, RunRecorder recorder, long simulatedMicros) {
        Tally tally = Tally.empty(world.plan().workload());
        world.clients().forEach(clients -> tally.add(clients.tally()));
        var counts = new Counts();
        tally.counts().forEach(counts::add);
        world.honestMachines().forEach(machine -> counts.add(machine.counts()));
        counts.add(
                "events_in_stalls_after_a_change_of_roster",
                world.monitor().quorums().eventsJudgedInLaterEpochs());
        world.honestMachines()
                .forEach(machine -> counts.add(
                        "links_overflowed", machine.port().queueLimits().overflows()));
        counts.add(
                "forks_after_a_rollback",
                world.machines().stream().filter(Machine::hasForkedUnawares).count());
        return new Result(
                world.plan().seed(),
                world.monitor().violations(),
                tally.servedEverybody(world.payouts()),
                Waits.sum(tally.byPhase()),
                tally.healthyEntry(),
                recorder.maxEventsHeld(),
                counts,
                simulatedMicros,
                world.honestMachines()
                        .getFirst()
                        .ledger()
                        .certified()
                        .hash(world.genesis().hash()),
                world.plan().isRealistic() ? SimJson.object() : new RunReport(world, recorder, tally).toJson());
    }

    boolean passed() {
        return violations.isEmpty();
    }
}
