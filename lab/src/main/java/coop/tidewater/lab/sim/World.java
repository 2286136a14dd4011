package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.crowd.Clients;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.sim.net.Network;
import coop.tidewater.lab.sim.store.NodeLog;
import coop.tidewater.lab.sim.time.Scheduler;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.replica.host.ReplicaSettings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** Everything in one run: the machines, the network between them, their clients, and the monitor. */
final class World {
    /** What a node with the shipped heap has. */
    private static final long MEMPOOL_BYTES = 384 << 20;

    /** Enough that drawing 40,000 actions a second keeps no thread waiting. Fixed, as it decides the run. */
    private static final int CROWDS_AT_SCALE = 4;

    private final Plan plan;
    private final InitialState initialState;
    private final Genesis genesis;
    private final ReplicaSettings settings;
    private final Network network;
    private final SafetyMonitor monitor;
    private final EventChecks eventChecks;
    private final Interventions interventions = new Interventions();
    private final Cast cast;
    private final SimulatedArchives archives;
    private final List<Machine> machines = new ArrayList<>();
    private final List<SimulatedClients> crowds = new ArrayList<>();
    private final List<List<Machine>> wiredTogether = new ArrayList<>();

    World(Plan plan, Scheduler scheduler) {
        this.plan = plan;
        monitor = new SafetyMonitor(plan.nodes());
        cast = new Cast(
                plan.population(), plan.isRealistic() ? InitialState.CREDITS_EACH : Population.STARTING_CREDITS);
        initialState = InitialState.of(plan, cast);
        archives = new SimulatedArchives(this);
        genesis = initialState.genesis();
        eventChecks = new EventChecks(genesis.hash());
        settings = new ReplicaSettings(
                plan.rules(), plan.pace(), initialState.replayLimit(), MEMPOOL_BYTES, MemoryBudget.STANDARD);
        network = new Network(genesis.hash(), plan.nodes(), plan.topology(), plan.isRealistic());
        var random = new SplittableRandom(plan.seed());
        int crowdCount = plan.isRealistic() ? 1 : CROWDS_AT_SCALE;
        for (int crowd = 0; crowd < crowdCount; crowd++) {
            crowds.add(new SimulatedClients(this, new Share(crowd, crowdCount), scheduler.newActor()));
        }
        List<Place> places = Place.forAll(plan, scheduler);
        for (int node = 0; node < plan.nodes(); node++) {
            NodeLog log = initialState.logs().apply(random.split());
            machines.add(new Machine(
                    this,
                    node,
                    places.get(node).actor(),
                    places.get(node).host(),
                    random.split(),
                    log,
                    initialState.ledger().apply(random.split())));
        }
    }

    Plan plan() {
        return plan;
    }

    InitialState initialState() {
        return initialState;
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
        interventions.at(micros, () -> {
            change.run();
            monitor.quorums().regrouped(groups());
        });
    }

    Interventions interventions() {
        return interventions;
    }

    EventChecks eventChecks() {
        return eventChecks;
    }

    SafetyMonitor monitor() {
        return monitor;
    }

    SimulatedArchives archives() {
        return archives;
    }

    Cast cast() {
        return cast;
    }

    List<Clients> clients() {
        return crowds.stream().map(SimulatedClients::model).toList();
    }

    List<SimulatedClients> crowds() {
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
        return machine.sendMonitor().highestRound() >= highestRound() - 1;
    }

    /** The highest round that anyone has signed an event of. */
    long highestRound() {
        return machines.stream()
                .mapToLong(machine -> machine.sendMonitor().highestRound())
                .max()
                .orElseThrow();
    }

    List<Performance.Payout> payouts() {
        return clients().stream().flatMap(clients -> clients.payouts().stream()).toList();
    }
}
