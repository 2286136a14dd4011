package coop.tidewater.ledger.archive;

import java.util.OptionalLong;

/** Where an archive keeps its objects. Any thread may use it. */
public interface ArchiveStore extends ArchiveReader, AutoCloseable {
    /** Writes the whole object or nothing, in the place of any other of that name. When it returns, that survives a loss of power. */
    void put(String name, byte[] bytes);

    /** Empty if there is no such object. */
    OptionalLong size(String name);

    void delete(String name);

    @Override
    default void close() {}
}
