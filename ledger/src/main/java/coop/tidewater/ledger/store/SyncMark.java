package coop.tidewater.ledger.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How far RocksDB's log has been synced. RocksDB stops reading its log at the first bad record, and cannot tell a write that was
 * torn from one that was damaged later: this can. It is written after the sync and never synced itself, so it can only say too little.
 */
record SyncMark(Path file) {
    private static final int BYTES = 2 * Long.BYTES;

    static SyncMark in(Path folder) {
        return new SyncMark(folder.resolve("SYNCED"));
    }

    void set(long sequence) {
        try {
            Files.write(
                    file,
                    ByteBuffer.allocate(BYTES)
                            .putLong(sequence)
                            .putLong(~sequence)
                            .array(),
                    CREATE,
                    WRITE);
        } catch (IOException e) {
            throw new StoreException("cannot write " + file, e);
        }
    }

    /** Whether something was synced that a store which ends at this sequence number lacks. */
    boolean isBeyond(long sequence) throws IOException {
        var mark = ByteBuffer.wrap(Files.notExists(file) ? new byte[0] : Files.readAllBytes(file));
        return mark.remaining() == BYTES && mark.getLong(0) == ~mark.getLong(Long.BYTES) && mark.getLong(0) > sequence;
    }
}
