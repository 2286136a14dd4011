package coop.tidewater.ledger.history;

import coop.tidewater.ledger.archive.PostExcerpt;
import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Where a period's posts lie: in bundles of 16, each with its path to the page's root. A text that is erased after the first edition is
 * overwritten with zeros, so that nothing else moves.
 */
public final class PostBundles {
    public static final int POSTS = 16;
    private static final int PER_PAGE = Post.PER_PAGE / POSTS;

    /** Its bodies are as they are coded. */
    record Bundle(List<WholePost> posts, List<Hash> path) {
        static Bundle decode(Decoder in, long post) {
            return new Bundle(
                    postsFrom(post - post % POSTS)
                            .mapToObj(number -> new WholePost(number, Post.decode(in), in.bytes(Post.MAX_BODY_BYTES)))
                            .toList(),
                    in.list(Post.PAGE_LEVELS, Hash::decode));
        }

        byte[] bytes() {
            var out = new Encoder(2 * Cell.BYTES);
            posts.forEach(whole -> encode(whole, out));
            return out.list(path, Hash::encode).toBytes();
        }

        private static Encoder encode(WholePost whole, Encoder out) {
            whole.post().encode(out);
            return out.bytes(whole.body());
        }

        WholePost get(int place) {
            WholePost whole = posts.get(place);
            return whole.post().hasBody(whole.body())
                    ? whole
                    : new WholePost(whole.number(), whole.post(), new byte[0]);
        }

        /** Where they lie in its bytes. */
        List<BlockBundles.Extent> texts() {
            var out = new Encoder();
            return posts.stream()
                    .map(whole -> new BlockBundles.Extent(
                            encode(whole, out).size() - whole.body().length, whole.body().length))
                    .toList();
        }

        /** Whether its records are that page's. */
        boolean isOn(Hash pageRoot) {
            long first = posts.getFirst().number();
            PostExcerpt excerpt = excerpt(first);
            return Merkle.verifies(
                    excerpt.post().leafHash(), first % Post.PER_PAGE, Post.PER_PAGE, excerpt.path(), pageRoot);
        }

        boolean hasAllTextsBut(Ranges erased) {
            return posts.stream()
                    .allMatch(whole ->
                            erased.contains(whole.number()) || whole.post().hasBody(whole.body()));
        }

        PostExcerpt excerpt(long post) {
            int place = (int) (post % POSTS);
            var inPage = new ArrayList<>(new WholePage(posts).tree().path(place));
            inPage.addAll(path);
            WholePost whole = get(place);
            return new PostExcerpt(whole.post(), whole.body(), inPage);
        }
    }

    private final long firstPost;
    private final long[] starts;

    public PostBundles(Contents contents) {
        Period.Span span = contents.span();
        firstPost = span.after().pages() * Post.PER_PAGE;
        starts = new long[Math.toIntExact((span.through().pages() - span.after().pages()) * PER_PAGE) + 1];
        var in = new Decoder(contents.section(Section.Kind.POSTS).index());
        Arrays.setAll(starts, bundle -> bundle == 0 ? 0 : starts[bundle - 1] + in.varint());
    }

    static List<Bundle> of(WholePage page) {
        List<List<WholePost>> groups =
                page.posts().stream().gather(Gatherers.windowFixed(POSTS)).toList();
        MerkleTree tree = MerkleTree.of(
                groups.stream().map(group -> new WholePage(group).tree().root()).toList());
        return IntStream.range(0, PER_PAGE)
                .mapToObj(group -> new Bundle(groups.get(group), tree.path(group)))
                .toList();
    }

    public BlockBundles.Extent bundleOf(long post) {
        int bundle = Math.toIntExact((post - firstPost) / POSTS);
        return new BlockBundles.Extent(starts[bundle], (int) (starts[bundle + 1] - starts[bundle]));
    }

    /** Of the bundles that have any of those bytes. */
    LongStream firstPostsBetween(long start, long end) {
        return IntStream.range(0, starts.length - 1)
                .filter(bundle -> starts[bundle] < end && start < starts[bundle + 1])
                .mapToLong(bundle -> firstPost + (long) bundle * POSTS);
    }

    static WholePage page(long page, byte[] bundles) {
        var decoded = new ArrayList<Bundle>();
        for (var in = new Decoder(bundles); in.remaining() > 0; ) {
            decoded.add(Bundle.decode(in, page * Post.PER_PAGE + (long) decoded.size() * POSTS));
        }
        return page(decoded.stream());
    }

    static WholePage page(Stream<Bundle> bundles) {
        return new WholePage(bundles.flatMap(bundle -> IntStream.range(0, POSTS).mapToObj(bundle::get))
                .toList());
    }

    /** Those of the bundle that begins with this one. */
    static LongStream postsFrom(long first) {
        return LongStream.range(first, first + POSTS);
    }

    /** The bundle that has that post, with zeros for those texts. */
    public static byte[] blank(byte[] bytes, long post, LongPredicate isErased) {
        Bundle bundle = Bundle.decode(new Decoder(bytes), post);
        List<WholePost> posts = bundle.posts.stream()
                .map(whole -> isErased.test(whole.number())
                        ? new WholePost(whole.number(), whole.post(), new byte[whole.body().length])
                        : whole)
                .toList();
        return new Bundle(posts, bundle.path).bytes();
    }
}
