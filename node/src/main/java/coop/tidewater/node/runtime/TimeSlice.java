package coop.tidewater.node.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * Whatever its niceness, a thread that wakes waits for the running one to finish its slice of some 3 ms, unless its own slices are
 * shorter. Any thread may ask for those. Linux before 6.12 ignores it. See journal/decisions/v4-a-starved-node.md.
 */
@SuppressWarnings("restricted")
final class TimeSlice {
    static final long SHORT_NANOS = 500_000;

    private static final long USUAL = 0;

    /** Most C libraries have no function for it. */
    private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

    // The first form of struct sched_attr.
    private static final int ATTRIBUTE_BYTES = 48, SIZE_AT = 0, FLAGS_AT = 8, NICE_AT = 16, RUNTIME_AT = 24;
    private static final long SCHED_FLAG_KEEP_POLICY = 0x08;

    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private TimeSlice() {}

    /** On Linux only. The call sets the niceness too, so it needs the thread's present one. A refusal leaves all as it was. */
    static void set(int thread, int niceness, boolean isShort) throws Throwable {
        if (SCHED_SETATTR.get(System.getProperty("os.arch")) instanceof Long call) {
            try (var arena = Arena.ofConfined()) {
                MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
                attributes.set(JAVA_INT, SIZE_AT, ATTRIBUTE_BYTES);
                attributes.set(JAVA_LONG, FLAGS_AT, SCHED_FLAG_KEEP_POLICY);
                attributes.set(JAVA_INT, NICE_AT, niceness);
                attributes.set(JAVA_LONG, RUNTIME_AT, isShort ? SHORT_NANOS : USUAL);
                long _ = (long) SYSCALL.invokeExact((long) call, (long) thread, attributes, 0L);
            }
        }
    }
}
