package coop.tidewater.ledger.state;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Up to 256 consecutive posts: one record on disk, and one whole subtree of the posts' tree. Only the pages' roots are
 * kept in memory. A page also holds the roots of its groups of 16, so that a proof needs only one group hashed.
 */
public final class PostPage {
    public static final int POSTS = Post.PER_PAGE;
    public static final PostPage EMPTY = new PostPage(List.of(), List.of());

    private static final int GROUP_POSTS = 16;
    private static final int MAX_POST_BYTES = 127;

    private final List<byte[]> posts;
    private final List<Hash> groupRoots;

    private PostPage(List<byte[]> posts, List<Hash> groupRoots) {
        this.posts = posts;
        this.groupRoots = groupRoots;
    }

    public static long numberOf(long post) {
        return post / POSTS;
    }

    public int size() {
        return posts.size();
    }

    public Post get(long post) {
        return Decoder.whole(posts.get(placeOf(post)), Post::decode);
    }

    /** The page with these posts appended. */
    public PostPage with(SortedMap<Long, Post> changes) {
        var newPosts = new ArrayList<>(posts);
        changes.forEach((number, post) -> setOrAppend(newPosts, placeOf(number), post.bytes()));
        var newRoots = new ArrayList<>(groupRoots);
        changes.keySet().stream()
                .mapToInt(number -> placeOf(number) / GROUP_POSTS)
                .distinct()
                .forEachOrdered(group ->
                        setOrAppend(newRoots, group, groupTree(newPosts, group).root()));
        return new PostPage(newPosts, newRoots);
    }

    public Hash root() {
        return MerkleTree.of(groupRoots).root();
    }

    /** A post with its whole path; empty unless this page holds it under the expected root. */
    Optional<StateProof.Leaf> prove(long post, Hash expectedRoot, List<Hash> pathAbovePage) {
        int place = placeOf(post);
        int group = place / GROUP_POSTS;
        MerkleTree groups = MerkleTree.of(groupRoots);
        if (!groups.root().equals(expectedRoot) || place >= posts.size()) {
            return Optional.empty();
        }
        MerkleTree neighbours = groupTree(posts, group);
        if (!neighbours.root().equals(groupRoots.get(group))) {
            return Optional.empty();
        }
        var path = new ArrayList<>(neighbours.path(place % GROUP_POSTS));
        path.addAll(groups.path(group));
        path.addAll(pathAbovePage);
        return Optional.of(new StateProof.Leaf(posts.get(place), path));
    }

    private static MerkleTree groupTree(List<byte[]> posts, int group) {
        List<byte[]> members = posts.subList(group * GROUP_POSTS, Math.min(posts.size(), (group + 1) * GROUP_POSTS));
        return MerkleTree.of(members.stream().map(Merkle::leafHash).toList());
    }

    private static int placeOf(long post) {
        return (int) (post % POSTS);
    }

    private static <T> void setOrAppend(List<T> list, int index, T element) {
        if (index == list.size()) {
            list.add(element);
        } else {
            list.set(index, element);
        }
    }

    public static PostPage decode(Decoder in) {
        return new PostPage(in.listOfBytes(POSTS, MAX_POST_BYTES), in.list(POSTS / GROUP_POSTS, Hash::decode));
    }

    public void encode(Encoder out) {
        out.list(posts, (post, page) -> page.bytes(post)).list(groupRoots, Hash::encode);
    }
}
