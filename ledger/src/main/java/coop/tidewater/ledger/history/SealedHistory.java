package coop.tidewater.ledger.history;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.HistoryCopy;
import coop.tidewater.ledger.archive.PostExcerpt;
import coop.tidewater.ledger.archive.VolumeRoots;
import coop.tidewater.ledger.lines.LineGroup;
import coop.tidewater.ledger.lines.LineStream;
import coop.tidewater.ledger.lines.OldLines;
import coop.tidewater.ledger.lines.SortedGroups;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.history.SealedHeaders;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Old history, read from the seats' shards. A post or a receipt takes one round trip to an honest holder. Its callers wait. */
public final class SealedHistory implements HistoryCopy {
    /** Retries, and members who read the same, share one fetch of a short range. */
    private static final int SHARED_RANGES = 512;

    private static final int SHARED_BYTES = 32 << 10;
    private static final int OPENED_PERIODS = 64;
    private static final int VOLUMES_READ_AHEAD = 16;

    private record Key(Hash digest, Section.Kind kind, BlockBundles.Extent extent) {}

    private record Opened(Hash digest, Contents contents, BlockBundles blocks, PostBundles posts) {
        Opened(Hash digest, Contents contents) {
            this(digest, contents, new BlockBundles(contents), new PostBundles(contents));
        }
    }

    /** How a reader's thread waits for the seats. */
    public interface Waiter {
        /** Returns once the answer has come, or it has given up. */
        void await(CompletableFuture<?> answer);
    }

    private final Stripes stripes;
    private final Waiter waiter;
    private final LongConsumer onRead;
    private final Executor aside;
    private final Recent<Key, CompletableFuture<byte[]>> ranges = new Recent<>(SHARED_RANGES);
    private final Recent<Hash, Opened> opened = new Recent<>(OPENED_PERIODS);

    /** One for seats that answer at once, on its caller's thread. */
    public SealedHistory(Stripes stripes, LongConsumer onRead) {
        this(stripes, onRead, Runnable::run, _ -> {});
    }

    /**
     * @param onRead hears of the bytes of each read
     * @param aside has a thread for each task, which waits for the seats
     */
    public SealedHistory(Stripes stripes, LongConsumer onRead, Executor aside, Waiter waiter) {
        this.waiter = waiter;
        this.aside = aside;
        this.stripes = stripes;
        this.onRead = onRead;
    }

    /** The seats, and then those archives. */
    public ArchiveSource before(ArchiveSource archives) {
        return new ArchiveSource() {
            @Override
            public <T> T fromAny(String what, Function<HistoryCopy, T> readAndVerify) {
                try {
                    return readAndVerify.apply(SealedHistory.this);
                } catch (ArchivedException | UnprovedException ofTheSeats) {
                    try {
                        return archives.fromAny(what, readAndVerify);
                    } catch (ArchivedException e) {
                        throw new ArchivedException(e.getMessage() + ". On the seats, " + ofTheSeats.getMessage());
                    }
                }
            }

            @Override
            public SealedHeaders headersAround(long height) {
                return sealedHeadersAround(height);
            }

            @Override
            public Optional<Response.Entry> entryAt(long position) {
                try {
                    return bundledEntryAt(position);
                } catch (ArchivedException notThere) {
                    return Optional.empty();
                }
            }
        };
    }

    private SealedHeaders sealedHeadersAround(long height) {
        Opened period = openSealed(periods().withBlock(height));
        var all = new BlockBundles.Extent(
                0,
                Math.toIntExact(period.contents.section(Section.Kind.OUTLINES).bytes()));
        return period.contents.headersIn(await(read(period, Section.Kind.OUTLINES, all)));
    }

    private Optional<Response.Entry> bundledEntryAt(long position) {
        Opened period = open(periods().reaching(position));
        return period.blocks.bundleWith(position).map(bundle -> {
            CompletableFuture<byte[]> actions = read(period, Section.Kind.BODIES, bundle.actions());
            BlockBundles.Place block = period.blocks.reaching(position);
            byte[] outline = await(read(period, Section.Kind.OUTLINES, block.outline()));
            CertifiedHeader certified = block.hasOpenSignatures()
                    ? blocks(block.height(), 0).getFirst().certified()
                    : signed(
                                    period,
                                    new LinkedHashMap<>(Map.of(BlockHeader.decode(new Decoder(outline)), new byte[0])),
                                    _ -> false)
                            .getFirst()
                            .certified();
            return BlockBundles.entry(position, bundle, await(actions), outline, certified);
        });
    }

