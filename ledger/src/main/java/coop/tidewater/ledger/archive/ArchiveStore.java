package coop.tidewater.ledger.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.OptionalLong;

/** Where an archive keeps its objects. Any thread may use it. */
public interface ArchiveStore extends ArchiveReader, AutoCloseable {
    int PIECE_BYTES = 256 << 10;

    /** Writes the whole object or nothing, in the place of any other of that name. When it returns, that survives a loss of power. */
    void put(String name, byte[] bytes);

    /** Its own objects are read whole, however long. */
    @Override
    default Optional<byte[]> get(String name) {
        return range(name, 0, Integer.MAX_VALUE);
    }

    /** Writes out a part of an object that is there, and holds little of it in memory. */
    default void copy(String name, long offset, long length, OutputStream out) throws IOException {
        for (long done = 0; done < length; done += PIECE_BYTES) {
            out.write(range(name, offset + done, (int) Math.min(PIECE_BYTES, length - done))
                    .orElseThrow());
        }
    }

    /** Empty if there is no such object. */
    OptionalLong size(String name);

    void delete(String name);

    @Override
    default void close() {}
}
