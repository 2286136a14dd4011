package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.Clients;
import coop.tidewater.lab.sim.net.Port;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.replica.host.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What an observer notes down during a run. */
final class RunRecorder {
    /**
     * The network at the end of a second of the run.
     *
     * @param round the highest signed
     * @param signing the nodes whose events keep up with it
     * @param lowestHeight and {@code highestHeight} span the certified blocks of the nodes that are running
     * @param eventsHeld by the honest node that holds most, those that wait for parents included
     * @param receipts in all so far
     * @param replicaWorkMillis of the median running replica's thread, so far
     */
    record Second(
            int second,
            long round,
            long signing,
            long answering,
            long lowestHeight,
            long highestHeight,
            int eventsHeld,
            long receipts,
            long open,
            long replicaWorkMillis,
            List<Laggard> laggards) {}

    /** Running totals, at one moment. Lists are by node. */
    record Meters(
            long height,
            Counts counts,
            long actionBytes,
            List<Double> busyMicros,
            List<Integer> timedWaits,
            List<Long> bytesOut,
            List<Long> bytesToClients,
            List<Long> bytesIn,
            List<Map<String, Long>> messageBytesIn) {
        static Meters of(World world) {
            List<Port> ports = world.machines().stream().map(Machine::port).toList();
            var counts = new Counts();
            world.machines().forEach(machine -> counts.add(machine.counts()));
            return new Meters(
                    world.machines().stream()
                            .mapToLong(machine -> machine.ledger().certified().height())
                            .max()
                            .orElseThrow(),
                    counts,
                    world.clients().stream().mapToLong(Clients::actionBytes).sum(),
                    world.machines().stream().map(Machine::busyMicros).toList(),
                    world.machines().stream()
                            .map(machine -> machine.timedWaits().size())
                            .toList(),
                    ports.stream()
                            .map(port -> port.uplink().bytes() - port.bytesToClients())
                            .toList(),
                    ports.stream().map(Port::bytesToClients).toList(),
                    ports.stream().map(port -> port.downlink().bytes()).toList(),
                    ports.stream().map(Port::messageBytesIn).toList());
        }
    }

    private final World world;
    private final Consumer<Second> observer;
    private final List<Second> seconds = new ArrayList<>();
    private final List<Meters> aroundPeak = new ArrayList<>();
    private final Recoveries recoveries;
    private int maxEventsHeld;
    private long eventsHeldInAll;
    private long lastGrowthMicros;
    private long receiptsWhenHealed;
    private long receiptsResumedMicros = Micros.NEVER;

    RunRecorder(World world, Consumer<Second> observer) {
        this.world = world;
        this.observer = observer;
        this.recoveries = new Recoveries(world);
    }

    void peakBegins() {
        aroundPeak.add(Meters.of(world));
    }

    void peakEnds() {
        aroundPeak.add(Meters.of(world));
    }

    void look(long nowMicros) {
        List<Progress> nodes = world.honestMachines().stream()
                .flatMap(machine -> machine.progress().stream())
                .toList();
        var held = nodes.stream()
                .mapToInt(node -> node.eventsHeld() + node.eventsWaiting())
                .summaryStatistics();
        long receipts = world.clients().stream()
                .mapToLong(clients -> clients.tally().receipts())
                .sum();
        maxEventsHeld = Math.max(maxEventsHeld, held.getMax());
        if (nowMicros <= world.plan().healedMicros()) {
            lastGrowthMicros = held.getSum() > eventsHeldInAll ? nowMicros : lastGrowthMicros;
            eventsHeldInAll = held.getSum();
            receiptsWhenHealed = receipts;
        } else if (receipts > receiptsWhenHealed) {
            receiptsResumedMicros = Math.min(receiptsResumedMicros, nowMicros);
        }
        recoveries.look(nowMicros);
        if (nowMicros % Micros.PER_SECOND == 0) {
            seconds.add(new Second(
                    seconds.size(),
                    world.highestRound(),
                    world.machines().stream().filter(world::isSigning).count(),
                    nodes.stream().filter(Progress::isCurrent).count(),
                    nodes.stream().mapToLong(Progress::certifiedHeight).min().orElse(0),
                    nodes.stream().mapToLong(Progress::certifiedHeight).max().orElse(0),
                    Math.max(0, held.getMax()),
                    receipts,
                    world.clients().stream().mapToLong(Clients::requestsOpen).sum(),
                    medianReplicaWorkMillis(),
                    Laggard.holdingUp(world)));
            observer.accept(seconds.getLast());
        }
    }

    private long medianReplicaWorkMillis() {
        double[] micros = world.machines().stream()
                .flatMap(machine -> machine.process().stream())
                .mapToDouble(node -> node.replicaThread().workMicros())
                .sorted()
                .toArray();
        return micros.length == 0 ? 0 : Math.round(micros[micros.length / 2] / Micros.PER_MILLI);
    }

    Recoveries recoveries() {
        return recoveries;
    }

    List<Second> seconds() {
        return seconds;
    }

    /** Before and after the phase with the highest rate, unless the run ended sooner. */
    List<Meters> aroundPeak() {
        return aroundPeak;
    }

    int maxEventsHeld() {
        return maxEventsHeld;
    }

    /** The last time before the healing that the nodes together came to hold more events. */
    long lastGrowthMicros() {
        return lastGrowthMicros;
    }

    /** When the first receipt after the healing had come. */
    long receiptsResumedMicros() {
        return receiptsResumedMicros;
    }
}
