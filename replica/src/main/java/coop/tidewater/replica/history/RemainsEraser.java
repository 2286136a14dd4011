package coop.tidewater.replica.history;

import coop.tidewater.ledger.history.BlockBundles;
import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.PostBundles;
import coop.tidewater.ledger.history.Salvage;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.shards.ShardRemains;
import coop.tidewater.ledger.shards.Stripe;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.replica.host.Clock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes erased texts out of what is left of a lost period, which no new edition can replace. It strikes out each cell of this seat's that
 * has some of such a text's bundle, or is parity of it. The other posts in that stripe go to the {@link Salvage} first. All else stays, to be read or to be joined
 * with a backup.
 */
final class RemainsEraser {
    /** A doubted period counts as lost once it could not be read for an hour, though the ledger moved on between all tries. */
    private static final int PROBE_MILLIS = 600_000;

    private static final int PROBES_UNTIL_LOST = 7;

    /** What is known of a doubted seal. */
    private static final class Watch {
        final long sealedHeight;
        Optional<Contents> contents = Optional.empty();

        /** The erased posts around which it has salvaged. */
        Ranges erased = Ranges.NONE;

        int failures;
        long probedHeight;
        long probeMillis;

        Watch(long sealedHeight) {
            this.sealedHeight = sealedHeight;
        }
    }

    private final Stripes stripes;
    private final SealingView state;
    private final ShardShelf shelf;
    private final ShelfSurvey survey;
    private final EditionSweeper sweeper;
    private final Clock clock;
    private final Map<Long, Watch> watches = new HashMap<>();

    /** The lost periods that have been probed since their texts were last looked at. */
    private final Set<Long> due = new TreeSet<>();

    private CompletableFuture<?> probe = CompletableFuture.completedFuture(true);
    private long last;

    RemainsEraser(Stripes stripes, ShelfSurvey survey, EditionSweeper sweeper, Clock clock) {
        this.sweeper = sweeper;
        this.stripes = stripes;
        this.state = stripes.state();
        this.shelf = stripes.shelf();
        this.survey = survey;
        this.clock = clock;
    }

    /** @param mayWrite whether nothing else is writing that period's files */
    void tick(LongPredicate mayWrite) {
        if (probe.isDone()) {
            survey.doubtedAfter(last).ifPresent(this::probeIfDue);
        }
        for (long number : List.copyOf(due)) {
            if (mayWrite.test(number)) {
                due.remove(number);
                lost(number).ifPresent(watch -> erase(number, watch));
            }
        }
    }

    private void probeIfDue(long number) {
        last = number;
        Period period = state.periods().get(number);
        if (!period.isDoubtedIn(state.lineage().newest().roster())) {
            watches.remove(number);
            return;
        }
        Period.Seal seal = period.seal().orElseThrow();
        Watch watch = watchOf(number).orElseGet(() -> new Watch(seal.height()));
        if (clock.nowMillis() < watch.probeMillis
                || state.certified().height() == watch.probedHeight
                || state.erasedIn(period.span()).findAny().isEmpty()) {
            return;
        }
        watches.put(number, watch);
        watch.probeMillis = clock.nowMillis() + PROBE_MILLIS;
        watch.probedHeight = state.certified().height();
        probe = stripes.contents(number, seal.digest())
                .thenCompose(contents -> {
                    watch.contents = Optional.of(contents);
                    return read(contents, survey.isLost(number));
                })
                .handle((_, failure) -> failure == null ? 0 : watch.failures + 1)
                .thenCompose(failures -> {
                    watch.failures = failures;
                    if (failures < PROBES_UNTIL_LOST) {
                        watch.contents = Optional.empty();
                        return CompletableFuture.completedFuture(false);
                    }
                    watch.erased = Ranges.of(state.erasedIn(period.span()));
                    return salvage(watch).thenApply(_ -> due.add(number));
                });
    }

    /** Again at every probe, since a seat that was away may have come back. */
    private CompletableFuture<?> salvage(Watch watch) {
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        if (watch.contents.isPresent()) {
            var salvage = new Salvage(stripes, watch.contents.get());
            for (int stripe :
                    stripesWith(watch.erased, watch.contents.get()).stream().toArray()) {
                steps = steps.thenCompose(_ -> salvage.takeFrom(stripe));
            }
        }
        return steps;
    }

    /** Up to the first stripe that fails. Lost disks cost all stripes of a section alike, so its last one is a fair sample. */
    private CompletableFuture<?> read(Contents edition, boolean everyStripe) {
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        for (Section section : edition.sections()) {
            int count = section.roots().size();
            for (int stripe : IntStream.range(everyStripe ? 0 : Math.max(0, count - 1), count)
                    .toArray()) {
                steps = steps.thenCompose(_ -> stripes.whole(edition.period(), section, stripe));
            }
        }
        return steps;
    }

