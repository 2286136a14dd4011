package coop.tidewater.ledger.archive;

import java.io.UncheckedIOException;
import java.util.Optional;

/** An archive's objects, by name. Nothing that it gives is to be believed unchecked. Failures are {@link UncheckedIOException}s. */
public interface ArchiveReader {
    /** Of an object that is read whole from a stranger. */
    int MAX_WHOLE_BYTES = 8 << 20;

    /** More than this is not read over a network at once. */
    int MAX_READ_BYTES = 64 << 20;

    /** So many bytes from that offset, or as many as there are. Empty if there is no such object. */
    Optional<byte[]> range(String name, long offset, int length);

    default Optional<byte[]> get(String name) {
        return range(name, 0, MAX_WHOLE_BYTES);
    }
}
