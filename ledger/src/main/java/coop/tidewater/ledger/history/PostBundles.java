package coop.tidewater.ledger.history;

import coop.tidewater.ledger.archive.PostExcerpt;
import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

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
            long first = post - post % POSTS;
            return new Bundle(
                    LongStream.range(first, first + POSTS)
                            .mapToObj(number -> new WholePost(number, Post.decode(in), in.bytes(Post.MAX_BODY_BYTES)))
                            .toList(),
                    in.list(Post.PAGE_LEVELS, Hash::decode));
        }

        byte[] bytes() {
            var out = new Encoder(2 * Cell.BYTES);
            for (WholePost whole : posts) {
                whole.post().encode(out);
                out.bytes(whole.body());
            }
            return out.list(path, Hash::encode).toBytes();
        }

        WholePost get(int place) {
            WholePost whole = posts.get(place);
            return whole.post().hasBody(whole.body())
                    ? whole
                    : new WholePost(whole.number(), whole.post(), new byte[0]);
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
        var posts = new ArrayList<WholePost>();
        for (var in = new Decoder(bundles); in.remaining() > 0; ) {
            IntStream.range(0, POSTS)
                    .mapToObj(Bundle.decode(in, page * Post.PER_PAGE + posts.size())::get)
                    .forEach(posts::add);
        }
        return new WholePage(posts);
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