    private Optional<Watch> watchOf(long number) {
        return Optional.ofNullable(watches.get(number))
                .filter(watch -> watch.sealedHeight
                        == state.periods().get(number).seal().orElseThrow().height());
    }

    private Optional<Watch> lost(long number) {
        return watchOf(number).filter(watch -> watch.failures >= PROBES_UNTIL_LOST);
    }

    /** Nobody can say what a part holds that belongs to no known edition, so it goes. Each try to code the period may leave some. */
    private void erase(long number, Watch watch) {
        var editions = new TreeMap<Hash, Contents>();
        shelf.headsOf(number).forEach((digest, head) -> editions.put(digest, head.contents()));
        watch.contents.ifPresent(found -> editions.put(found.claim().digest(), found));
        watch.contents = Optional.empty();
        if (!sweeper.awaitsAHeadOf(number)) {
            shelf.keepOnly(number, editions.values());
        }
        editions.values().forEach(edition -> erase(watch.erased, edition));
    }

    private void erase(Ranges erased, Contents edition) {
        new Salvage(stripes, edition).blank();
        Section posts = edition.section(Section.Kind.POSTS);
        stripesWith(erased, edition).stream()
                .forEach(stripe -> shelf.dropWhole(edition.period(), posts.stripe(stripe)));
        Map<Integer, BitSet> tainted = rowsTellingOf(erased, edition);
        for (int part = 0; part < posts.parts(); part++) {
            int[] ofPart = posts.stripesOf(part).filter(tainted::containsKey).toArray();
            if (ofPart.length == 0) {
                continue;
            }
            Hash name = posts.nameOf(part);
            Optional<byte[]> readable = shelf.readablePart(edition.period(), name);
            byte[] bytes =
                    readable.orElseGet(() -> shelf.part(edition.period(), name)).clone();
            for (int stripe : ofPart) {
                strikeOut(tainted.getOrDefault(stripe, new BitSet()), edition, stripe, bytes);
            }
            if (readable.isPresent() && bytes.length > 0) {
                shelf.putPart(edition.period(), name, bytes);
            } else if (bytes.length > 0) {
                shelf.putSpare(edition.period(), name, bytes);
            } else if (readable.isPresent()) {
                shelf.dropSpare(edition.period(), name);
            }
        }
    }

    /** Nobody can say what a damaged shard tells, so all of it goes. */
    private void strikeOut(BitSet rows, Contents edition, int number, byte[] part) {
        Section posts = edition.section(Section.Kind.POSTS);
        Stripe stripe = posts.stripe(number);
        int start = Math.min(part.length, posts.offsetInPart(number));
        byte[] left = ShardRemains.in(stripe, part, start, ownShardOf(edition, number))
                .map(remains -> remains.bytesWithout(rows::get))
                .orElseGet(() -> new byte[stripe.layout().storedBytes()]);
        System.arraycopy(left, 0, part, start, Math.min(left.length, part.length - start));
    }

    private int ownShardOf(Contents edition, int stripe) {
        return edition.section(Section.Kind.POSTS)
                .shardAt(stripes.placeIn(edition.placement()), edition.period(), stripe);
    }

    /** The stripes of that edition's posts whose shards no repair is to bring back. */
    Set<Integer> givenUpIn(Contents edition, Hash digest) {
        return lost(edition.period())
                .filter(_ -> state.periods()
                        .get(edition.period())
                        .seal()
                        .orElseThrow()
                        .digest()
                        .equals(digest))
                .map(_ -> rowsTellingOf(Ranges.of(state.erasedIn(edition.span())), edition)
                        .keySet())
                .orElse(Set.of());
    }

    /** By stripe, those in which this seat's cell tells anything of these texts. A stripe with none is left out. */
    private Map<Integer, BitSet> rowsTellingOf(Ranges erased, Contents edition) {
        Section posts = edition.section(Section.Kind.POSTS);
        var found = new HashMap<Integer, BitSet>();
        bundlesWith(erased, edition)
                .forEach(bundle -> posts.stripesWith(bundle)
                        .forEach(stripe -> posts.rowsTellingOf(bundle, stripe, ownShardOf(edition, stripe))
                                .forEach(row -> found.computeIfAbsent(stripe, _ -> new BitSet())
                                        .set(row))));
        return found;
    }

    static BitSet stripesWith(Ranges erased, Contents edition) {
        var found = new BitSet();
        bundlesWith(erased, edition)
                .flatMapToInt(edition.section(Section.Kind.POSTS)::stripesWith)
                .forEach(found::set);
        return found;
    }

    private static Stream<BlockBundles.Extent> bundlesWith(Ranges erased, Contents edition) {
        return erased.stream()
                .filter(post -> !edition.blanked().contains(post))
                .mapToObj(new PostBundles(edition)::bundleOf);
    }
}
