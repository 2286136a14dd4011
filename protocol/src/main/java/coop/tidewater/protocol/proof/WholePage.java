package coop.tidewater.protocol.proof;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/** A page of posts, or its first so many, with their bodies. An empty body proves nothing by itself: it may be erased, or held back. */
public record WholePage(List<WholePost> posts) {
    public static final int MAX_BYTES = Post.PER_PAGE * (Post.MAX_BODY_BYTES + 128);

    public MerkleTree tree() {
        return MerkleTree.of(
                posts.stream().map(whole -> whole.post().leafHash()).toList());
    }

    public boolean hasOnlyTrueBodies() {
        return posts.stream().allMatch(whole -> whole.isErased() || whole.post().hasBody(whole.body()));
    }

    public static WholePage fromBytes(long page, byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            var posts = new ArrayList<WholePost>();
            int count = in.varint(Post.PER_PAGE);
            require(count > 0, "a page is empty");
            for (int i = 0; i < count; i++) {
                posts.add(new WholePost(page * Post.PER_PAGE + i, Post.decode(in), in.bytes(Post.MAX_BODY_BYTES)));
            }
            return new WholePage(posts);
        });
    }

    public byte[] bytes() {
        return new Encoder(64 << 10)
                .list(posts, (whole, out) -> {
                    whole.post().encode(out);
                    out.bytes(whole.body());
                })
                .toBytes();
    }
}
