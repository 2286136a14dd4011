package coop.tidewater.lab.bench;

import coop.tidewater.lab.disk.Backup;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** Inflicts a plan's faults on a {@link LocalNetwork}. */
final class Saboteur implements AutoCloseable {
    /** @param lateSeconds the latest that any step was done */
    record Deeds(double lateSeconds, List<Receipt> operatorsReceipts) {}

    private record Victim(Fault fault, int node) {}

    private final LocalNetwork network;
    private final boolean hasFullQuotas;
    private final Departures departures;
    private final Consumer<String> progress;
    private final Map<Victim, Backup> backups = new HashMap<>();

    Saboteur(BenchPlan plan, Genesis genesis, LocalNetwork network, Consumer<String> progress) {
        this.network = network;
        this.progress = progress;
        hasFullQuotas = plan.hasFullQuotas();
        departures = new Departures(plan, genesis, network, progress);
    }

    /** Takes each step when it is due. */
    Deeds follow(Timeline timeline, RunClock clock) throws IOException, InterruptedException, ExecutionException {
        double lateSeconds = 0;
        for (Timeline.Step step : timeline.steps()) {
            clock.sleepUntil(step.seconds());
            network.impose(step);
            for (int node : step.strike().nodes()) {
                Victim victim = new Victim(step.strike().fault(), node);
                switch (step.moment()) {
                    case BACKUP -> backups.put(victim, processOf(victim).backUp());
                    case BEGIN -> begin(step, victim);
                    case END -> end(step, victim);
                }
            }
            if (step.moment() == Timeline.Moment.BEGIN) {
                lateSeconds = Math.max(lateSeconds, clock.seconds() - step.seconds());
            }
            progress.accept("%.0f s: %s".formatted(step.seconds(), step));
        }
        return new Deeds(lateSeconds, departures.finish());
    }

    private void begin(Timeline.Step step, Victim victim) throws IOException {
        LocalNode node = processOf(victim);
        switch (victim.fault().effect()) {
            case Fault.Kill _, Fault.OldDisk _, Fault.Wipe _ -> node.kill();
            // A machine without power closes no connection, so until it comes back it looks like a frozen one.
            case Fault.Pause _, Fault.PowerLoss _ -> node.pause();
            case Fault.Throttle(double cores) -> node.throttle(cores);
            case Fault.SlowDisk(double syncMillis) -> node.delaySyncs(syncMillis);
            case Fault.Leave _ -> departures.leave(victim.node());
            case Fault.Clock _, Fault.Lie _ -> Part.cue(step, node.folder());
            case Fault.Partition _, Fault.Slow _ -> {}
        }
    }

    private void end(Timeline.Step step, Victim victim) throws IOException {
        LocalNode node = processOf(victim);
        switch (victim.fault().effect()) {
            case Fault.Kill _ -> node.start();
            case Fault.Pause _ -> node.resume();
            case Fault.PowerLoss _ -> {
                progress.accept("node %d lost unsynced bytes: %s".formatted(victim.node(), node.losePower()));
                node.start();
            }
            case Fault.OldDisk _ -> node.startOn(Objects.requireNonNull(backups.remove(victim)));
            case Fault.Wipe _ -> {
                // Full quotas stand for years of growth, which no node could take from its copy of the founding state.
                if (hasFullQuotas) {
                    node.forgetFoundingState();
                }
                node.startOnEmptyDisk();
            }
            case Fault.Throttle _ -> node.endThrottle();
            case Fault.SlowDisk _ -> node.delaySyncs(0);
            case Fault.Leave _ -> departures.comeBack(victim.node());
            case Fault.Clock _, Fault.Lie _ -> Part.cue(step, node.folder());
            case Fault.Partition _, Fault.Slow _ -> {}
        }
    }

    private LocalNode processOf(Victim victim) {
        return network.nodes().get(victim.node());
    }

    @Override
    public void close() {
        departures.close();
    }
}
