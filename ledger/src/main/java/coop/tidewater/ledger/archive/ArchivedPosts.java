package coop.tidewater.ledger.archive;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;

/**
 * The posts in an archive. A page is kept as the answer that a node gave to {@link Query.OfPage}, so it proves itself, and which of its
 * posts were erased by then. For each full volume there is also the list of its pages' roots.
 */
public final class ArchivedPosts {
    private ArchivedPosts() {}

    public static String pageName(long page) {
        return "posts/%07d/%04d".formatted(page / Post.PAGES_PER_VOLUME, page % Post.PAGES_PER_VOLUME);
    }

    public static String rootsName(long volume) {
        return "posts/%07d/roots".formatted(volume);
    }

    /** Nothing in it is checked yet. */
    public static Answer answer(ArchiveReader archive, long page) {
        byte[] bytes = archive.range(pageName(page), 0, WholePage.MAX_BYTES + (64 << 10))
                .orElseThrow(() -> new ArchivedException("it lacks page " + page + " of the posts"));
        return Decoder.whole(bytes, Answer::decode);
    }

    public static MerkleTree roots(ArchiveReader archive, long volume) {
        byte[] bytes = archive.range(rootsName(volume), 0, 2 * Post.PAGES_PER_VOLUME * Hash.BYTES)
                .orElseThrow(() -> new ArchivedException("it lacks the roots of volume " + volume + " of the posts"));
        List<Hash> roots = Decoder.whole(bytes, in -> in.list(Post.PAGES_PER_VOLUME, Hash::decode));
        MalformedException.require(roots.size() == Post.PAGES_PER_VOLUME, "a volume has too few pages");
        return MerkleTree.of(roots);
    }

    public static byte[] rootsBytes(List<Hash> pageRoots) {
        return new Encoder().list(pageRoots, Hash::encode).toBytes();
    }
}
