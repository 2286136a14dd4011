package coop.tidewater.node.runtime;

import static java.lang.System.Logger.Level.WARNING;

/** A task for a timer, which would never run it again after one failure. Of failures in a row only the first is logged. */
public final class Chore implements Runnable {
    private static final System.Logger LOG = System.getLogger(Chore.class.getName());

    private final Runnable task;
    private boolean isFailing;

    private Chore(Runnable task) {
        this.task = task;
    }

    public static Runnable of(Runnable task) {
        return new Chore(task);
    }

    @Override
    public void run() {
        try {
            task.run();
            isFailing = false;
        } catch (RuntimeException | OutOfMemoryError failure) { // The latter says that no thread could be started.
            if (!isFailing) {
                LOG.log(WARNING, "a regular task failed, and will be tried again", failure);
            }
            isFailing = true;
        }
    }
}
