package coop.tidewater.ledger.archive;

import java.io.UncheckedIOException;
import java.util.Optional;

/** An archive's objects, by name. Nothing that it gives is to be believed unchecked. Failures are {@link UncheckedIOException}s. */
public interface ArchiveReader {
    /** No object that is read whole is longer. */
    int MAX_READ_BYTES = 64 << 20;

    /** So many bytes from that offset, or as many as there are. Empty if there is no such object. */
    Optional<byte[]> range(String name, long offset, int length);

    default Optional<byte[]> get(String name) {
        return range(name, 0, MAX_READ_BYTES);
    }
}
