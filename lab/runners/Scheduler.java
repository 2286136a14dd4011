import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.ToDoubleFunction;

/** Runs jobs from one queue, the longest first, and as many at once as the machine holds. Journal v4-ci has the reasons. */
final class Scheduler {
    /** Jobs that run against the clock get the first call on the cores, and so must never want them all. */
    private static final double REAL_TIME_SHARE = 0.95;

    /** Nodes work in bursts, so each such job counts for this much more than its mean. */
    private static final double BURST_CORES = 0.5;

    /** Slightly more than there are, so that computing fills the moments in which nodes wait. */
    private static final double WHOLE_SHARE = 1.2;

    private static final double GIGABYTES = 0.9 * Machine.GIGABYTES;

    private final List<Job> waiting;
    private final Map<String, Double> secondsToEnd = new HashMap<>();
    private final List<Job> running = new ArrayList<>();
    private final Map<String, Report.Entry> ended = new HashMap<>();
    private final BlockingQueue<Report.Entry> endings = new LinkedBlockingQueue<>();
    private final Report report = new Report();

    private Scheduler(List<Job> jobs) {
        waiting = new ArrayList<>(jobs);
        jobs.forEach(job -> secondsToEnd.put(job.name(), secondsFrom(job, jobs)));
        waiting.sort(Comparator.comparing((Job job) -> -secondsToEnd.get(job.name())));
    }

    /** Returns whether all passed. */
    static boolean run(List<Job> jobs) throws InterruptedException {
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroy)));
        Host.watch();
        return new Scheduler(jobs).runAll();
    }

    /** A job's own time, and that of the longest chain of jobs that wait for it. */
    private static double secondsFrom(Job job, List<Job> jobs) {
        return job.cost().seconds()
                + jobs.stream()
                        .filter(later -> later.after().contains(job.name()))
                        .mapToDouble(later -> secondsFrom(later, jobs))
                        .max()
                        .orElse(0);
    }

    private boolean runAll() throws InterruptedException {
        while (!waiting.isEmpty() || !running.isEmpty()) {
            startWhatFits();
            Report.Entry entry = endings.take();
            running.remove(entry.job());
            ended.put(entry.job().name(), entry);
            report.add(entry);
        }
        return report.finish();
    }

    private void startWhatFits() {
        Machine.setCoresAside(waiting.stream().anyMatch(Scheduler::isIsolated)
                || running.stream().anyMatch(Scheduler::isIsolated));
        boolean isRealTimeFull = false;
        for (Job job : List.copyOf(waiting)) {
            boolean isRealTime = job.kind() == Job.Kind.REAL_TIME;
            boolean isAwaited = job.stage().equals(Job.SETUP); // It is short, and most others wait for it.
            if (!isReady(job) || (isRealTime && isRealTimeFull && !isAwaited)) {
                continue;
            }
            if (running.isEmpty() || isAwaited || (hasCoresFor(job) && hasMemoryFor(job))) {
                start(job);
            } else if (isRealTime) {
                isRealTimeFull = true; // Otherwise small jobs would keep passing a large one.
            }
        }
    }

    private boolean isReady(Job job) {
        return job.after().stream().allMatch(name -> ended.containsKey(name) || !secondsToEnd.containsKey(name));
    }

    private boolean hasCoresFor(Job job) {
        if (running.stream().anyMatch(Scheduler::isIsolated) && (isIsolated(job) || !Machine.CAN_SET_CORES_ASIDE)) {
            return false;
        }
        return switch (job.kind()) {
            case COMPUTING -> inUse(other -> other.cost().cores()) < WHOLE_SHARE * Host.cores();
            case REAL_TIME ->
                inUse(Scheduler::realTimeCores) == 0
                        || inUse(Scheduler::realTimeCores) + realTimeCores(job) <= REAL_TIME_SHARE * Host.cores();
            case ISOLATED -> Machine.CAN_SET_CORES_ASIDE;
        };
    }

    private boolean hasMemoryFor(Job job) {
        return inUse(other -> other.cost().gigabytes()) + job.cost().gigabytes() <= GIGABYTES;
    }

    private double inUse(ToDoubleFunction<Job> resource) {
        return running.stream().mapToDouble(resource).sum();
    }

    private static double realTimeCores(Job job) {
        return switch (job.kind()) {
            case COMPUTING -> 0;
            case REAL_TIME -> job.cost().cores() + BURST_CORES;
            case ISOLATED -> Machine.ISOLATED_CORES;
        };
    }

    private static boolean isIsolated(Job job) {
        return job.kind() == Job.Kind.ISOLATED;
    }

    private void start(Job job) {
        waiting.remove(job);
        running.add(job);
        boolean isSetUp = job.after().stream()
                .map(ended::get)
                .filter(earlier -> earlier != null && earlier.job().stage().equals(Job.SETUP))
                .allMatch(earlier -> earlier.outcome().counts().passed() > 0);
        double from = report.seconds();
        Thread.ofPlatform().daemon().start(() -> {
            Job.Outcome outcome;
            try {
                outcome = isSetUp ? job.work().call() : new Job.Outcome(new Job.Counts(0, 0, 1), 0, "");
            } catch (Throwable failure) {
                outcome = Job.Outcome.failure(failure.toString());
            }
            endings.add(new Report.Entry(job, from, report.seconds(), outcome));
        });
    }
}
