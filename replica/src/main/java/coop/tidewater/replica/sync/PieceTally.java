package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.DOWNLOADS_PER_PEER;

import coop.tidewater.ledger.snapshot.PieceId;
import java.util.Optional;

/** How far a snapshot or the older posts have got, in words for the operator. */
final class PieceTally {
    private final long beganMillis;
    private int chunksLeft;
    private long keptChunks;
    private long keptBytes;
    private boolean isFetchingPosts;

    PieceTally(long beganMillis) {
        this.beganMillis = beganMillis;
    }

    void lacks(int chunks) {
        chunksLeft = chunks;
    }

    void kept(PieceId id, int bytes) {
        keptBytes += bytes;
        keptChunks++;
        isFetchingPosts = id.kind() == PieceId.Kind.POSTS;
        chunksLeft--;
    }

    /** Empty if nothing is lacking. */
    Optional<String> progress(long nowMillis) {
        if (chunksLeft <= 0) {
            return Optional.empty();
        }
        if (isFetchingPosts) {
            // A page takes any number of answers, and its size is not known until the last. So nothing can be forecast.
            return Optional.of("%d MB fetched, %d pages to go".formatted(keptBytes / 1_000_000, chunksLeft));
        }
        double timesMore = (double) chunksLeft / Math.max(1, keptChunks);
        return Optional.of(
                keptChunks < DOWNLOADS_PER_PEER
                        ? chunksLeft + " chunks to go"
                        : "%d MB fetched, about %.0f MB to go in %.0f s"
                                .formatted(
                                        keptBytes / 1_000_000,
                                        timesMore * keptBytes / 1e6,
                                        timesMore * (nowMillis - beganMillis) / 1e3));
    }
}
