package coop.tidewater.lab.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import coop.tidewater.lab.workload.WorkloadException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Has Linux drop some folders' files from its cache every second, as a machine without spare memory would. Pages that are mapped or unwritten stay. */
@SuppressWarnings("restricted")
final class CacheEvictor implements AutoCloseable {
    private static final int READ_ONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    private final MethodHandle open;
    private final MethodHandle advise;
    private final MethodHandle close;
    private final ScheduledExecutorService thread;

    CacheEvictor(List<Path> folders) {
        if (!System.getProperty("os.name").equals("Linux")) {
            throw new WorkloadException("--node-memory-gb works only on Linux");
        }
        open = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        advise = function("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        close = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("evictor").daemon().factory());
        var _ = thread.scheduleAtFixedRate(() -> folders.forEach(this::evictAllIn), 0, 1, TimeUnit.SECONDS);
    }

    private static MethodHandle function(String name, FunctionDescriptor type) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
    }

    void evictAllIn(Path folder) {
        try (Stream<Path> files = Files.walk(folder)) {
            files.filter(Files::isRegularFile).forEach(this::evict);
        } catch (IOException | UncheckedIOException _) {
            // A file or the folder has gone meanwhile. The rest have their turn in a second.
        }
    }

    private void evict(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY);
            if (descriptor >= 0) {
                var _ = (int) advise.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                var _ = (int) close.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("a call to the C library failed", e);
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}
