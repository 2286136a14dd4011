package coop.tidewater.ledger.tree;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import coop.tidewater.ledger.store.StoreException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Memory outside the heap, which is freed all at once. It is asked for in huge pages: a block touches tens of thousands of places that lie
 * far apart, and each would otherwise miss the processor's table of pages too.
 *
 * <p>Beyond a limit it maps files that have no name. The system keeps as much of those in memory as it has room for, so no state is too
 * large for the machine.
 */
@SuppressWarnings("restricted")
public final class OffHeap implements AutoCloseable {
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int PAGE_BYTES = 4 << 10;
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_PRIVATE_ANONYMOUS = IS_LINUX ? 0x22 : 0x1002;
    private static final long MAP_FAILED = -1;
    private static final int MADV_RANDOM = 1;
    private static final int MADV_HUGEPAGE = 14;

    /** Loaded only once a state is large. */
    private static final class Libc {
        static final Cleaner CLEANER = Cleaner.create();
        static final MethodHandle MAP = function(
                "mmap", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
        static final MethodHandle ADVISE =
                function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
        static final MethodHandle UNMAP = function("munmap", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG));

        private static MethodHandle function(String name, FunctionDescriptor type) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
        }
    }

    /** What may yet become resident. The secondary memory and its lender take from it under different locks. */
    private static final class Room {
        private final AtomicLong leftBytes;
        private final Optional<Room> lender;
        private long creditBytes;

        Room(long bytes) {
            this(bytes, Optional.empty(), 0);
        }

        Room(long bytes, Optional<Room> lender, long creditBytes) {
            this.leftBytes = new AtomicLong(bytes);
            this.lender = lender;
            this.creditBytes = creditBytes;
        }

        boolean takes(long bytes) {
            if (leftBytes.getAndUpdate(left -> left >= bytes ? left - bytes : left) >= bytes) {
                return true;
            }
            boolean isLent = creditBytes >= bytes && lender.orElseThrow().takes(bytes);
            creditBytes -= isLent ? bytes : 0;
            return isLent;
        }
    }

    private final Optional<Path> spillFolder;
    private final @Nullable OffHeap secondary;
    private final Room room;
    private long residentBytes;

    /** What is left of the last huge page. */
    private MemorySegment unused = MemorySegment.NULL;

    private @Nullable Arena arena;
    private Runnable free = () -> {};
    private volatile boolean isFreed;

    /** Without a limit. */
    public OffHeap() {
        this(Optional.empty(), new Room(Long.MAX_VALUE), null);
    }

    private OffHeap(Optional<Path> spillFolder, Room room, @Nullable OffHeap secondary) {
        this.spillFolder = spillFolder;
        this.room = room;
        this.secondary = secondary;
    }

    /** With this process's {@link MemoryBudget}, for a state with so many accounts. */
    public static OffHeap spillingInto(Path folder, long accounts) {
        MemoryBudget budget = MemoryBudget.OF_THIS_PROCESS;
        return spillingInto(folder, budget.primaryBytes(), MemoryBudget.SECONDARY_BYTES, budget.spareBytes(accounts));
    }

    /** @param spareBytes how much of the primary memory the secondary may take, once its own is full */
    public static OffHeap spillingInto(Path folder, long primaryBytes, long secondaryBytes, long spareBytes) {
        var primary = new Room(primaryBytes);
        var secondary = new Room(secondaryBytes, Optional.of(primary), spareBytes);
        return new OffHeap(Optional.of(folder), primary, new OffHeap(Optional.of(folder), secondary, null));
    }

    /** Memory with a limit of its own, so that nothing else can crowd out the accounts. It is freed with this. */
    public OffHeap secondary() {
        return secondary == null ? this : secondary;
    }

    /** How much the system cannot take back. */
    public synchronized long residentBytes() {
        return residentBytes + (secondary == null ? 0 : secondary.residentBytes());
    }

    /** Its contents are arbitrary. */
    @SuppressWarnings("MustBeClosedChecker") // The cleaner closes it, if nobody does.
    synchronized MemorySegment allocate(long bytes) {
        if (arena == null) {
            arena = Arena.ofShared();
            free = Libc.CLEANER.register(this, arena::close)::clean;
        }
        if (bytes % HUGE_PAGE_BYTES == 0) {
            return hugePages(bytes, arena);
        }
        if (unused.byteSize() < bytes) {
            unused = hugePages(Math.ceilDiv(bytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES, arena);
        }
        MemorySegment given = unused.asSlice(0, bytes);
        unused = unused.asSlice(bytes);
        return given;
    }

    /** An arena's own allocation would zero them, and so fix them in small pages. The C library's would keep what is freed. */
    private MemorySegment hugePages(long bytes, Arena owner) {
        if (!room.takes(bytes)) {
            return advised(mapped(spillFolder.orElseThrow(), bytes, owner), MADV_RANDOM);
        }
        long roomyBytes = bytes + HUGE_PAGE_BYTES;
        var start = (MemorySegment)
                call(Libc.MAP, MemorySegment.NULL, roomyBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
        if (start.address() == MAP_FAILED) {
            throw new OutOfMemoryError("the machine has no memory left for the ledger's state");
        }
        residentBytes += bytes;
        MemorySegment roomy = start.reinterpret(roomyBytes, owner, address -> call(Libc.UNMAP, address, roomyBytes));
        return touched(advised(roomy.asSlice(Math.floorMod(-start.address(), HUGE_PAGE_BYTES), bytes), MADV_HUGEPAGE));
    }

    /** The system takes longer to hand out a fresh page than it takes to fill one, and would do it for each of the threads that meet there. */
    private static MemorySegment touched(MemorySegment pages) {
        LongStream.range(0, pages.byteSize() / HUGE_PAGE_BYTES)
                .parallel()
                .forEach(page -> pages.set(JAVA_INT, page * HUGE_PAGE_BYTES, 0));
        return pages;
    }

    /** The file is filled first, so that a full disk shows here; and a page at a time, or the system would write back larger units. */
    private static MemorySegment mapped(Path folder, long bytes, Arena owner) {
        Path name = folder.resolve("spill-" + UUID.randomUUID());
        try (var file = FileChannel.open(name, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
            var zeros = ByteBuffer.allocate(PAGE_BYTES);
            for (long filled = 0; filled < bytes; ) {
                filled += file.write(zeros.clear());
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, owner);
        } catch (IOException e) {
            throw new StoreException("cannot write in " + folder, e);
        }
    }

    private static MemorySegment advised(MemorySegment pages, int advice) {
        if (IS_LINUX) {
            call(Libc.ADVISE, pages, pages.byteSize(), advice);
        }
        return pages;
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a call to the C library failed", e);
        }
    }

    /** If so, any use of what it gave throws. */
    public boolean isFreed() {
        return isFreed;
    }

    @Override
    public synchronized void close() {
        if (secondary != null) {
            secondary.close();
        }
        isFreed = arena != null || (secondary != null && secondary.isFreed);
        free.run();
    }
}
