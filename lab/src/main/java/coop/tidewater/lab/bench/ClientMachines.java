package coop.tidewater.lab.bench;

import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.IntStream;

/** All shares of a run, in one process. A share's clients live on one thread, which a heavy load would make late. */
record ClientMachines(List<ClientMachine> all) implements AutoCloseable {
    /** One thread keeps up with this many actions a second, and with their reads and retries. */
    private static final int MOST_RATE_OF_ONE_SHARE = 50_000;

    /** Each device has a policy and connections of its own, and each of its trips a timer. */
    private static final int COST_OF_A_DEVICE = 3;

    private static final int MOST_SHARES = 4;

    interface Step<T> {
        T take(ClientMachine machine, int share) throws InterruptedException;
    }

    static ClientMachines of(Workload workload, int nodes, Function<Share, ClientMachine> connect) {
        double rate = workload.phases().get(workload.peakPhase()).rate();
        boolean isHeavy = rate * (workload.hasDevices() ? COST_OF_A_DEVICE : 1) > MOST_RATE_OF_ONE_SHARE;
        int count = isHeavy ? Math.min(nodes, MOST_SHARES) : 1;
        return new ClientMachines(IntStream.range(0, count)
                .mapToObj(index -> connect.apply(new Share(index, count)))
                .toList());
    }

    /** They take the step side by side. */
    <T> List<T> each(Step<T> step) throws InterruptedException, ExecutionException {
        List<FutureTask<T>> tasks = IntStream.range(0, all.size())
                .mapToObj(share -> new FutureTask<>(() -> step.take(all.get(share), share)))
                .toList();
        try {
            tasks.forEach(task -> Thread.ofPlatform().name("share").daemon().start(task));
            var results = new ArrayList<T>();
            for (FutureTask<T> task : tasks) {
                results.add(task.get());
            }
            return results;
        } finally {
            tasks.forEach(task -> task.cancel(true));
        }
    }

    @Override
    public void close() {
        all.forEach(ClientMachine::close);
    }
}
