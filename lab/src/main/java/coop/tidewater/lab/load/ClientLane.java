package coop.tidewater.lab.load;

import coop.tidewater.lab.check.ClientHistory;
import coop.tidewater.lab.crowd.Clients;
import coop.tidewater.lab.crowd.NodeApi;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.crowd.Probe;
import coop.tidewater.lab.crowd.Room;
import coop.tidewater.lab.crowd.Stage;
import coop.tidewater.lab.device.Devices;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.node.runtime.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/** Some of a share's clients, on a thread of their own. */
final class ClientLane {
    /** How long a node has to serve again after the last fault has ended. Only a node that is stuck should need it. */
    private static final double COMEBACK_PATIENCE_SECONDS = 300;

    private record FaultProbe(int fault, Probe probe) {
        Performance.Comeback comeback() {
            return new Performance.Comeback(fault, probe.node(), probe.servedSeconds());
        }
    }

    private final Stage stage;
    private final Loop loop;
    private final Prompter.Script script;
    private final Optional<DeviceNodes> withDevices;
    private final Clients clients;
    private final List<FaultProbe> probes = new ArrayList<>();

    ClientLane(
            Stage stage,
            Prompter.Script script,
            SocketNodes shared,
            Optional<Devices> devices,
            ClientHistory history,
            Room room) {
        this.stage = stage;
        this.script = script;
        loop = shared.loop();
        withDevices = devices.map(own -> new DeviceNodes(shared, own, stage));
        NodeApi nodes = withDevices.isPresent() ? withDevices.get() : shared;
        clients = new Clients(stage, loop, nodes, history, room);
    }

    /** @param onServed told of each of this lane's nodes as it serves again after a fault */
    void probeAfter(FaultPlan faults, IntConsumer onServed) {
        for (int fault = 0; fault < faults.strikes().size(); fault++) {
            FaultPlan.Strike strike = faults.strikes().get(fault);
            for (int node : strike.nodes()) {
                if (stage.share().owns(node) && stage.slice().owns(0) && faults.isHonest(node)) {
                    probes.add(new FaultProbe(
                            fault, clients.probe(node, strike.fault().endSeconds(), () -> onServed.accept(node))));
                }
            }
        }
    }

    /** @param running counts the lanes that have not drained. Each goes on until all have, so that all report their progress. */
    Performance run(ProgressLines progress, CountDownLatch running) throws InterruptedException {
        report(progress, ProgressLines.PERIOD_SECONDS);
        Workload workload = stage.workload();
        double loadEnd = workload.seconds();
        double drainEnd = loadEnd + workload.longestGiveUpSeconds();
        double faultsEnd =
                workload.faults().stream().mapToDouble(Fault::endSeconds).max().orElse(0);
        boolean isOver = false;
        // A loop that queues behind the nodes' threads would send late and in bursts, as no crowd does.
        Priority.GRAPH.adopt();
        try {
            while (running.getCount() > 0) {
                double now = loop.seconds();
                boolean isPrompted = script.prompt(now, clients::perform);
                if (loop.turn() && isPrompted) {
                    if (script.isFinished()
                            && !isOver
                            && now > Math.max(loadEnd, faultsEnd)
                            && (now > drainEnd || clients.areDone())
                            && (now > faultsEnd + COMEBACK_PATIENCE_SECONDS || areAllBack())) {
                        isOver = true;
                        running.countDown();
                    }
                    LockSupport.parkNanos(Driver.TURN.toNanos());
                }
                if (Thread.interrupted()) {
                    throw new InterruptedException("the run was interrupted");
                }
            }
        } finally {
            Priority.NORMAL.adopt();
        }
        withDevices.ifPresent(used -> clients.tally().counts().putAll(used.counts()));
        return new Performance(
                clients.tally(),
                clients.payouts(),
                probes.stream().map(FaultProbe::comeback).toList(),
                loop.seconds());
    }

    private boolean areAllBack() {
        return probes.stream().allMatch(each -> each.probe().isOver());
    }

    private void report(ProgressLines progress, double seconds) {
        loop.at(seconds, () -> {
            progress.add(seconds, clients.tally());
            report(progress, seconds + ProgressLines.PERIOD_SECONDS);
        });
    }
}
