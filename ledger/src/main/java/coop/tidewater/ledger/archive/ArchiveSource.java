package coop.tidewater.ledger.archive;

import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.history.SealedHeaders;
import java.util.Optional;
import java.util.function.Function;

/** The seats' shards and the archives, as a node reads them. Applying a block never does. */
public interface ArchiveSource {
    /** For a thread that must not wait for an archive. Its caller can then try again on one that may. */
    ArchiveSource NONE = new ArchiveSource() {
        @Override
        public <T> T fromAny(String what, Function<HistoryCopy, T> readAndVerify) {
            throw new ArchivedException("only the archives hold " + what);
        }
    };

    /**
     * Tries one archive after another, until the function returns. It throws if what it reads is missing or wrong.
     *
     * @throws ArchivedException if none gave it
     */
    <T> T fromAny(String what, Function<HistoryCopy, T> readAndVerify);

    /** Those of the period with that block, which only the seats have. */
    default SealedHeaders headersAround(long height) {
        throw new ArchivedException("only the seats hold the headers around block " + height);
    }

    /** A position with its checked receipt, if that can be had without all of its block. */
    default Optional<Response.Entry> entryAt(long position) {
        return Optional.empty();
    }
}
