package coop.tidewater.lab.load;

import coop.tidewater.lab.check.ClientHistory;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.crowd.Room;
import coop.tidewater.lab.crowd.Stage;
import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.device.Devices;
import coop.tidewater.lab.workload.FaultPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plays one share of a workload against running nodes, open loop, and then drains. Make it well before the start: it signs ahead. */
public final class Driver implements AutoCloseable {
    /** Requests that fall due for one node within a turn may share a message. */
    public static final Duration TURN = Duration.ofMillis(1);

    private static final int MAX_SIGNERS = 8;

    private final Stage stage;
    private final LaneLayout lanes;
    private final List<ClientConnections> connections;
    private final Optional<Devices> devices;
    private final List<ClientHistory> histories;
    private final ExecutorService signers = Executors.newFixedThreadPool(
            Math.min(MAX_SIGNERS, Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().name("signer-", 0).daemon().factory());
    private final Prompter prompter;

    /** @param connections as many sets as the lanes need */
    public Driver(
            Stage stage,
            LaneLayout lanes,
            List<ClientConnections> connections,
            Optional<Devices> devices,
            Findings findings) {
        this.stage = stage;
        this.lanes = lanes;
        this.connections = connections;
        this.devices = devices;
        histories = Stream.generate(() -> new ClientHistory(findings))
                .limit(lanes.count())
                .toList();
        prompter = new Prompter(stage, lanes, signers);
    }

    /** Each lane's. They may be used once the run is over. */
    public List<ClientHistory> histories() {
        return histories;
    }

    public void awaitHeadStart() throws InterruptedException {
        prompter.awaitHeadStart();
    }

    /** @param onServed told of each node as it serves again after a fault, on any thread */
    public Performance run(FaultPlan faults, RunClock clock, IntConsumer onServed, Consumer<String> progress)
            throws InterruptedException, ExecutionException {
        Room room = Room.inHeapOf(Runtime.getRuntime().maxMemory());
        var lines = new ProgressLines(lanes.count(), progress);
        var running = new CountDownLatch(lanes.count());
        ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("lane-", 0).daemon().factory());
        try (var watch = new ThreadWatch(clock)) {
            var ended = new ExecutorCompletionService<Performance>(threads);
            IntStream.range(0, lanes.count()).forEach(index -> {
                var _ = ended.submit(() -> {
                    var lane = new ClientLane(
                            lanes.stageOf(index, stage),
                            prompter.scriptOf(index),
                            new SocketNodes(connections.get(lanes.connectionSetOf(index)), new Loop(clock, signers)),
                            devices,
                            histories.get(index),
                            room);
                    lane.probeAfter(faults, onServed);
                    return lane.run(lines, running);
                });
            });
            var parts = new ArrayList<Performance>();
            while (parts.size() < lanes.count()) {
                parts.add(ended.take().get());
            }
            Performance whole = Performance.sum(parts);
            devices.ifPresent(used -> whole.tally().counts().putAll(used.counts()));
            whole.tally().counts().put(Tally.BUSY_THREAD_SECONDS, watch.busySeconds());
            progress.accept(watch.describe());
            return whole;
        } finally {
            threads.shutdownNow();
        }
    }

    @Override
    public void close() {
        prompter.close();
        signers.shutdownNow();
    }
}
