package coop.tidewater.node.api;

import com.sun.management.UnixOperatingSystemMXBean;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.api.session.Caller;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * What all of a node's clients may take between them.
 *
 * @param memoryBytes for connections, requests that are half read or unanswered, and answers that are not yet sent
 * @param uplinkBytesPerSecond the whole link, of which peers have the first use
 * @param peerBytesSent counts what they have used
 * @param isCongested whether their messages have to queue, as on a link that is thinner than it was said to be
 */
public record ApiBudget(
        long memoryBytes,
        int connections,
        long uplinkBytesPerSecond,
        LongSupplier peerBytesSent,
        BooleanSupplier isCongested) {
    /** A quarter of the open files, and no fewer than these, are kept for the disk and for peers. */
    private static final int LEAST_RESERVED_FILES = 1_000;

    /** As much as this process's heap and its limit on open files allow. */
    public static ApiBudget of(long uplinkBytesPerSecond, LongSupplier peerBytesSent, BooleanSupplier isCongested) {
        long files = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        long spareFiles = Math.max(files / 4, files - Math.max(files / 4, LEAST_RESERVED_FILES));
        long memoryBytes = MemoryBudget.OF_THIS_PROCESS.clientBytes();
        int connections = (int) Math.min(spareFiles, memoryBytes / 2 / Caller.CONNECTION_BYTES);
        return new ApiBudget(memoryBytes, connections, uplinkBytesPerSecond, peerBytesSent, isCongested);
    }

    /** For a client API with no peers behind it. */
    public static ApiBudget withAnyUplink() {
        return of(Long.MAX_VALUE, () -> 0, () -> false);
    }

    /** Beside that memory. It has an entry for each action that six full mempools hold. */
    public long repeatLogBytes() {
        return memoryBytes / 32;
    }

    /** The part of the memory that actions may fill while they wait for their receipts. */
    public long mempoolBytes() {
        return memoryBytes / 4 * 3;
    }
}
