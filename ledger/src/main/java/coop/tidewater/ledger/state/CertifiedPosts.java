package coop.tidewater.ledger.state;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** The pages of posts and the erasures, as of a state's newest certified block. The disk is never read under the state's lock. */
public final class CertifiedPosts {
    private final State state;
    private final PostArray posts;
    private final ErasureArray erasures;
    private final PostReader postReader;

    CertifiedPosts(State state, PostArray posts, ErasureArray erasures, PostReader postReader) {
        this.state = state;
        this.posts = posts;
        this.erasures = erasures;
        this.postReader = postReader;
    }

    /** The certified root of a full page, even of one that is dropped. */
    public Hash pageRoot(long page, ArchiveSource archives) {
        return postReader.rootOf(lookUp(page), archives);
    }

    /** For a post of a full page. It needs only the roots that memory holds. */
    public boolean confirms(long post, Operation.Erase.Authorship proof) {
        PageLookup lookup = lookUp(post / Post.PER_PAGE);
        int levels = lookup.isVolumes() ? Post.VOLUME_LEVELS : Post.PAGE_LEVELS;
        return proof.path().size() >= levels
                && Merkle.verifies(
                        proof.record().leafHash(),
                        post % (1L << levels),
                        1L << levels,
                        proof.path().subList(0, levels),
                        lookup.root());
    }

    /** Whether the disk is known to have that page, with its texts. */
    public boolean holdsAllOf(long page) {
        return lookUp(page).holding() == PageLookup.Holding.ALL;
    }

    public Erasures erasuresOf(long post) {
        long record = Erasures.numberFor(post);
        return withErasures(() -> record, group -> group.get(record));
    }

    /** Reads under the lock, with the certified group that has a record of erasures. The disk is asked for that before the lock is taken. */
    <T> T withErasures(LongSupplier record, Function<ErasureArray.Group, T> read) {
        while (true) {
            ErasureArray.Lookup sought = state.reading(() -> erasures.lookUp(record.getAsLong()));
            Optional<ErasureArray.Group> group = erasures.read(sought);
            Optional<T> result = state.reading(() -> {
                ErasureArray.Lookup now = erasures.lookUp(record.getAsLong());
                return now.first() == sought.first() && now.root().equals(sought.root())
                        ? Optional.of(read.apply(group.orElseThrow(() -> ErasureArray.damaged(now.first()))))
                        : Optional.empty();
            });
            if (result.isPresent()) {
                return result.get();
            }
        }
    }

    /** The first so many posts of a page, for a peer, if they have that root. Bodies that are erased or not held are left empty. */
    public Optional<WholePage> beginningOf(long page, int count, Hash root) {
        return page < Math.ceilDiv(state.certifiedPostCount(), Post.PER_PAGE)
                ? postReader.beginning(lookUp(page), count, root)
                : Optional.empty();
    }

    /** Throws unless the archive holds that full page, whether this node does or not. */
    public void checkPageIn(ArchiveReader archive, long page) {
        postReader.archivedPage(lookUp(page), archive);
    }

    /**
     * Hashes every post that is held from that page on, and gives the first of a page that is wrong. Only the writer may call it.
     *
     * @param erasedLater by blocks after this state. A page that was fetched after those has come without their bodies
     */
    public OptionalLong firstWrongPost(long firstPage, LongPredicate erasedLater) {
        return LongStream.range(
                        Math.max(firstPage, posts.firstKeptPage()),
                        posts.certifiedTree().size())
                .filter(page -> lackOf(page, erasedLater).isPresent())
                .map(page -> page * Post.PER_PAGE)
                .findFirst();
    }

    /** Hashes a full page. If it is not as certified it counts as missing from then on, and the answer is false. Any thread may call it. */
    public boolean checkOrLeaveToPeers(long page) {
        // Twice, since a block may erase a text or drop the page between the look-up and the read.
        Optional<MissingPages.Lack> lack = lackOf(page, _ -> false).flatMap(_ -> lackOf(page, _ -> false));
        lack.ifPresent(found -> posts.missing().lacks(page, found));
        return lack.isEmpty();
    }

    /** Of a page that counts as held. */
    private Optional<MissingPages.Lack> lackOf(long page, LongPredicate erasedLater) {
        PageLookup lookup = lookUp(page);
        if (lookup.holding() != PageLookup.Holding.ALL) {
            return Optional.empty();
        }
        int count = (int) Math.min(Post.PER_PAGE, state.certifiedPostCount() - lookup.firstPost());
        Optional<WholePage> held = postReader.beginning(lookup, count, lookup.root());
        if (held.isEmpty()) {
            return Optional.of(MissingPages.Lack.RECORDS);
        }
        return held.get().posts().stream()
                        .allMatch(whole -> !whole.isErased()
                                || lookup.erasures().has(whole.number())
                                || erasedLater.test(whole.number()))
                ? Optional.empty()
                : Optional.of(MissingPages.Lack.BODIES);
    }

    PageLookup lookUp(long page) {
        return withErasures(() -> Erasures.numberFor(page * Post.PER_PAGE), group -> lookUp(page, group));
    }

    PageLookup lookUp(long page, ErasureArray.Group group) {
        return posts.lookUp(
                page,
                group.get(Erasures.numberFor(page * Post.PER_PAGE)),
                state.certifiedGovernance().archives().released().pages());
    }
}
