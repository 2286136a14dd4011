package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.ListableStore;
import coop.tidewater.ledger.history.WholeCopy;
import coop.tidewater.ledger.lines.CanonicalLines;
import coop.tidewater.ledger.lines.DerivedLines;
import coop.tidewater.ledger.lines.LineGroup;
import coop.tidewater.ledger.lines.LineSource;
import coop.tidewater.ledger.lines.RecentLines;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.state.State;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** History from this node's own disk, and what that lacks of the released from archives, checked. One thread uses it. */
public final class OwnCopy implements WholeCopy {
    private static final int BYTES_READ_AHEAD = 1 << 20;

    private final Ledger ledger;
    private final ArchiveSource archives;
    private final ListableStore drafts;
    private final Runnable rest;
    private final Queue<Block> readAhead = new ArrayDeque<>();

    public OwnCopy(Ledger ledger, ArchiveSource archives, ListableStore drafts, Runnable rest) {
        this.rest = rest;
        this.ledger = ledger;
        this.archives = archives;
        this.drafts = drafts;
    }

    @Override
    public Block block(long height) {
        rest.run();
        return ledger.blocks(height, 1, 0).stream().findFirst().orElseGet(() -> {
            if (readAhead.isEmpty() || readAhead.element().header().height() != height) {
                readAhead.clear();
                readAhead.addAll(ledger.blocks(height, BYTES_READ_AHEAD, archives));
            }
            return Optional.ofNullable(readAhead.poll()).orElseThrow(() -> new NotHeldException("block " + height));
        });
    }

    @Override
    public Hash pageRoot(long page) {
        return ledger.books().state().certifiedPosts().pageRoot(page, archives);
    }

    @Override
    public WholePage page(long number, LongPredicate isTextWanted) {
        State state = ledger.books().state();
        Hash root = pageRoot(number);
        var copies = new ArrayList<WholePage>();
        state.certifiedPosts().beginningOf(number, Post.PER_PAGE, root).ifPresent(copies::add);
        BooleanSupplier isWhole = () -> !copies.isEmpty()
                && joined(copies, isTextWanted, state).posts().stream()
                        .noneMatch(post -> post.isErased() && isTextWanted.test(post.number()));
        Archives listed = ledger.governance().archives();
        if (number < listed.released().pages() && !archives.equals(ArchiveSource.NONE) && !isWhole.getAsBoolean()) {
            int own = copies.size();
            try {
                archives.fromAny("page " + number + " of the posts", archive -> {
                    WholePage page = archive.page(number);
                    UnprovedException.check(
                            page.tree().root().equals(root) && page.hasOnlyTrueBodies(),
                            "its page is not the certified one");
                    copies.add(page);
                    return Optional.of(page)
                            .filter(_ -> isWhole.getAsBoolean())
                            .orElseThrow(() -> new ArchivedException("it lacks a text"));
                });
            } catch (ArchivedException e) {
                // An archive that has not answered may be the one with the text.
                if (copies.size() - own < listed.listed().size()) {
                    throw e;
                }
            }
        }
        if (copies.isEmpty()) {
            throw new NotHeldException("page " + number + " of the posts");
        }
        return joined(copies, isTextWanted, state);
    }

    private static WholePage joined(List<WholePage> copies, LongPredicate isTextWanted, State state) {
        var posts = new ArrayList<>(copies.getFirst().posts());
        posts.replaceAll(whole -> {
            if (isTextWanted.test(whole.number()) != whole.isErased()) {
                return whole;
            }
            byte[] body = copies.stream()
                    .map(copy -> copy.posts()
                            .get((int) (whole.number() % Post.PER_PAGE))
                            .body())
                    .filter(other -> other.length > 0)
                    .findFirst()
                    .or(() -> state.posts().sparedBody(whole.number()).filter(whole.post()::hasBody))
                    .filter(_ -> whole.isErased())
                    .orElse(new byte[0]);
            return new WholePost(whole.number(), whole.post(), body);
        });
        return new WholePage(posts);
    }

    @Override
    public void lines(long afterHeight, long height, Consumer<LineGroup> out) {
        long after = block(afterHeight + 1).header().firstPosition() - 1;
        long through = block(height).header().position();
        RecentLines own = ledger.vault().lines();
        Optional<List<CanonicalLines.Source>> kept = own.between(after, through);
        if (kept.isEmpty() && !archives.equals(ArchiveSource.NONE)) {
            derive(afterHeight, height, out);
            return;
        }
        kept.ifPresent(sources -> CanonicalLines.merge(sources, out));
        // A volume that is dropped meanwhile reads as if it ended early.
        if (kept.isEmpty() || own.between(after, through).isEmpty()) {
            throw new NotHeldException("the lines up to block " + height);
        }
    }

    /** Only a vote to release can have left a gap in the blocks. */
    private void derive(long afterHeight, long height, Consumer<LineGroup> out) {
        if (!DerivedLines.isAfterAGap(drafts, afterHeight)) {
            var hasGivenAny = new AtomicBoolean();
            try {
                new DerivedLines(drafts, this::block, Optional.empty()).write(afterHeight, height, group -> {
                    hasGivenAny.set(true);
                    out.accept(group);
                });
                return;
            } catch (ArchivedException | NotHeldException lacking) {
                if (hasGivenAny.get() || ledger.governance().archives().waived().height() == 0) {
                    throw lacking;
                }
            }
        }
        new DerivedLines(drafts, this::block, Optional.of(this::chainAt)).write(afterHeight, height, out);
    }

    /** Goes back from the certified chain, as a statement does. */
    private LineChain chainAt(long account, long position) {
        LineChain chain =
                ledger.books().state().certifiedAccount(account).orElseThrow().lines();
        while (chain.position() > position) {
            rest.run();
            LineChain end = chain;
            chain = lastPage(ledger.lines(), account, end)
                    .orElseGet(() -> archives.fromAny(
                            "the lines up to position " + end.position(),
                            copy -> lastPage(copy.lines(), account, end)
                                    .orElseThrow(() -> new ArchivedException("it lacks them"))))
                    .above(position)
                    .before();
        }
        return chain;
    }

    private static Optional<LinePage> lastPage(LineSource source, long account, LineChain end) {
        Optional<LinePage> page = source.volumeAt(end.position())
                .flatMap(volume -> volume.reaching(account, end.position()))
                .map(group -> group.page().through(end.position()));
        page.ifPresent(unproved -> unproved.open(end));
        return page;
    }
}
