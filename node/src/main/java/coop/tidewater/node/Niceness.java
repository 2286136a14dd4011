package coop.tidewater.node;

import static java.lang.System.Logger.Level.WARNING;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Linux ignores Java's thread priorities, but gives each thread a niceness of its own. Only speed depends on it. */
final class Niceness {
    private static final System.Logger LOG = System.getLogger(Niceness.class.getName());

    /** Such a thread gets a tenth of a core that another wants too. */
    private static final int STEPS = 10;

    private Niceness() {}

    static void yieldToOtherThreads() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return; // Elsewhere the call would slow the whole process.
        }
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                    .invoke(STEPS);
        } catch (Throwable refused) {
            LOG.log(WARNING, "could not lower a thread's priority: " + refused);
        }
    }
}
