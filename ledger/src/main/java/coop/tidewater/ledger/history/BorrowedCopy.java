package coop.tidewater.ledger.history;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.lines.LineGroup;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** A period's blocks and pages as peers give them, checked, in front of this seat's own copy. So one whole copy can replace lost shards. */
public final class BorrowedCopy implements WholeCopy {
    private final WholeCopy own;
    private final Map<Long, Block> blocks = new HashMap<>();
    private final Map<Long, WholePage> pages = new HashMap<>();

    private BorrowedCopy(WholeCopy own) {
        this.own = own;
    }

    /** It asks for no more blocks, or pages, after the first that nobody gives. */
    public static CompletableFuture<WholeCopy> fetch(
            Stripes stripes, WholeCopy own, long period, Period.Span span, Ranges blanked) {
        var copy = new BorrowedCopy(own);
        return inTurn(
                        LongStream.rangeClosed(
                                span.after().height() + 1, span.through().height()),
                        height -> copy.fetchBlock(stripes, period, height))
                .thenCompose(_ -> inTurn(
                        LongStream.range(span.after().pages(), span.through().pages()),
                        page -> copy.fetchPage(stripes, period, page, blanked)))
                .thenApply(_ -> copy);
    }

    private static CompletableFuture<?> inTurn(LongStream numbers, LongFunction<CompletableFuture<?>> step) {
        CompletableFuture<?> last = CompletableFuture.completedFuture(true);
        for (long number : numbers.toArray()) {
            last = last.thenCompose(_ -> step.apply(number));
        }
        return last.handle((_, _) -> true);
    }

    private CompletableFuture<?> fetchBlock(Stripes stripes, long period, long height) {
        return stripes.askUntil(
                        stripes.everySeat(),
                        new ShardQuestion.Uncoded(period, true, height),
                        bytes -> Optional.of(Decoder.whole(bytes, Block::decode))
                                .filter(block -> block.header().height() == height
                                        && stripes.certifies().test(block)
                                        && block.hasItsBody()))
                .thenAccept(block -> blocks.put(height, block));
    }

    private CompletableFuture<?> fetchPage(Stripes stripes, long period, long number, Ranges blanked) {
        Hash root = own.pageRoot(number);
        return stripes.askUntil(
                        stripes.everySeat(),
                        new ShardQuestion.Uncoded(period, false, number),
                        bytes -> Optional.of(WholePage.fromBytes(number, bytes))
                                .filter(page -> page.tree().root().equals(root)
                                        && page.hasOnlyTrueBodies()
                                        && page.posts().stream()
                                                .allMatch(post -> !post.isErased() || blanked.contains(post.number()))))
                .thenAccept(page -> pages.put(number, page));
    }

    /** From the stripes that this seat keeps whole, or else from its ledger. No bytes if it has neither. */
    public static byte[] lend(Stripes stripes, ShardQuestion.Uncoded question) {
        var sealed = new SealedHistory(stripes.alone(), _ -> {});
        byte[] lent = lend(question, height -> sealed.blocks(height, 0).getFirst(), sealed::page);
        WholeCopy own =
                stripes.state().wholeCopy(ArchiveSource.NONE, stripes.shelf().store(), () -> {});
        return lent.length > 0 ? lent : lend(question, own::block, page -> own.page(page, _ -> true));
    }

    private static byte[] lend(
            ShardQuestion.Uncoded question, LongFunction<Block> blocks, LongFunction<WholePage> pages) {
        try {
            if (!question.isBlock()) {
                return pages.apply(question.number()).bytes();
            }
            var out = new Encoder();
            blocks.apply(question.number()).encode(out);
            return out.toBytes();
        } catch (NotHeldException | ArchivedException _) {
            return new byte[0];
        }
    }

    @Override
    public Block block(long height) {
        return Objects.requireNonNullElseGet(blocks.get(height), () -> own.block(height));
    }

    @Override
    public WholePage page(long number, LongPredicate isTextWanted) {
        WholePage page = pages.get(number);
        return page == null
                ? own.page(number, isTextWanted)
                : new WholePage(page.posts().stream()
                        .map(post -> isTextWanted.test(post.number())
                                ? post
                                : new WholePost(post.number(), post.post(), new byte[0]))
                        .toList());
    }

    @Override
    public void lines(long afterHeight, long height, Consumer<LineGroup> out) {
        own.lines(afterHeight, height, out);
    }

    @Override
    public Hash pageRoot(long page) {
        return own.pageRoot(page);
    }
}
