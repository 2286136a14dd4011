package coop.tidewater.node.runtime;

import static java.lang.System.Logger.Level.WARNING;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/** Linux ignores Java's thread priorities, but gives each thread a niceness of its own. Only speed depends on it. */
public final class Niceness implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Niceness.class.getName());

    /** Of two threads that are this far apart and want the same core, the nicer gets a tenth. */
    private static final int STEPS = 10;

    private final int changedSteps;

    private Niceness(int changedSteps) {
        this.changedSteps = changedSteps;
    }

    /** Its threads get only the processor time that others leave. */
    public static ThreadFactory humbly(ThreadFactory threads) {
        return work -> threads.newThread(() -> {
            yieldToOtherThreads();
            work.run();
        });
    }

    static void yieldToOtherThreads() {
        change(STEPS);
    }

    /**
     * Puts the calling thread ahead of others until it closes the result, if the process has the right to. Threads and processes
     * that it starts meanwhile stay ahead.
     */
    public static Niceness goAhead() {
        return new Niceness(change(-STEPS));
    }

    @Override
    public void close() {
        change(-changedSteps);
    }

    /** Returns by how much the calling thread's niceness did change. */
    private static int change(int steps) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return 0; // Elsewhere the call would affect the whole process.
        }
        Linker linker = Linker.nativeLinker();
        try {
            MethodHandle nice = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
            int before = (int) nice.invokeExact(0);
            int _ = (int) nice.invokeExact(steps);
            return (int) nice.invokeExact(0) - before;
        } catch (Throwable refused) {
            LOG.log(WARNING, "could not change a thread's priority: " + refused);
            return 0;
        }
    }
}
