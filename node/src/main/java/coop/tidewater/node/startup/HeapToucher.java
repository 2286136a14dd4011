package coop.tidewater.node.startup;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has Linux hand out the heap's memory before it is needed. A virtual machine takes seconds for each fresh gigabyte, and a collection that
 * needs some stops the node meanwhile. The JVM can do this too, but only before the program begins: journal 810. No byte is changed.
 */
public record HeapToucher(long startAddress, long endAddress) {
    private static final long STEP_BYTES = 2 << 20;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int REST_PER_WORK = 3;
    private static final Pattern ANONYMOUS_MAPPING = Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *");

    /** The JVM may map a few archived objects into the heap. */
    private static final long SIZE_SLACK_BYTES = 64 << 20;

    /** Empty on another system, and for a heap that is meant to grow. */
    static Optional<HeapToucher> ofThisProcess() {
        try {
            return among(
                    Files.readAllLines(Path.of("/proc/self/maps")),
                    Runtime.getRuntime().maxMemory());
        } catch (IOException notLinux) {
            return Optional.empty();
        }
    }

    public static Optional<HeapToucher> among(List<String> mappings, long heapBytes) {
        for (String mapping : mappings) {
            Matcher range = ANONYMOUS_MAPPING.matcher(mapping);
            if (range.matches()) {
                long start = Long.parseUnsignedLong(range.group(1), 16);
                long end = Long.parseUnsignedLong(range.group(2), 16);
                if (Math.abs(end - start - heapBytes) <= SIZE_SLACK_BYTES) {
                    return Optional.of(new HeapToucher(start, end));
                }
            }
        }
        return Optional.empty();
    }

    /**
     * From the bottom up, which is how the collector fills it with what survives. False if the system refused, as Linux does before 5.14.
     *
     * @param isBusy while the node is, this takes only a quarter of a core
     */
    @SuppressWarnings("restricted")
    public boolean touch(BooleanSupplier isBusy) {
        Linker linker = Linker.nativeLinker();
        MethodHandle advise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        for (long address = startAddress; address < endAddress; address += STEP_BYTES) {
            long beganNanos = System.nanoTime();
            if (!populate(advise, address, Math.min(STEP_BYTES, endAddress - address))) {
                return false;
            }
            if (isBusy.getAsBoolean()) {
                LockSupport.parkNanos(REST_PER_WORK * (System.nanoTime() - beganNanos));
            }
        }
        return true;
    }

    private static boolean populate(MethodHandle advise, long address, long bytes) {
        try {
            return (int) advise.invokeExact(address, bytes, MADV_POPULATE_WRITE) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("a call to the C library failed", e);
        }
    }
}
