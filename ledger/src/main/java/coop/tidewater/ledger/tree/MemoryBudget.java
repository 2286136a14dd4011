package coop.tidewater.ledger.tree;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import coop.tidewater.protocol.event.Payload;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.Optional;

/**
 * How a node divides its memory. The launcher has the JVM take half of the limit as its heap, up to 4 GiB. Whatever waits in the heap
 * is weighed as it lies there, and has a share of it here. No share decides an outcome, and none is refused for good: what does not fit
 * waits, goes to the disk, or is fetched or decoded again.
 *
 * @param limitBytes of the machine, or of the process's control group
 */
public record MemoryBudget(long limitBytes, long heapBytes) {
    public static final MemoryBudget OF_THIS_PROCESS =
            new MemoryBudget(limitOfThisProcess(), Runtime.getRuntime().maxMemory());

    /** What the manual advises for a large network. */
    public static final MemoryBudget STANDARD = new MemoryBudget(8L << 30, 4L << 30);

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

    /** For blocks that are applied and not certified, with their undo logs. Beyond it the ledger begins no other. */
    public long uncertifiedBytes() {
        return heapBytes / 8;
    }

    /** For peers' blocks that are checked, and wait for the ledger. Those that a snapshot has skipped have as much again. */
    public long fetchedBytes() {
        return heapBytes / 32;
    }

    /** For what waits for the ledger's disk. Beyond it the ledger waits. */
    public long unwrittenBytes() {
        return heapBytes / 12;
    }

    /** For the events that wait for the log's disk. Beyond it the replica waits, which to its peers is just a pause. */
    public int unloggedBytes() {
        return Math.clamp(heapBytes / 32, 4 * Payload.MAX_BYTES, 128 << 20);
    }

    /** For actions that are decoded ahead of their round. */
    public long decodedBytes() {
        return heapBytes / 16;
    }

    /** For the graph's payloads. The most is more than the fullest events of all the rounds that are kept while elections end. */
    public long payloadBytes() {
        return Math.min(heapBytes / 8, 256 << 20);
    }

    /** For the events of rounds that the graph has ordered far ahead of the ledger. */
    public long aheadBytes() {
        return heapBytes / 10;
    }

    /** For events that wait for their parents. A node that follows blocks keeps its whole graph there. */
    public long bufferedBytes() {
        return heapBytes / 8;
    }

    /** For all clients, with their actions that wait for receipts. */
    public long clientBytes() {
        return heapBytes / 8;
    }

    /** For the receipts of the newest blocks. */
    public long receiptBytes() {
        return heapBytes / 32;
    }

    /** For pages of trees. The most holds those of two million members, or seconds' worth of what the ration lets actions touch. */
    public int pageBytes() {
        return Math.clamp(heapBytes / 24, 1, 128 << 20);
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