    @Override
    public List<Block> blocks(long fromHeight, long maxBytes) {
        Opened period = open(periods().withBlock(fromHeight));
        List<BlockBundles.Place> rest = period.blocks.from(fromHeight);
        BlockBundles.Place first = rest.getFirst();
        // Twice the outline is more than a header and its certificate take.
        List<BlockBundles.Place> places = rest.stream()
                .takeWhile(place -> place.equals(first)
                        || place.body().end()
                                        - first.body().start()
                                        + 2
                                                * (place.outline().end()
                                                        - first.outline().start())
                                <= maxBytes)
                .toList();
        BlockBundles.Extent ofBodies = first.body().through(places.getLast().body());
        BlockBundles.Extent ofOutlines =
                first.outline().through(places.getLast().outline());
        CompletableFuture<byte[]> bodies = read(period, Section.Kind.BODIES, ofBodies);
        byte[] outlines = await(read(period, Section.Kind.OUTLINES, ofOutlines));
        var unsigned = new LinkedHashMap<BlockHeader, byte[]>();
        for (BlockBundles.Place place : places) {
            unsigned.put(
                    BlockHeader.decode(new Decoder(place.outline().in(outlines, ofOutlines))),
                    place.body().in(await(bodies), ofBodies));
        }
        return signed(
                period,
                unsigned,
                header -> rest.get((int) (header.height() - fromHeight)).hasOpenSignatures());
    }

    private List<Block> signed(
            Opened period, LinkedHashMap<BlockHeader, byte[]> unsigned, Predicate<BlockHeader> hasOpenSignatures) {
        var toCheck = new LinkedHashMap<>(unsigned);
        toCheck.replaceAll((header, body) -> hasOpenSignatures.test(header) ? body : new byte[0]);
        return Stripes.sign(await(stripes.signatures(period.contents, period.digest, toCheck)), unsigned);
    }

    @Override
    public long heightReaching(long position, long lastHeight) {
        OptionalLong number = periods().reaching(position);
        if (number.isEmpty()) {
            open(periods().withBlock(lastHeight));
            return lastHeight;
        }
        return Math.min(lastHeight, open(number).blocks.reaching(position).height());
    }

    @Override
    public PostExcerpt post(long number) {
        Opened period = open(periods().withPage(number / Post.PER_PAGE));
        byte[] bundle = bundles(period, number, number);
        return PostBundles.Bundle.decode(new Decoder(bundle), number).excerpt(number);
    }

    @Override
    public WholePage page(long number) {
        Opened period = open(periods().withPage(number));
        return PostBundles.page(number, bundles(period, number * Post.PER_PAGE, (number + 1) * Post.PER_PAGE - 1));
    }

    /** Both posts are on one page. */
    private byte[] bundles(Opened period, long firstPost, long lastPost) {
        try {
            return await(read(
                    period,
                    Section.Kind.POSTS,
                    period.posts.bundleOf(firstPost).through(period.posts.bundleOf(lastPost))));
        } catch (ArchivedException lacking) {
            if (!isDoubted(period.contents.period())) {
                throw lacking;
            }
        }
        if (firstPost == lastPost) {
            return await(
                    new Salvage(stripes, period.contents).bundleOf(firstPost, pageRoot(firstPost / Post.PER_PAGE)));
        }
        var out = new Encoder();
        for (long post = firstPost; post <= lastPost; post += PostBundles.POSTS) {
            out.raw(bundles(period, post, post));
        }
        return out.toBytes();
    }

    /** Checked against the state, which has only one root for each old volume. */
    Hash pageRoot(long page) {
        return stripes.state()
                .wholeCopy(before(ArchiveSource.NONE), stripes.shelf().store(), () -> {})
                .pageRoot(page);
    }

    @Override
    public VolumeRoots roots(long volume) {
        long first = volume * Post.PAGES_PER_VOLUME;
        Contents contents = open(periods().withPage(first + Post.PAGES_PER_VOLUME - 1)).contents;
        long firstListed = contents.span().after().volumes() * Post.PAGES_PER_VOLUME;
        var roots = new VolumeRoots.Builder();
        LongStream.range(first, first + Post.PAGES_PER_VOLUME)
                .forEach(page -> roots.add(page, contents.pageRoots().get((int) (page - firstListed))));
        return roots.build().orElseThrow();
    }

