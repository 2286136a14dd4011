import java.util.List;
import java.util.concurrent.Callable;

/**
 * A piece of work for the {@link Scheduler}.
 *
 * @param name no other job of a run has it
 * @param after the names of the jobs that must have ended first, if the run has them
 */
record Job(String stage, String name, Kind kind, Cost cost, List<String> after, Callable<Outcome> work) {
    /** If one of these fails, the jobs that come after it cannot run. */
    static final String SETUP = "setup";

    enum Kind {
        /** It can wait for a core, and so runs at a low priority. */
        COMPUTING,
        /** It runs nodes or sockets against the clock. */
        REAL_TIME,
        /** It also needs cores that no other job uses. */
        ISOLATED
    }

    /** What a job is expected to take. Its cores are the mean over its time. */
    record Cost(double seconds, double cores, double gigabytes) {}

    /** @param details is printed as soon as the job ends */
    record Outcome(Counts counts, double processorSeconds, String details) {
        static Outcome failure(String details) {
            return new Outcome(Counts.ofOne(false), 0, details);
        }

        boolean passed() {
            return counts.failed() == 0;
        }
    }

    record Counts(int passed, int failed, int skipped) {
        static final Counts NONE = new Counts(0, 0, 0);

        static Counts ofOne(boolean passed) {
            return passed ? new Counts(1, 0, 0) : new Counts(0, 1, 0);
        }

        Counts plus(Counts other) {
            return new Counts(passed + other.passed, failed + other.failed, skipped + other.skipped);
        }

        @Override
        public String toString() {
            return "%d passed, %d failed, %d skipped".formatted(passed, failed, skipped);
        }
    }
}
