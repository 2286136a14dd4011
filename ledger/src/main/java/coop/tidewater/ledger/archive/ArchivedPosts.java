package coop.tidewater.ledger.archive;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The posts in an archive. A page is kept as the answer that a node gave to {@link Query.OfPage}, so it proves itself, and which of its
 * posts were erased by then. For each full volume there is also the {@link VolumeRoots}.
 */
public final class ArchivedPosts {
    private ArchivedPosts() {}

    public static String pageName(long page) {
        return String.format(
                Locale.ROOT, "posts/%07d/%04d", page / Post.PAGES_PER_VOLUME, page % Post.PAGES_PER_VOLUME);
    }

    public static String rootsName(long volume) {
        return String.format(Locale.ROOT, "posts/%07d/roots", volume);
    }

    /** Nothing in it is checked yet. */
    public static Answer answer(ArchiveReader archive, long page) {
        byte[] bytes = archive.range(pageName(page), 0, WholePage.MAX_BYTES + (64 << 10))
                .orElseThrow(() -> new ArchivedException("it lacks page " + page + " of the posts"));
        return Decoder.whole(bytes, Answer::decode);
    }

    /** Nor in this. */
    public static WholePage page(ArchiveReader archive, long page) {
        return WholePage.fromBytes(page, answer(archive, page).proof().body());
    }

    public static VolumeRoots roots(ArchiveReader archive, long volume) {
        return VolumeRoots.fromBytes(archive.range(rootsName(volume), 0, VolumeRoots.MAX_BYTES)
                .orElseThrow(() -> new ArchivedException("it lacks the roots of volume " + volume + " of the posts")));
    }

    /** Of a volume with no page missing. */
    public static byte[] rootsBytes(List<Hash> pageRoots) {
        var roots = new VolumeRoots.Builder();
        IntStream.range(0, pageRoots.size()).forEach(page -> roots.add(page, pageRoots.get(page)));
        return roots.build().orElseThrow().bytes();
    }
}
