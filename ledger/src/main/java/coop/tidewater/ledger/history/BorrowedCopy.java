package coop.tidewater.ledger.history;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.lines.LineGroup;
import coop.tidewater.ledger.lines.SortedGroups;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * A doubted period as the seats can give it, checked, in front of this seat's own copy. Each piece comes from a peer's whole copy, or else
 * from the {@link Remnants} of any edition.
 */
public final class BorrowedCopy implements WholeCopy {
    private final Stripes stripes;
    private final WholeCopy own;
    private final SealedHistory ownShards;
    private final long period;
    private final Period.Span span;
    private final Map<Long, Block> blocks = new HashMap<>();
    private final Map<Long, WholePage> pages = new HashMap<>();
    private Optional<SortedGroups> lines = Optional.empty();

    private BorrowedCopy(Stripes stripes, WholeCopy own, long period) {
        this.stripes = stripes;
        this.own = own;
        this.ownShards = new SealedHistory(stripes.alone(), _ -> {});
        this.period = period;
        this.span = stripes.state().periods().get(period).span();
    }

    public static CompletableFuture<WholeCopy> fetch(
            Stripes stripes, WholeCopy own, long period, Ranges blanked, RandomGenerator random) {
        var copy = new BorrowedCopy(stripes, own, period);
        return Remnants.survey(stripes, period, random)
                .thenCompose(remnants -> copy.fetchPages(remnants, blanked)
                        .thenCompose(_ -> copy.fetchBlocks(remnants))
                        .thenCompose(_ -> copy.fetchLines(remnants)))
                .thenApply(_ -> copy);
    }

    /** It fails if a page is nowhere, so that the blocks are not fetched in vain at every try. */
    private CompletableFuture<?> fetchPages(Remnants remnants, Ranges blanked) {
        var roots = new TreeMap<Long, Hash>();
        LongStream.range(span.after().pages(), span.through().pages()).forEach(page -> roots.put(page, pageRoot(page)));
        return inTurn(roots.keySet().stream().mapToLong(Long::longValue), page -> fetchPage(page, blanked))
                .exceptionallyCompose(_ -> remnants.pages(roots, blanked).thenAccept(pages::putAll))
                .thenRun(() -> roots.keySet().stream()
                        .filter(page -> !pages.containsKey(page))
                        .limit(1)
                        .forEach(page -> own.page(page, _ -> false)));
    }

    private CompletableFuture<?> fetchBlocks(Remnants remnants) {
        return inTurn(
                        LongStream.rangeClosed(
                                span.after().height() + 1, span.through().height()),
                        this::fetchBlock)
                .exceptionallyCompose(_ -> remnants.blocks()
                        .thenAccept(all ->
                                all.forEach(block -> blocks.put(block.header().height(), block))))
                .handle((_, _) -> true);
    }

    private CompletableFuture<?> fetchLines(Remnants remnants) {
        return span.hasLines()
                ? remnants.lines().handle((found, _) -> lines = Optional.ofNullable(found))
                : CompletableFuture.completedFuture(true);
    }

    /** It ends with the first that fails. */
    private static CompletableFuture<Void> inTurn(LongStream numbers, LongFunction<CompletableFuture<Void>> step) {
        CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
        for (long number : numbers.toArray()) {
            last = last.thenCompose(_ -> step.apply(number));
        }
        return last;
    }

    private CompletableFuture<Void> fetchBlock(long height) {
        return stripes.askUntil(
                        stripes.everySeat(),
                        new ShardQuestion.Uncoded(period, true, height),
                        bytes -> Optional.of(Decoder.whole(bytes, Block::decode))
                                .filter(block -> block.header().height() == height
                                        && stripes.certifies().test(block)
                                        && block.hasItsBody()))
                .thenAccept(block -> blocks.put(height, block));
    }

    private CompletableFuture<Void> fetchPage(long number, Ranges blanked) {
        Hash root = pageRoot(number);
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
        lines.ifPresentOrElse(found -> found.groups().forEachRemaining(out), () -> own.lines(afterHeight, height, out));
    }

    @Override
    public Hash pageRoot(long page) {
        return ownShards.pageRoot(page);
    }
}
