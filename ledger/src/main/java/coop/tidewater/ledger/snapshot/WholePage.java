package coop.tidewater.ledger.snapshot;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.ledger.state.PostPage;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** A page of posts with their bodies, as it travels. */
record WholePage(int number, List<WholePost> posts) {
    /** Empty unless the view holds all of that page, and holds it under that root. */
    static Optional<WholePage> read(Store.View view, PieceId id) {
        int page = id.number();
        boolean isHeld =
                recordOf(view, Table.POST_PAGE_ROOTS, page).map(Hash::fromBytes).equals(Optional.of(id.root()))
                        && recordOf(view, Table.MISSING_PAGES, page).isEmpty();
        if (!isHeld) {
            return Optional.empty();
        }
        long first = (long) page * PostPage.POSTS;
        PostPage records = recordOf(view, Table.POST_PAGES, page)
                .map(bytes -> Decoder.whole(bytes, PostPage::decode))
                .orElseThrow(() -> StoreException.damaged("page " + page + " of the posts is missing"));
        List<Run> bodies = List.of(view.range(Table.POST_BODIES, first, first + records.size()));
        var posts = new ArrayList<WholePost>();
        for (long post = first; post < first + records.size(); post++) {
            Post record = records.get(post);
            posts.add(new WholePost(
                    post,
                    record,
                    Run.find(bodies, post).filter(_ -> !record.isErased()).orElse(new byte[0])));
        }
        return Optional.of(new WholePage(page, posts));
    }

    private static Optional<byte[]> recordOf(Store.View view, Table table, long key) {
        return Run.find(List.of(view.range(table, key, key + 1)), key);
    }

    /** What to write, if this is the page with that root. The empty body of an erased post deletes any old one. */
    Optional<Batch> checkAgainst(Hash root) {
        var records = new TreeMap<Long, Post>();
        var bodies = new Run.Builder(Table.POST_BODIES);
        for (WholePost post : posts) {
            if (!post.post().hasBody(post.body())) {
                return Optional.empty();
            }
            records.put(post.number(), post.post());
            bodies.add(post.number(), post.body());
        }
        PostPage page = PostPage.EMPTY.with(records);
        if (!page.root().equals(root)) {
            return Optional.empty();
        }
        var batch = new Batch();
        batch.add(Run.of(Table.POST_PAGES, number, page::encode));
        batch.add(bodies.build());
        batch.add(Run.of(Table.MISSING_PAGES, number, new byte[0]));
        return Optional.of(batch);
    }

    static WholePage decode(int number, Decoder in) {
        var posts = new ArrayList<WholePost>();
        int count = in.varint(PostPage.POSTS);
        require(count > 0, "a page is empty");
        for (int i = 0; i < count; i++) {
            posts.add(
                    new WholePost((long) number * PostPage.POSTS + i, Post.decode(in), in.bytes(Post.MAX_BODY_BYTES)));
        }
        return new WholePage(number, posts);
    }

    byte[] bytes() {
        return new Encoder(64 << 10)
                .list(posts, (post, out) -> {
                    post.post().encode(out);
                    out.bytes(post.body());
                })
                .toBytes();
    }
}
