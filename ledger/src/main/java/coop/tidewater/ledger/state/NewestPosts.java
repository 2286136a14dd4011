package coop.tidewater.ledger.state;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PackedHashes;
import coop.tidewater.protocol.proof.StateProof;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Each space's newest post as it was last read, with its path inside its page. That holds while the page's root does, so only the path above the page
 * is new with each block. Any thread may use it.
 */
final class NewestPosts {
    private static final int PLACES = 1 << 13;
    private static final int MAX_BODY_BYTES = 1 << 10;

    private record Kept(long post, Hash pageRoot, byte[] record, List<Hash> pathInPage, byte[] body) {}

    private final AtomicReferenceArray<@Nullable Kept> bySpace = new AtomicReferenceArray<>(PLACES);

    Optional<PostReader.Found> of(long space, long post, PageLookup page, Supplier<Optional<PostReader.Found>> read) {
        int place = (int) (space % PLACES);
        if (page.holding() != PageLookup.Holding.ALL || page.erasures().has(post)) {
            bySpace.set(place, null);
            return read.get();
        }
        Kept kept = bySpace.get(place);
        if (kept != null && kept.post == post && kept.pageRoot.equals(page.root())) {
            return Optional.of(new PostReader.Found(
                    new StateProof.Leaf(kept.record, PostReader.joined(kept.pathInPage, page.path())), kept.body));
        }
        Optional<PostReader.Found> fresh = read.get();
        fresh.filter(found -> found.body().length <= MAX_BODY_BYTES).ifPresent(found -> {
            List<Hash> path = found.leaf().path();
            List<Hash> inPage = PackedHashes.joining(
                    path.subList(0, path.size() - page.path().size()), List.of());
            bySpace.set(place, new Kept(post, page.root(), found.leaf().record(), inPage, found.body()));
        });
        return fresh;
    }
}
