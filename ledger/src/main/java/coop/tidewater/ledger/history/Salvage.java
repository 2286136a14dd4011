package coop.tidewater.ledger.history;

import coop.tidewater.ledger.archive.Checksum;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The posts that could still be read of a lost period, before an erasure had cells of its shards struck out. A cell with a hole proves nothing, but a
 * bundle proves its posts by their own hashes, whichever texts it lacks. They are kept by page, and go with their edition.
 */
public final class Salvage {
    private static final int BUNDLES = Post.PER_PAGE / PostBundles.POSTS;

    private final Stripes stripes;
    private final Contents edition;
    private final Hash digest;
    private final PostBundles places;

    public Salvage(Stripes stripes, Contents edition) {
        this.stripes = stripes;
        this.edition = edition;
        this.digest = edition.claim().digest();
        this.places = new PostBundles(edition);
    }

    /** Keeps all that the seats give of the bundles in that stripe of posts. */
    public CompletableFuture<?> takeFrom(int stripe) {
        Section posts = edition.section(Section.Kind.POSTS);
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        for (long post : places.firstPostsBetween(posts.startOf(stripe), posts.startOf(stripe + 1))
                .toArray()) {
            steps = steps.thenCompose(_ -> stripes.read(edition.period(), posts, places.bundleOf(post)))
                    .thenAccept(bytes -> update(post / Post.PER_PAGE, Map.of(post, bytes)))
                    .exceptionally(_ -> null);
        }
        return steps;
    }

    /** Takes the texts out that have been erased since. */
    public void blank() {
        stripes.state()
                .erasedIn(edition.span())
                .map(post -> post / Post.PER_PAGE)
                .distinct()
                .forEach(page -> update(page, Map.of()));
    }

    private void update(long page, Map<Long, byte[]> added) {
        stripes.shelf()
                .salvage(questionFor(page))
                .filter(stored -> stored.length > 0 || !added.isEmpty())
                .ifPresent(stored -> {
                    var bundles = new TreeMap<>(bundlesIn(stored));
                    bundles.putAll(added);
                    Ranges erased = Ranges.of(stripes.state().erasedIn(edition.span()));
                    var out = new Encoder().varint(bundles.size());
                    bundles.forEach(
                            (post, bytes) -> out.varint(post).bytes(PostBundles.blank(bytes, post, erased::contains)));
                    stripes.shelf().putSalvage(questionFor(page), Checksum.added(out.toBytes()));
                });
    }

    /** By their first posts. None if it is damaged. */
    private static Map<Long, byte[]> bundlesIn(byte[] stored) {
        return Stripes.checked(
                        stored,
                        _ -> Optional.of(Decoder.whole(Checksum.removed(stored), in -> {
                            Map<Long, byte[]> bundles = new TreeMap<>();
                            for (int left = in.varint(BUNDLES); left > 0; left--) {
                                bundles.put(in.varint(), in.bytes(stored.length));
                            }
                            return bundles;
                        })))
                .orElse(Map.of());
    }

    /** The bundle with that post, from any seat, with all texts that are not erased. */
    CompletableFuture<byte[]> bundleOf(long post, Hash pageRoot) {
        ShardQuestion.Salvaged question = questionFor(post / Post.PER_PAGE);
        long first = post - post % PostBundles.POSTS;
        Function<byte[], Optional<byte[]>> check = stored ->
                Optional.ofNullable(bundlesIn(stored).get(first)).filter(bytes -> isTrue(bytes, first, pageRoot));
        return Stripes.checked(stripes.shelf().answer(question), check)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> stripes.askUntil(stripes.everySeat(), question, check));
    }

    private boolean isTrue(byte[] bytes, long first, Hash pageRoot) {
        PostBundles.Bundle bundle = Decoder.whole(bytes, in -> PostBundles.Bundle.decode(in, first));
        return bundle.isOn(pageRoot)
                && bundle.hasAllTextsBut(Ranges.of(stripes.state().erasedIn(edition.span())));
    }

    private ShardQuestion.Salvaged questionFor(long page) {
        return new ShardQuestion.Salvaged(edition.period(), digest, page);
    }
}
