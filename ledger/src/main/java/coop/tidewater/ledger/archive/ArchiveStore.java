package coop.tidewater.ledger.archive;

import java.util.Optional;
import java.util.OptionalLong;

/** Where an archive keeps its objects. Any thread may use it. */
public interface ArchiveStore extends ArchiveReader, AutoCloseable {
    /** Writes the whole object or nothing, in the place of any other of that name. When it returns, that survives a loss of power. */
    void put(String name, byte[] bytes);

    /** Its own objects are read whole, however long. */
    @Override
    default Optional<byte[]> get(String name) {
        return range(name, 0, Integer.MAX_VALUE);
    }

    /** Empty if there is no such object. */
    OptionalLong size(String name);

    void delete(String name);

    @Override
    default void close() {}
}
