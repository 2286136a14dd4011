package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.store.Memo;
import coop.tidewater.lab.sim.net.Network;
import coop.tidewater.lab.sim.store.Logbook;
import coop.tidewater.lab.sim.time.Scheduler;
import coop.tidewater.lab.workload.Draws;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.replica.host.ReplicaSettings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** Everything in one run: the machines, the network between them, their clients, and the referee. */
final class World {
    /** Enough that drawing 40,000 actions a second keeps no thread waiting. Fixed, as it decides the run. */
    private static final int CROWDS_AT_SCALE = 4;

    private final Plan plan;
    private final Foundation foundation;
    private final Genesis genesis;
    private final ReplicaSettings settings;
    private final Network network;
    private final Referee referee;
    private final Verdicts verdicts;
    private final Cues cues = new Cues();
    private final List<Draws> draws;
    private final List<Machine> machines = new ArrayList<>();
    private final List<Crowd> crowds = new ArrayList<>();
    private final List<List<Machine>> wiredTogether = new ArrayList<>();

    World(Plan plan, Scheduler scheduler) {
        this.plan = plan;
        referee = new Referee(plan.nodes());
        foundation = Foundation.of(plan);
        genesis = foundation.genesis();
        verdicts = new Verdicts(genesis.hash());
        settings = new ReplicaSettings(
                plan.rules(), plan.pace(), plan.isRealistic() ? Memo.NONE : new Memo(), foundation.replayLimit());
        network = new Network(genesis.hash(), plan.nodes(), plan.topology(), plan.isRealistic());
        draws = plan.workload().phases().stream()
                .map(phase -> new Draws(plan.population(), phase.traffic()))
                .toList();
        var random = new SplittableRandom(plan.seed());
        int crowdCount = plan.isRealistic() ? 1 : CROWDS_AT_SCALE;
        for (int crowd = 0; crowd < crowdCount; crowd++) {
            crowds.add(new Crowd(this, crowd, crowdCount, scheduler.newAgenda(), random.split()));
        }
        for (int node = 0; node < plan.nodes(); node++) {
            Logbook logbook = foundation.logbooks().apply(random.split());
            machines.add(new Machine(
                    this,
                    node,
                    scheduler.newAgenda(),
                    random.split(),
                    logbook,
                    foundation.books().apply(random.split())));
        }
    }

    Plan plan() {
        return plan;
    }

    Foundation foundation() {
        return foundation;
    }

    Genesis genesis() {
        return genesis;
    }

    ReplicaSettings settings() {
        return settings;
    }

    Network network() {
        return network;
    }

    /** For what may change who reaches whom. */
    void changeAt(long micros, Runnable change) {
        cues.at(micros, () -> {
            change.run();
            referee.stalls().regrouped(groups());
        });
    }

    Cues cues() {
        return cues;
    }

    Verdicts verdicts() {
        return verdicts;
    }

    Referee referee() {
        return referee;
    }

    Draws draws(int phase) {
        return draws.get(phase);
    }

    List<Crowd> crowds() {
        return crowds;
    }

    List<Machine> machines() {
        return machines;
    }

    List<Machine> machines(List<Integer> nodes) {
        return nodes.stream().map(machines::get).toList();
    }

    List<Machine> honestMachines() {
        return machines.stream().filter(Machine::isHonest).toList();
    }

    /** These twins talk to one another past the network, for as long as they run. */
    void wireTogether(List<Machine> twins) {
        wiredTogether.add(twins);
    }

    /** The groups of awake nodes that are joined by any path, through the network or between twins. */
    List<BitSet> groups() {
        var groups = new ArrayList<>(network.groups());
        for (List<Machine> twins : wiredTogether) {
            var joined = new BitSet();
            twins.stream().filter(Machine::isAwake).forEach(twin -> joined.set(twin.id()));
            List<BitSet> reached = groups.stream().filter(joined::intersects).toList();
            reached.forEach(joined::or);
            groups.removeAll(reached);
            groups.add(joined);
        }
        groups.removeIf(BitSet::isEmpty);
        return groups;
    }

    boolean isSigning(Machine machine) {
        return machine.conduct().highestRound() >= highestRound() - 1;
    }

    /** The highest round that anyone has signed an event of. */
    long highestRound() {
        return machines.stream()
                .mapToLong(machine -> machine.conduct().highestRound())
                .max()
                .orElseThrow();
    }
}
