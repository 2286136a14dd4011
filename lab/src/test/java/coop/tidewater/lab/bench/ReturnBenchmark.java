package coop.tidewater.lab.bench;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.played.PlayedNodes;
import coop.tidewater.lab.workload.Draws;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.Intent;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Item;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Takes one real node through a workload's faults, and prints its log. It is {@code bench --real-nodes 1 --wan} without clients: the
 * played nodes are handed the actions, which takes a quarter of the cores. The faults go by the actions that are fed, and an absence passes as fast
 * as the played ledger can take them.
 */
@Command(name = "ReturnBenchmark")
final class ReturnBenchmark implements Callable<Integer> {
    private static final double STEP_SECONDS = 0.02;
    private static final int MAX_UNCERTIFIED_ACTIONS = 100_000;

    /** No node checks what is certified before it starts. Actions that are due longer before that get random bytes for a signature. */
    private static final double SIGNED_BEFORE_START_SECONDS = 5;

    @Mixin
    private PlanOptions planOptions;

    @Mixin
    private NodeOptions nodeOptions;

    @Option(names = "--dir", required = true)
    private Path folder;

    @Option(names = "--node-cores", description = "By default it shares the runner's.")
    private int nodeCores;

    @Mixin
    private NeededNode needed;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ReturnBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        BenchPlan plan = planOptions.plan();
        Cores cores = nodeCores == 0 ? Cores.shared(1) : Cores.pinned(1, nodeCores);
        try (var network = new LocalNetwork(plan, 1, true, Optional.empty(), folder)) {
            Genesis genesis =
                    network.found(nodeOptions, cores, new Crowding(1, 1), OptionalInt.empty(), ReturnBenchmark::say);
            network.start();
            cores.confineRunner();
            PlayedNodes played = network.played().orElseThrow();
            LocalNode node = network.nodes().getFirst();
            while (node.log().stream().noneMatch(line -> line.endsWith("now back"))) {
                Thread.sleep(500);
            }
            try (var saboteur = new Saboteur(
                    plan, genesis, network, step -> say(step + ", at position " + played.certifiedPosition()))) {
                needed.begin(network);
                feed(plan, genesis.hash(), played, saboteur);
            }
            node.log().forEach(System.out::println);
        }
        return 0;
    }

    private static void feed(BenchPlan plan, Hash network, PlayedNodes played, Saboteur saboteur) throws Exception {
        Cast cast = plan.cast();
        var steps = new ArrayDeque<>(Timeline.of(plan).steps());
        RunClock clock = clockAt(0);
        Workload workload = cast.workload();
        SplittableRandom random = workload.random("actions");
        List<Draws> draws = workload.phases().stream()
                .map(phase -> new Draws(cast.population(), phase.traffic()))
                .toList();
        int[] numbers = new int[cast.population().people()];
        long fed = 0;
        long toldSeconds = 0;
        for (double now = 0; now < workload.seconds(); now += STEP_SECONDS) {
            while (fed - played.certifiedPosition() > MAX_UNCERTIFIED_ACTIONS) {
                Thread.sleep(10);
            }
            boolean isChecked = !isLongAway(workload, now);
            // What is late by over a second is not made up for.
            clock = isChecked && clock.seconds() < now + 1 ? clock : clockAt(now);
            clock.sleepUntil(now);
            while (!steps.isEmpty() && steps.peek().seconds() <= now) {
                saboteur.follow(new Timeline(plan.nodes(), List.of(steps.remove())), clockAt(now));
            }
            int phase = workload.phaseAt(Math.min(now, workload.seconds() - STEP_SECONDS));
            var signed = new ArrayList<Item>();
            while (signed.size() < workload.phases().get(phase).rate() * STEP_SECONDS) {
                Intent intent = draws.get(phase).action(random);
                int signer = intent.signer();
                Operation operation = intent.toOperation(random.nextLong());
                signed.add(Action.create(
                                network,
                                signer,
                                cast.key(signer).publicKey(),
                                numbers[signer]++,
                                Action.NO_EXPIRY,
                                operation,
                                isChecked ? cast.key(signer)::sign : _ -> randomSignature(random))
                        .toItem());
                fed++;
            }
            played.carry(signed);
            if (now >= toldSeconds + 10) {
                toldSeconds += 10;
                say(toldSeconds + " s: position " + played.certifiedPosition() + " of " + fed);
            }
        }
    }

    private static RunClock clockAt(double seconds) {
        return new RunClock(System.nanoTime() - (long) (seconds * 1e9));
    }

    private static boolean isLongAway(Workload workload, double seconds) {
        return workload.faults().stream()
                .filter(fault -> fault.effect() instanceof Fault.Kill
                        || fault.effect() instanceof Fault.OldDisk
                        || fault.effect() instanceof Fault.Wipe)
                .anyMatch(fault -> fault.atSeconds() + SIGNED_BEFORE_START_SECONDS < seconds
                        && seconds < fault.endSeconds() - SIGNED_BEFORE_START_SECONDS);
    }

    private static Signature randomSignature(SplittableRandom random) {
        byte[] bytes = new byte[Signature.BYTES];
        random.nextBytes(bytes);
        return Signature.of(bytes);
    }

    static void say(String news) {
        System.out.println(Instant.now() + " " + news);
    }
}
