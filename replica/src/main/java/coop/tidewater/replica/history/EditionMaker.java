package coop.tidewater.replica.history;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STRETCH_PATIENCE_MILLIS;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.history.BorrowedCopy;
import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.LostTextsException;
import coop.tidewater.ledger.history.PeriodCoder;
import coop.tidewater.ledger.history.PostBundles;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.SectionWriter;
import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.history.WholeCopy;
import coop.tidewater.ledger.shards.Shard;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.state.Ranges;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Codes an open edition and stores this seat's shards of it. */
final class EditionMaker {
    private static final int BYTES_FETCHED_AT_ONCE = 4 << 20;

    /** By then the ledger has asked for those lines a block at a time, too. */
    private static final int LINES_PATIENCE_MILLIS = STRETCH_PATIENCE_MILLIS + STALL_MILLIS;

    private final Stripes stripes;
    private final Mender mender;
    private final HistoryEffects effects;
    private final RandomGenerator random;
    private CompletableFuture<?> borrowed = CompletableFuture.completedFuture(true);
    private long awaitedLinesHeight;
    private long awaitedLinesMillis;

    EditionMaker(Stripes stripes, Mender mender, HistoryEffects effects, RandomGenerator random) {
        this.random = random;
        this.stripes = stripes;
        this.mender = mender;
        this.effects = effects;
    }

    /** Says whether it has just begun to {@linkplain #derivesLines derive lines}. */
    boolean tick() {
        boolean derivedLines = derivesLines();
        long height = stripes.state().awaitedLinesHeight();
        awaitedLinesMillis =
                height > 0 && height == awaitedLinesHeight ? awaitedLinesMillis + Reconciler.TICK_MILLIS : 0;
        awaitedLinesHeight = height;
        return derivesLines() && !derivedLines;
    }

    /** If no peer gives the lines that a snapshot skipped, they are made from the blocks. Their seal then releases them, which ends the wait. */
    boolean derivesLines() {
        return awaitedLinesMillis > LINES_PATIENCE_MILLIS;
    }

    /** From the whole copy. */
    CompletableFuture<Holding> first(long number, Period.Span span, Period.Edition edition, boolean mayImport) {
        SealingView state = stripes.state();
        boolean isReleased = span.beginsWithin(state.released());
        boolean isImport = mayImport && (isReleased || (span.hasLines() && derivesLines()));
        long awaited = awaitedLinesHeight;
        // An import can take hours, and once the others have sealed it, its shards are had far sooner from them.
        Runnable rest = !isImport
                ? effects::rest
                : () -> {
                    effects.rest();
                    stillOpen(number, edition);
                    if (!isReleased && state.awaitedLinesHeight() != awaited) {
                        throw new NotHeldException("lines that a peer has begun to give");
                    }
                };
        WholeCopy whole = state.wholeCopy(
                isImport ? effects.archives() : ArchiveSource.NONE,
                stripes.shelf().store(),
                rest);
        return code(whole, targetOf(number, placementOf(edition), rest), span, edition, isImport);
    }

    /** From whatever any seat has of it. One period at a time, since all of it is in memory. */
    CompletableFuture<Holding> borrowing(long number, Period.Span span, Period.Edition edition) {
        WholeCopy own =
                stripes.state().wholeCopy(ArchiveSource.NONE, stripes.shelf().store(), effects::rest);
        CompletableFuture<Holding> coded = borrowed.thenCompose(
                        _ -> BorrowedCopy.fetch(stripes, own, number, blankedIn(number, edition), random))
                .thenCompose(whole ->
                        code(whole, targetOf(number, placementOf(edition), effects::rest), span, edition, false));
        borrowed = coded.handle((_, _) -> true);
        return coded;
    }

    private CompletableFuture<Holding> code(
            WholeCopy whole, SectionWriter.Target target, Period.Span span, Period.Edition edition, boolean isImport) {
        ShardShelf.Stamp stamp = mender.stamp(edition.height());
        return effects.work(isImport, () -> {
                    PeriodCoder.Coded coded =
                            new PeriodCoder(whole, target, span).code(blankedIn(target.period(), edition));
                    return stripes.shelf().put(new ShardShelf.Head(coded.contents(), coded.signatures(), stamp));
                })
                .thenApply(claim -> made(
                        isImport ? HistoryEffects.Happening.IMPORTED : HistoryEffects.Happening.CODED, target, claim));
    }

    /** From an earlier edition, which this seat holds. It fetches only the stripes that change. */
    CompletableFuture<Holding> again(Mender.Mended mended, Period.Edition edition) {
        ShardShelf.Head source = mended.head();
        Contents old = source.contents();
        Ranges blanked = blankedIn(old.period(), edition);
        if (!old.blanked().stream().allMatch(blanked::contains)) {
            throw new LostTextsException(
                    old.blanked().stream().filter(post -> !blanked.contains(post)),
                    old.claim().digest());
        }
        // An edition that a rescue has given up may be for a larger roster, and need more holders than this one can
        // give.
        boolean keepsPlacement = edition.keepsPlacement()
                && old.placement().shards()
                        == stripes.state()
                                .periods()
                                .get(old.period())
                                .seal()
                                .orElseThrow()
                                .claim()
                                .shards();
        ShardPlacement placement = keepsPlacement ? old.placement() : placementOf(edition);
        // Parts that do not change are not written again, so they are those of the place that was mended.
        int place = placement.equals(old.placement()) ? mended.place() : stripes.placeIn(placement);
        var target = new SectionWriter.Target(stripes.shelf(), old.period(), placement, place, effects::rest);
        if (target.place() == ShardPlacement.VACANT) {
            return CompletableFuture.completedFuture(new Holding(old.claim(), placement, place));
        }
        ShardShelf.Stamp stamp = mender.stamp(edition.height());
        return patchesFor(old, blanked)
                .thenCompose(patches -> Stripes.all(old.sections().stream()
                        .map(section -> recode(
                                section, section.kind() == Section.Kind.POSTS ? patches : new TreeMap<>(), target))
                        .toList()))
                .thenApply(sections -> {
                    var contents = new Contents(old.period(), old.span(), sections, blanked, old.pageRoots());
                    Hold.Claim claim = stripes.shelf().put(new ShardShelf.Head(contents, source.signatures(), stamp));
                    return made(HistoryEffects.Happening.RECODED, target, claim);
                });
    }

