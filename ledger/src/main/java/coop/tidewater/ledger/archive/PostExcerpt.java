package coop.tidewater.ledger.archive;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One post of an archived page, with its path to the page's root. It is a hundredth of the page. No archive stores it: a running one cuts it
 * out when it is asked, and of a plain bucket the reader does so itself. Nothing in it is checked yet.
 *
 * @param body empty if the archive has no text
 */
public record PostExcerpt(Post post, byte[] body, List<Hash> path) {
    private static final int MAX_BYTES = Post.MAX_BODY_BYTES + 512;
    private static final Pattern NAME = Pattern.compile("posts/one/(\\d{1,15})");

    public static PostExcerpt read(ArchiveReader archive, long post) {
        return archive.range("posts/one/" + post, 0, MAX_BYTES)
                .flatMap(PostExcerpt::parsed)
                .orElseGet(() -> cutOut(archive, post));
    }

    /** A web host may answer a name that it lacks with a page of its own. */
    private static Optional<PostExcerpt> parsed(byte[] bytes) {
        try {
            return Optional.of(Decoder.whole(bytes, PostExcerpt::decode));
        } catch (MalformedException noExcerpt) {
            return Optional.empty();
        }
    }

    /** If the name is an excerpt's: a store that holds it, or nothing if the page is missing or damaged. */
    public static Optional<ArchiveStore> standInFor(String name, ArchiveReader archive) {
        Matcher post = NAME.matcher(name);
        if (!post.matches()) {
            return Optional.empty();
        }
        var standIn = new MemoryArchive();
        try {
            var out = new Encoder();
            cutOut(archive, Long.parseLong(post.group(1))).encode(out);
            standIn.put(name, out.toBytes());
        } catch (ArchivedException | MalformedException _) {
            // The reader then asks for the page, and learns what is wrong with it.
        }
        return Optional.of(standIn);
    }

    private static PostExcerpt cutOut(ArchiveReader archive, long post) {
        WholePage page = ArchivedPosts.page(archive, post / Post.PER_PAGE);
        MalformedException.require(page.posts().size() == Post.PER_PAGE, "an archived page is not full");
        int place = (int) (post % Post.PER_PAGE);
        WholePost whole = page.posts().get(place);
        return new PostExcerpt(whole.post(), whole.body(), page.tree().path(place));
    }

    public static PostExcerpt decode(Decoder in) {
        return new PostExcerpt(Post.decode(in), in.bytes(Post.MAX_BODY_BYTES), in.list(Post.PAGE_LEVELS, Hash::decode));
    }

    public void encode(Encoder out) {
        post.encode(out);
        out.bytes(body).list(path, Hash::encode);
    }
}
