package coop.tidewater.ledger.tree;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.Optional;

/**
 * How a node divides its memory. The launcher has the JVM take half of the limit as its heap, up to 4 GiB, and what lies in the heap is
 * budgeted in shares of that.
 *
 * @param limitBytes of the machine, or of the process's control group
 */
public record MemoryBudget(long limitBytes, long heapBytes) {
    public static final MemoryBudget OF_THIS_PROCESS =
            new MemoryBudget(limitOfThisProcess(), Runtime.getRuntime().maxMemory());

    /** For the collector's tables, compiled code, RocksDB and the sockets' usual buffers. */
    private static final long RUNTIME_BYTES = 750_000_000;

    /** For all but the accounts' cells and hashes. It holds a million spaces. */
    public static final long SECONDARY_BYTES = 224 << 20;

    /** One is left to the system and its cache of files. */
    private static final int PARTS = 8;

    /** Its cell, its hashes and its stamps. */
    private static final int ACCOUNT_BYTES = 272;

    private static final long SMALL_HEAP_BYTES = 512 << 20;

    /** A node that shares its machine without a control group can be given less, by -XX:MaxRAM. The JVM sizes its heap by that too. */
    private static long limitOfThisProcess() {
        long realBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        try {
            VMOption given = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("MaxRAM");
            return given.getOrigin() == VMOption.Origin.DEFAULT || given.getOrigin() == VMOption.Origin.ERGONOMIC
                    ? realBytes
                    : Math.min(realBytes, Long.parseLong(given.getValue()));
        } catch (IllegalArgumentException noSuchOption) {
            return realBytes;
        }
    }

    /** For the accounts' cells and hashes. What does not fit is mapped from files. */
    public long primaryBytes() {
        return Math.max(0, limitBytes / PARTS * (PARTS - 1) - fixedBytes());
    }

    /**
     * How much of that may hold the long records' tails, such as guardians and rents, while so many accounts have room to grow by an
     * eighth. It is bounded by the accounts, so that a small state's tails cannot take what its growth will need.
     */
    public long spareBytes(long accounts) {
        return Math.clamp(primaryBytes() - accounts * ACCOUNT_BYTES / PARTS * (PARTS + 1), 0, accounts * ACCOUNT_BYTES);
    }

    /** The most that the sockets' buffers may take in a flood. Beyond it a connection fails, and not the node. */
    public long socketBytes() {
        return Math.max(heapBytes / 4, Math.min(heapBytes, SMALL_HEAP_BYTES));
    }

    private long fixedBytes() {
        return heapBytes + RUNTIME_BYTES + SECONDARY_BYTES;
    }

    /** Why the system would kill a node sooner or later, if it would. */
    public Optional<String> shortage() {
        return primaryBytes() > 0
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "too little memory: the limit is %.1f GB, and a node with a heap of %.1f GB needs %.1f GB."
                                + " Give it 3 GB or more, and leave -Xmx and -Xms out of COMMONS_JAVA_OPTIONS",
                        limitBytes / 1e9,
                        heapBytes / 1e9,
                        Math.ceil(fixedBytes() / 1e8 * PARTS / (PARTS - 1)) / 10));
    }
}
