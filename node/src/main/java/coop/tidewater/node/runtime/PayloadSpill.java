package coop.tidewater.node.runtime;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.node.Node;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the graph's payloads take. To refuse events would be a deadlock, so the payloads beyond the bound go to the disk.
 * Their files have no names, so each is gone with its last payload, or with the process. One thread makes all calls.
 */
public final class PayloadSpill {
    private static final long FILE_BYTES = 64 << 20;
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    private final Path path;
    private final Executor writer;
    private final NavigableMap<RoundOf, Long> heapBytes = new TreeMap<>(RoundOf.ORDER);
    private long roomBytes;

    // These two are the writer's.
    private @Nullable RandomAccessFile file;
    private boolean isFailing;

    /** @param writer runs one task at a time */
    public PayloadSpill(Path path, long roomBytes, Executor writer) {
        this.path = path;
        this.roomBytes = roomBytes;
        this.writer = writer;
    }

    public void admitted(Event event) {
        long bytes = event.payload().sizeBytes();
        if (bytes > roomBytes) {
            writer.execute(() -> spill(event.payload()));
        } else if (bytes > 0) {
            roomBytes -= bytes;
            heapBytes.merge(new RoundOf(event.epoch(), event.round()), bytes, Long::sum);
        }
    }

    public void prunedBelow(long epoch, long round) {
        var pruned = heapBytes.headMap(new RoundOf(epoch, round), false);
        while (!pruned.isEmpty()) {
            roomBytes += pruned.pollFirstEntry().getValue();
        }
    }

    private void spill(Payload payload) {
        try {
            payload.moveTo(this::store);
            isFailing = false;
        } catch (UncheckedIOException failure) {
            if (!isFailing) {
                LOG.log(WARNING, "events stay on the heap, since they cannot be written: " + failure.getMessage());
            }
            isFailing = true;
        }
    }

    private Supplier<byte[]> store(byte[] bytes) {
        try {
            if (file == null || file.length() >= FILE_BYTES) {
                file = new RandomAccessFile(path.toFile(), "rw");
                Files.delete(path);
            }
            return Extent.append(file, bytes)::read;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Not a channel, which any reader's interruption would close. */
    private record Extent(RandomAccessFile file, long start, int length) {
        static Extent append(RandomAccessFile file, byte[] bytes) throws IOException {
            synchronized (file) {
                var extent = new Extent(file, file.length(), bytes.length);
                file.seek(extent.start);
                file.write(bytes);
                return extent;
            }
        }

        byte[] read() {
            var bytes = new byte[length];
            try {
                synchronized (file) {
                    file.seek(start);
                    file.readFully(bytes);
                }
            } catch (IOException failure) {
                throw new UncheckedIOException("cannot read an event back from the disk", failure);
            }
            return bytes;
        }
    }
}
