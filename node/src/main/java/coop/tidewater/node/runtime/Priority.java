package coop.tidewater.node.runtime;

import static java.lang.System.Logger.Level.WARNING;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;

/**
 * Which threads get the processor when there is too little of it. Linux ignores Java's priorities, but gives each thread a niceness
 * of its own. Going ahead of {@link #NORMAL} needs the right to, and is otherwise left undone. Only speed depends on it.
 */
public enum Priority {
    /** What a round waits for. With no seat to spare all nodes wait for the slowest, and one that falls out of the graph needs seconds to return. */
    GRAPH(-10, true),
    /** Executing blocks. With the share of any other thread, a node that is behind would stay so. */
    LEDGER(-7, false),
    /** Short steps on a client's way. It gets the processor sooner than others, and no more of it. */
    PROMPT(0, true),
    NORMAL(0, false),
    /** Gets only the time that the others leave. */
    HUMBLE(10, false);

    private static final System.Logger LOG = System.getLogger(Priority.class.getName());
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;

    /** From the niceness that the process was started with. Of two threads that are ten steps apart, the nicer gets a tenth. */
    private final int steps;

    /** See {@link TimeSlice}. */
    private final boolean interrupts;

    Priority(int steps, boolean interrupts) {
        this.steps = steps;
        this.interrupts = interrupts;
    }

    /** A thread would otherwise begin with the priority of whichever thread first gave its pool work. */
    public ThreadFactory of(ThreadFactory threads) {
        return work -> threads.newThread(() -> {
            adopt();
            work.run();
        });
    }

    /** Gives it to the calling thread, and so to the threads and processes which that starts. */
    public void adopt() {
        giveTo(CALLING_THREAD);
    }

    /**
     * The JVM's own threads work for the most urgent ones. Every thread waits out a collection, and behind busy threads the compilers would
     * get so little that those stayed slow, and so busy. The ledger waits for the common pool, which hashes and decodes its blocks. Those that
     * it starts later are started by these.
     */
    public static void raiseTheJvmsThreads() {
        for (File thread : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            try {
                String name = Files.readString(thread.toPath().resolve("comm"));
                if (name.startsWith("VM Thread") || name.startsWith("GC Thread")) {
                    GRAPH.giveTo(Integer.parseInt(thread.getName()));
                } else if (name.contains(" CompilerThre")
                        || name.startsWith("G1 ")
                        || name.startsWith("ForkJoinPool.co")) {
                    LEDGER.giveTo(Integer.parseInt(thread.getName()));
                }
            } catch (IOException hasEnded) {
                // It needs none.
            }
        }
    }

    private void giveTo(int thread) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return; // Elsewhere the call would affect the whole process.
        }
        try {
            // To Linux a process's id is that of its first thread, which keeps the niceness that it was started with.
            int base = nicenessOf((int) ProcessHandle.current().pid());
            int _ = (int) function("setpriority", JAVA_INT, JAVA_INT, JAVA_INT)
                    .invokeExact(PRIO_PROCESS, thread, base + steps);
            TimeSlice.set(thread, nicenessOf(thread), interrupts);
        } catch (Throwable refused) {
            LOG.log(WARNING, "could not change a thread's priority: " + refused);
        }
    }

    private static int nicenessOf(int thread) throws Throwable {
        return (int) function("getpriority", JAVA_INT, JAVA_INT).invokeExact(PRIO_PROCESS, thread);
    }

    private static MethodHandle function(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
