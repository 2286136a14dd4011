package coop.tidewater.lab.bench;

import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** The fault {@code leave}. Changes take as long as the order does, so they are made on a thread of their own, one by one. */
final class Departures implements AutoCloseable {
    private interface Task {
        void run() throws IOException;
    }

    private final Founder founder;
    private final Genesis genesis;
    private final List<LocalNode> nodes;
    private final OperatorClients operators;
    private final Consumer<String> progress;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("operators").daemon().factory());
    private final List<Future<?>> tasks = new ArrayList<>();
    private final Set<Integer> away = new HashSet<>();
    private int returns;

    Departures(BenchPlan plan, Genesis genesis, LocalNetwork network, Consumer<String> progress) {
        this.founder = new Founder(plan);
        this.genesis = genesis;
        this.nodes = network.nodes();
        this.progress = progress;
        operators = new OperatorClients(
                founder,
                genesis,
                network.endpoints().stream().map(NodeAccess::forClients).toList());
    }

    /** The node stops once its removal is certified. If the rules refuse that, as they do among four nodes, it stays. */
    void leave(int node) {
        submit(() -> {
            Verdict verdict = operators.enact(new Change.Remove(node));
            if (verdict == Verdict.DONE) {
                nodes.get(node).kill();
                away.add(node);
            }
            progress.accept("the removal of node %d: %s".formatted(node, verdict));
        });
    }

    /** The node starts before it is admitted, so its peers turn it away at first. */
    void comeBack(int node) {
        submit(() -> {
            if (away.remove(node)) {
                NodeKeys keys = founder.keysOf(node, ++returns);
                Files.delete(nodes.get(node).folder().keyFile());
                keys.write(nodes.get(node).folder().keyFile());
                nodes.get(node).start();
                Seat old = genesis.roster().seat(node);
                Seat seat = keys.seat(node, old.operatorKey(), Address.parse(old.address()));
                Verdict verdict = operators.enact(
                        new Change.Admit(new Candidate(seat, keys.blockKey().provePossession())));
                progress.accept("the admission of node %d: %s".formatted(node, verdict));
            }
        });
    }

    /** Waits for every change, and returns the receipts of the operators' actions. */
    List<Receipt> finish() throws InterruptedException, ExecutionException {
        for (Future<?> task : tasks) {
            task.get();
        }
        return operators.receipts();
    }

    private void submit(Task task) {
        tasks.add(thread.submit(() -> {
            task.run();
            return task;
        }));
    }

    @Override
    public void close() {
        thread.shutdownNow();
        operators.close();
    }
}
