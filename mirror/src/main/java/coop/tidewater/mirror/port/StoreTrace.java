package coop.tidewater.mirror.port;

import coop.tidewater.client.outbox.KeyedStore.Filed;
import coop.tidewater.protocol.action.Action;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * A file beside the store that says how far that had come, and when its last open action expires. So a store that is put back, or made anew,
 * knows that it lacks keys, and how long one of theirs can still apply. One thread uses it. Journal: bug-v4-a-lost-key-in-flight.
 */
final class StoreTrace implements AutoCloseable {
    /** Within one sector, so it is written whole or not at all. */
    private static final int BYTES = 3 * Long.BYTES;

    private static final long NO_LOSS = -1;

    private final FileChannel file;
    private final long writesBefore;
    private final long openBeforeMillis;
    private final long lostUntilMillis;
    private final Map<String, Long> openExpiries = new HashMap<>();

    StoreTrace(Path path, long writesOfStore) throws IOException {
        file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        ByteBuffer read = ByteBuffer.allocate(BYTES);
        boolean isNew = file.read(read, 0) < BYTES;
        long writes = isNew ? 0 : read.getLong(0);
        openBeforeMillis = isNew ? 0 : read.getLong(Long.BYTES);
        long earlierLoss = isNew ? NO_LOSS : read.getLong(2 * Long.BYTES);
        // A kill can leave the store ahead of this file, but never behind it.
        lostUntilMillis = writesOfStore < writes ? Math.max(earlierLoss, openBeforeMillis) : earlierLoss;
        writesBefore = Math.max(writes, writesOfStore);
        save(writesBefore);
    }

    /** The store counts on from here. */
    long writesBefore() {
        return writesBefore;
    }

    OptionalLong lostUntilMillis() {
        return lostUntilMillis == NO_LOSS ? OptionalLong.empty() : OptionalLong.of(lostUntilMillis);
    }

    void note(String key, Filed filed) {
        openExpiries.compute(
                key,
                (_, _) -> filed.action()
                        .filter(_ -> filed.ending().isEmpty())
                        .map(Action::expiryMillis)
                        .orElse(null));
    }

    /** After the store's commit, and before any of its actions is sent. */
    void save(long writes) throws IOException {
        long openMillis = openExpiries.values().stream().reduce(openBeforeMillis, Math::max);
        file.write(
                ByteBuffer.allocate(BYTES)
                        .putLong(writes)
                        .putLong(openMillis)
                        .putLong(lostUntilMillis)
                        .flip(),
                0);
        file.force(false);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