    /** A statement goes backward, and learns only from each volume which it needs next. If that is the one before, it reads further ahead. */
    @Override
    public OldLines lines() {
        var lastAfter = new AtomicLong(-1);
        var askedAhead = new HashSet<Long>();
        return position -> {
            Periods periods = periods();
            return periods.reaching(position).stream()
                    .flatMap(number -> periods
                            .withLinesOf(periods.get(number).span().through().height())
                            .stream())
                    .mapToObj(number -> {
                        Period.Span span = periods.get(number).span();
                        boolean follows = lastAfter.getAndSet(span.linesAfter()) == span.linesThrough();
                        return follows
                                ? new Watched(volume(number), account -> readAhead(span, account, askedAhead))
                                : volume(number);
                    })
                    .findFirst();
        };
    }

    /** Tells whose lines are sought in it. */
    private record Watched(SortedGroups volume, LongConsumer onAccount) implements SortedGroups {
        @Override
        public Optional<LineGroup> reaching(long account, long position) {
            onAccount.accept(account);
            return volume.reaching(account, position);
        }

        @Override
        public Optional<LineGroup> firstOf(long account) {
            return volume.firstOf(account);
        }

        @Override
        public OptionalLong positionOf(long account, long number) {
            onAccount.accept(account);
            return volume.positionOf(account, number);
        }

        @Override
        public Iterator<LineGroup> groups() {
            return volume.groups();
        }
    }

    /** What it reads is found among the shared ranges. A failure shows when the statement gets there. */
    private void readAhead(Period.Span from, long account, Set<Long> asked) {
        Periods periods = periods();
        Stream.iterate(
                        periods.withLinesOf(from.linesAfter()),
                        OptionalLong::isPresent,
                        number -> periods.withLinesOf(
                                periods.get(number.getAsLong()).span().linesAfter()))
                .limit(VOLUMES_READ_AHEAD)
                .map(OptionalLong::getAsLong)
                .filter(asked::add)
                .forEach(number ->
                        CompletableFuture.runAsync(() -> volume(number).reaching(account, Long.MAX_VALUE), aside));
    }

    private SortedGroups volume(long number) {
        Opened period = open(OptionalLong.of(number));
        return LineStream.open(
                period.contents.section(Section.Kind.LINES).index(),
                (_, offset, length) ->
                        Optional.of(await(read(period, Section.Kind.LINES, new BlockBundles.Extent(offset, length)))));
    }

    private Periods periods() {
        return stripes.state().periods();
    }

    /** If no seat has the sealed edition of a doubted period, one that this seat has restored from a backup still gives most of it. */
    private Opened open(OptionalLong number) {
        try {
            return openSealed(number);
        } catch (ArchivedException lacking) {
            return number.stream()
                    .filter(this::isDoubted)
                    .boxed()
                    .flatMap(doubted -> stripes.shelf().headsOf(doubted).entrySet().stream()
                            .filter(own -> own.getValue()
                                    .contents()
                                    .span()
                                    .equals(periods().get(doubted).span())))
                    .findFirst()
                    .map(own -> new Opened(own.getKey(), own.getValue().contents()))
                    .orElseThrow(() -> lacking);
        }
    }

    private boolean isDoubted(long number) {
        return periods()
                .get(number)
                .isDoubtedIn(stripes.state().lineage().newest().roster());
    }

    private Opened openSealed(OptionalLong number) {
        Hash digest = number.stream()
                .boxed()
                .flatMap(found -> periods().get(found).seal().stream())
                .findFirst()
                .orElseThrow(() -> new ArchivedException("it is not sealed"))
                .digest();
        return opened.get(digest, () -> new Opened(digest, await(stripes.contents(number.getAsLong(), digest))));
    }

    private CompletableFuture<byte[]> read(Opened period, Section.Kind kind, BlockBundles.Extent extent) {
        var key = new Key(period.digest, kind, extent);
        return ranges.get(key)
                .filter(shared -> !shared.isCompletedExceptionally())
                .orElseGet(() -> {
                    onRead.accept(extent.length());
                    CompletableFuture<byte[]> bytes =
                            stripes.read(period.contents.period(), period.contents.section(kind), extent);
                    return extent.length() <= SHARED_BYTES ? ranges.put(key, bytes) : bytes;
                });
    }

    private <T> T await(CompletableFuture<T> answer) {
        if (!answer.isDone()) {
            waiter.await(answer);
        }
        if (!answer.isDone()) {
            throw new ArchivedException("the seats are too slow");
        }
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw new ArchivedException(
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()));
        }
    }
}