    /** By where it starts, each bundle with a text that has been erased since, without that. */
    private CompletableFuture<NavigableMap<Long, byte[]>> patchesFor(Contents old, Ranges blanked) {
        var bundles = new PostBundles(old);
        var patches = new TreeMap<Long, byte[]>();
        return Stripes.all(blanked.stream()
                        .filter(post -> !old.blanked().contains(post))
                        .map(post -> post - post % PostBundles.POSTS)
                        .distinct()
                        .mapToObj(post -> stripes.read(
                                        old.period(), old.section(Section.Kind.POSTS), bundles.bundleOf(post))
                                .thenAccept(bytes -> patches.put(
                                        bundles.bundleOf(post).start(),
                                        PostBundles.blank(bytes, post, blanked::contains))))
                        .toList())
                .thenApply(_ -> patches);
    }

    private CompletableFuture<Section> recode(
            Section old, NavigableMap<Long, byte[]> patches, SectionWriter.Target target) {
        boolean staysInPlace = target.placement().equals(old.placement());
        if (staysInPlace && patches.isEmpty()) {
            return CompletableFuture.completedFuture(old);
        }
        var writer = new SectionWriter(target, old.kind(), Optional.empty());
        // A power of two, so that a step's stripes are in one part.
        int atOnce =
                Integer.highestOneBit(Math.clamp(BYTES_FETCHED_AT_ONCE / old.startOf(1), 1, Section.STRIPES_PER_PART));
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        for (List<Integer> some : IntStream.range(0, old.roots().size())
                .boxed()
                .gather(Gatherers.windowFixed(atOnce))
                .toList()) {
            steps = steps.thenCompose(_ -> {
                byte[] own =
                        stripes.shelf().part(target.period(), old.nameOf(some.getFirst() / Section.STRIPES_PER_PART));
                return Stripes.all(some.stream()
                                .map(stripe -> unchanged(own, old, stripe, patches, target)
                                        .map(shard -> CompletableFuture.<Runnable>completedFuture(
                                                () -> writer.keep(old.stripe(stripe), shard)))
                                        .orElseGet(() -> stripes.whole(target.period(), old, stripe)
                                                .thenApply(reader -> () ->
                                                        writer.write(patched(reader.bytes(), old, stripe, patches)))))
                                .toList())
                        .thenAccept(inOrder -> inOrder.forEach(Runnable::run));
            });
        }
        return steps.thenApply(_ -> writer.finish(old.index()));
    }

    private static Optional<Shard> unchanged(
            byte[] part, Section old, int stripe, NavigableMap<Long, byte[]> patches, SectionWriter.Target target) {
        return target.placement().equals(old.placement())
                        && overlapping(patches, old, stripe).isEmpty()
                ? old.stripe(stripe)
                        .shardIn(part, old.offsetInPart(stripe), old.shardAt(target.place(), target.period(), stripe))
                : Optional.empty();
    }

    private static Map<Long, byte[]> overlapping(NavigableMap<Long, byte[]> patches, Section section, int stripe) {
        long start = section.startOf(stripe);
        Map.Entry<Long, byte[]> before = patches.lowerEntry(start);
        boolean reachesIn = before != null && before.getKey() + before.getValue().length > start;
        return patches.subMap(before != null && reachesIn ? before.getKey() : start, section.startOf(stripe + 1));
    }

    private static byte[] patched(byte[] bytes, Section section, int stripe, NavigableMap<Long, byte[]> patches) {
        overlapping(patches, section, stripe).forEach((start, patch) -> {
            int offset = (int) (start - section.startOf(stripe));
            int skipped = Math.max(0, -offset);
            System.arraycopy(
                    patch, skipped, bytes, offset + skipped, Math.min(patch.length, bytes.length - offset) - skipped);
        });
        return bytes;
    }

    /** The erasures are read before the late ones among them, so none that comes in between can be taken for an early one. */
    private Ranges blankedIn(long number, Period.Edition edition) {
        Periods periods = stripes.state().periods();
        long[] erased = stripes.state().erasedIn(periods.get(number).span()).toArray();
        Ranges late = stillOpen(number, edition).lateErasures();
        return Ranges.of(LongStream.of(erased).filter(post -> !late.contains(post)));
    }

    private Period.Edition stillOpen(long number, Period.Edition edition) {
        return stripes.state()
                .periods()
                .get(number)
                .open()
                .filter(open -> open.height() == edition.height())
                .orElseThrow(() -> new NotHeldException("an edition that has closed"));
    }

    private ShardPlacement placementOf(Period.Edition edition) {
        return ShardPlacement.of(stripes.state()
                .lineage()
                .committee(edition.epoch())
                .orElseThrow()
                .roster());
    }

    private SectionWriter.Target targetOf(long number, ShardPlacement placement, Runnable rest) {
        return new SectionWriter.Target(stripes.shelf(), number, placement, stripes.placeIn(placement), rest);
    }

    private Holding made(HistoryEffects.Happening how, SectionWriter.Target target, Hold.Claim claim) {
        effects.note(how, target.period(), "");
        return new Holding(claim, target.placement(), target.place());
    }
}
