package coop.tidewater.ledger.history;

import coop.tidewater.ledger.lines.LineStream;
import coop.tidewater.ledger.lines.SortedGroups;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Reads a period from whatever editions of it the seats have, as after they have restored backups of different times.
 *
 * <p>Editions that were made from each other by erasures are a <em>family</em>, and differ only in the stripes with those texts. Only
 * the sealed edition's digest is certified, so blocks are checked by their certificates, and posts by their pages' roots. Lines cannot be
 * checked here, and are taken only from a family that is vouched for.
 */
public final class Remnants {
    record Edition(Contents contents, Hash digest, Set<Integer> holders) {}

    /** Of a family that nobody vouches for. A liar could name any size. */
    private static final long MAX_UNVOUCHED_BYTES = 256 << 20;

    private final Stripes stripes;
    private final long period;
    private final Optional<Hash> sealed;

    /** The editions of each, the most credible first. */
    private final List<List<Edition>> families;

    private Remnants(Stripes stripes, long period, List<Edition> editions) {
        this.stripes = stripes;
        this.period = period;
        Period wanted = stripes.state().periods().get(period);
        this.sealed = wanted.seal().map(Period.Seal::digest);
        this.families = editions.stream()
                .filter(edition -> edition.contents.period() == period
                        && edition.contents.span().equals(wanted.span()))
                .sorted(Comparator.comparing(this::isKnown)
                        .thenComparingInt(edition -> edition.holders.size())
                        .reversed())
                .collect(Collectors.groupingBy(
                        edition -> edition.contents.family(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(family -> isVouchedFor(family)
                        || family.getFirst().contents.sections().stream()
                                .allMatch(section -> section.bytes() <= MAX_UNVOUCHED_BYTES))
                .toList();
    }

    private boolean isKnown(Edition edition) {
        return edition.holders.contains(stripes.self()) || sealed.equals(Optional.of(edition.digest));
    }

    /** By this seat's own disk, by the seal, or by more seats than can be lying. */
    private boolean isVouchedFor(List<Edition> family) {
        return isKnown(family.getFirst())
                || family.stream()
                                .flatMap(edition -> edition.holders.stream())
                                .distinct()
                                .count()
                        > stripes.state().lineage().newest().roster().tolerated();
    }

    /** @param random orders the editions that are equally credible, so that a forged one does not spoil every try */
    public static CompletableFuture<Remnants> survey(Stripes stripes, long period, RandomGenerator random) {
        var seats = new ArrayList<>(stripes.everySeat());
        seats.add(stripes.self());
        return Stripes.all(seats.stream()
                        .map(seat -> stripes.ask(
                                seat,
                                new ShardQuestion.Editions(period),
                                bytes -> Optional.of(ShardQuestion.Editions.decodeAnswer(bytes))))
                        .toList())
                .thenApply(answers -> {
                    var editions = new TreeMap<Hash, Edition>();
                    for (int index = 0; index < seats.size(); index++) {
                        for (Contents contents : answers.get(index).orElse(List.of())) {
                            editions.computeIfAbsent(
                                            Hash.of(contents.bytes()),
                                            digest -> new Edition(contents, digest, new TreeSet<>()))
                                    .holders
                                    .add(seats.get(index));
                        }
                    }
                    var shuffled = new ArrayList<>(editions.values());
                    Collections.shuffle(shuffled, random);
                    return new Remnants(stripes, period, shuffled);
                });
    }

    CompletableFuture<List<Block>> blocks() {
        return Stripes.firstOf(period, families, family -> {
            Contents contents = family.getFirst().contents;
            List<BlockBundles.Place> places = new BlockBundles(contents).blocks();
            return all(contents, Section.Kind.OUTLINES)
                    .thenCompose(outlines -> all(contents, Section.Kind.BODIES).thenCompose(bodies -> {
                        var unsigned = new LinkedHashMap<BlockHeader, byte[]>();
                        places.forEach(place -> unsigned.put(
                                BlockHeader.decode(new Decoder(cut(outlines, place.outline()))),
                                cut(bodies, place.body())));
                        return Stripes.firstOf(
                                period, family, edition -> stripes.signed(contents, edition.digest, unsigned));
                    }));
        });
    }

    CompletableFuture<SortedGroups> lines() {
        return Stripes.firstOf(
                period, families.stream().filter(this::isVouchedFor).toList(), family -> {
                    Contents contents = family.getFirst().contents;
                    return all(contents, Section.Kind.LINES)
                            .thenApply(bytes -> LineStream.open(
                                    contents.section(Section.Kind.LINES).index(),
                                    (_, offset, length) ->
                                            Optional.of(cut(bytes, new BlockBundles.Extent(offset, length)))));
                });
    }

    /**
     * Those of which it finds every text that is not blanked.
     *
     * @param roots of the period's pages
     */
    CompletableFuture<Map<Long, WholePage>> pages(Map<Long, Hash> roots, Ranges blanked) {
        var found = new HashMap<Long, PostBundles.Bundle>();
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        for (List<Edition> family : families) {
            steps = steps.thenCompose(_ -> found.size() * PostBundles.POSTS == roots.size() * Post.PER_PAGE
                            ? CompletableFuture.completedFuture(Map.of())
                            : new MixedPosts(stripes, family, roots, blanked).read())
                    .thenAccept(found::putAll)
                    .handle((_, _) -> true);
        }
        for (List<Edition> family : families) {
            steps = steps.thenCompose(_ -> addSingly(found, family, roots, blanked))
                    .handle((_, _) -> true);
        }
        return steps.thenApply(_ -> roots.keySet().stream()
                .filter(page -> firstPostsOn(page).allMatch(found::containsKey))
                .collect(Collectors.toMap(
                        page -> page,
                        page -> PostBundles.page(firstPostsOn(page).mapToObj(found::get)))));
    }

    /**
     * A stripe of which cells have been struck out may never be whole again, though each of its bundles is in the other cells or has been
     * salvaged. It ends with the first that is nowhere.
     */
    private CompletableFuture<?> addSingly(
            Map<Long, PostBundles.Bundle> found, List<Edition> family, Map<Long, Hash> roots, Ranges blanked) {
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        for (Map.Entry<Long, Hash> page : roots.entrySet()) {
            for (long first : firstPostsOn(page.getKey())
                    .filter(post -> !found.containsKey(post))
                    .toArray()) {
                steps = steps.thenCompose(_ -> Stripes.firstOf(
                                period, family, edition -> bundleIn(edition.contents, first, page.getValue(), blanked)))
                        .thenAccept(bundle -> found.put(first, bundle));
            }
        }
        return steps;
    }

    private CompletableFuture<PostBundles.Bundle> bundleIn(Contents edition, long first, Hash root, Ranges blanked) {
        return stripes.read(period, edition.section(Section.Kind.POSTS), new PostBundles(edition).bundleOf(first))
                .exceptionallyCompose(_ -> new Salvage(stripes, edition).bundleOf(first, root))
                .thenApply(bytes -> Optional.of(Decoder.whole(bytes, in -> PostBundles.Bundle.decode(in, first)))
                        .filter(bundle -> bundle.isOn(root) && bundle.hasAllTextsBut(blanked))
                        .orElseThrow(() -> new ShardsLackingException(period, false)));
    }

    private static LongStream firstPostsOn(long page) {
        return LongStream.iterate(
                page * Post.PER_PAGE, post -> post / Post.PER_PAGE == page, post -> post + PostBundles.POSTS);
    }

    private CompletableFuture<byte[]> all(Contents contents, Section.Kind kind) {
        Section section = contents.section(kind);
        return stripes.read(period, section, new BlockBundles.Extent(0, Math.toIntExact(section.bytes())));
    }

    private static byte[] cut(byte[] section, BlockBundles.Extent extent) {
        return Arrays.copyOfRange(section, (int) extent.start(), (int) Math.min(section.length, extent.end()));
    }
}
