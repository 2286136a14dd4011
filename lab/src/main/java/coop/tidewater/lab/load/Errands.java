package coop.tidewater.lab.load;

import coop.tidewater.lab.workload.Shuffles;
import coop.tidewater.lab.workload.Traffic.Retry;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Requests that are sent again, by the workload's rule, until they are answered or given up. */
final class Errands {
    /** One request's part: how to send it, and what to do if nothing comes of it. */
    interface Task {
        /** Sends it to one node. Whoever gets a valid answer offers it to {@link Errand#finish}. */
        void attempt(int node, Errand errand);

        default void timedOut() {}

        default void gaveUp() {}
    }

    private final Loop loop;
    private final Tally tally;
    private final int nodes;
    private final RandomGenerator random;
    private int open;

    Errands(Stage stage, Loop loop, Tally tally) {
        this.loop = loop;
        this.tally = tally;
        nodes = stage.nodes();
        random = stage.workload().random("retries of share " + stage.share().index());
    }

    void start(double dueSeconds, Retry retry, int firstNode, Task task) {
        open++;
        Errand errand = new Errand(task, retry, dueSeconds + retry.giveUpSeconds());
        task.attempt(firstNode, errand);
        errand.waitAgain();
    }

    boolean areAllOver() {
        return open == 0;
    }

    final class Errand {
        private final Retry retry;
        private final double giveUpSeconds;
        /** Dropped once it is over, so that the timer that is still set does not keep the request in memory. */
        private @Nullable Task task;

        private boolean isRetrying;

        private Errand(Task task, Retry retry, double giveUpSeconds) {
            this.task = task;
            this.retry = retry;
            this.giveUpSeconds = giveUpSeconds;
        }

        /** Ends the errand with an answer that came then. True only for the first answer, and only if it came in time. */
        boolean finish(double seconds) {
            if (task == null || seconds > giveUpSeconds) {
                return false;
            }
            end();
            return true;
        }

        boolean isRetrying() {
            return isRetrying;
        }

        private void waitAgain() {
            loop.at(Math.min(loop.seconds() + retry.afterSeconds(), giveUpSeconds), this::wake);
        }

        private void wake() {
            Task unanswered = task;
            if (unanswered == null) {
                return;
            }
            if (loop.seconds() >= giveUpSeconds) {
                end();
                unanswered.gaveUp();
                return;
            }
            tally.count("retries");
            isRetrying = true;
            unanswered.timedOut();
            for (int node : Shuffles.distinct(retry.fanout(), nodes, random)) {
                unanswered.attempt(node, this);
            }
            waitAgain();
        }

        private void end() {
            task = null;
            open--;
        }
    }
}
