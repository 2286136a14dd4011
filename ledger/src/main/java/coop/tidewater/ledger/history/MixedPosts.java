package coop.tidewater.ledger.history;

import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.ledger.shards.MixedStripe;
import coop.tidewater.ledger.shards.Stripe;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads the posts of one family of {@link Remnants}. Where its editions differ, it decodes all their shards of the stripe together.
 *
 * <p>They differ only in erased texts, but where those lie is written in the bundles themselves. So a bundle with an erasure first counts as
 * different throughout. Once its records have been decoded and proved, only those texts do, and the next pass may decode more.
 */
final class MixedPosts {
    private static final int COMMON_VARIANT = 0;

    private final Stripes stripes;
    private final List<Remnants.Edition> editions;
    private final Map<Long, Hash> roots;
    private final Ranges blanked;
    private final long period;
    private final Section section;
    private final PostBundles places;
    private final byte[] bytes;

    /** By stripe and edition, of the stripes that differ. */
    private final Map<Integer, List<List<Cell>>> cells = new TreeMap<>();

    /** By their first posts. Their records are true, whatever their texts are. */
    private final Map<Long, PostBundles.Bundle> proved = new HashMap<>();

    MixedPosts(Stripes stripes, List<Remnants.Edition> editions, Map<Long, Hash> roots, Ranges blanked) {
        Contents any = editions.getFirst().contents();
        this.stripes = stripes;
        this.editions = editions;
        this.roots = roots;
        this.blanked = blanked;
        this.period = any.period();
        this.section = any.section(Section.Kind.POSTS);
        this.places = new PostBundles(any);
        this.bytes = new byte[Math.toIntExact(section.bytes())];
    }

    /** By their first posts, the bundles that have every text which is not blanked. */
    CompletableFuture<Map<Long, PostBundles.Bundle>> read() {
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        for (int stripe : IntStream.range(0, section.roots().size()).toArray()) {
            steps = steps.thenCompose(_ -> fetch(stripe));
        }
        return steps.thenApply(_ -> {
            for (int known = -1; known < proved.size(); ) {
                known = proved.size();
                cells.forEach(this::decode);
                places.firstPostsBetween(0, bytes.length).forEach(this::prove);
            }
            var whole = new HashMap<>(proved);
            whole.values().removeIf(bundle -> !bundle.hasAllTextsBut(blanked));
            return whole;
        });
    }

    private CompletableFuture<?> fetch(int stripe) {
        if (editions.stream()
                .allMatch(edition -> postsOf(edition).stripe(stripe).equals(section.stripe(stripe)))) {
            return stripes.whole(period, section, stripe).thenAccept(reader -> put(stripe, reader.bytes()));
        }
        return Stripes.all(editions.stream()
                        .map(edition -> Stripes.all(edition.holders().stream()
                                        .map(seat -> cellsOf(seat, postsOf(edition), stripe))
                                        .toList())
                                .thenApply(bySeat ->
                                        bySeat.stream().flatMap(List::stream).toList()))
                        .toList())
                .thenAccept(byEdition -> cells.put(stripe, byEdition));
    }

    private static Section postsOf(Remnants.Edition edition) {
        return edition.contents().section(Section.Kind.POSTS);
    }

    private CompletableFuture<List<Cell>> cellsOf(int seat, Section posts, int number) {
        int place = stripes.state().ownersOf(posts.placement()).indexOf(seat);
        if (place == ShardPlacement.VACANT) {
            return CompletableFuture.completedFuture(List.of());
        }
        Stripe stripe = posts.stripe(number);
        ShardQuestion question = Stripes.questionFor(
                        period, posts, number, (1 << stripe.layout().rows()) - 1)
                .of(posts.shardAt(place, period, number));
        return stripes.ask(seat, question, answer -> Optional.of(Cell.decodeAll(answer)))
                .thenApply(given ->
                        given.orElse(List.of()).stream().filter(stripe::has).toList());
    }

    private void put(int stripe, byte[] decoded) {
        System.arraycopy(decoded, 0, bytes, (int) section.startOf(stripe), decoded.length);
    }

    private void decode(int stripe, List<List<Cell>> byEdition) {
        var versions = new ArrayList<MixedStripe.Version>();
        for (int edition = 0; edition < editions.size(); edition++) {
            int[] variants = variantsOf(edition, stripe);
            versions.add(new MixedStripe.Version(byEdition.get(edition), offset -> variants[offset]));
        }
        put(stripe, MixedStripe.decode(section.stripe(stripe).layout(), versions));
    }

    private int[] variantsOf(int edition, int stripe) {
        var variants = new int[section.stripe(stripe).layout().bytes()];
        long start = section.startOf(stripe);
        for (long first :
                places.firstPostsBetween(start, start + variants.length).toArray()) {
            BlockBundles.Extent extent = places.bundleOf(first);
            PostBundles.Bundle bundle = proved.get(first);
            if (bundle == null) {
                List<List<Long>> blanks = editions.stream()
                        .map(each -> PostBundles.postsFrom(first)
                                .filter(each.contents().blanked()::contains)
                                .boxed()
                                .toList())
                        .toList();
                fill(variants, extent.start() - start, extent.length(), blanks.indexOf(blanks.get(edition)));
                continue;
            }
            List<BlockBundles.Extent> texts = bundle.texts();
            for (int place = 0; place < texts.size(); place++) {
                boolean isBlank = editions.get(edition).contents().blanked().contains(first + place);
                fill(
                        variants,
                        extent.start() + texts.get(place).start() - start,
                        texts.get(place).length(),
                        isBlank ? MixedStripe.ZERO : COMMON_VARIANT);
            }
        }
        return variants;
    }

    /** As far as that lies within them. */
    private static void fill(int[] variants, long from, int length, int variant) {
        Arrays.fill(
                variants, Math.clamp(from, 0, variants.length), Math.clamp(from + length, 0, variants.length), variant);
    }

    private void prove(long first) {
        BlockBundles.Extent extent = places.bundleOf(first);
        Hash root = Objects.requireNonNull(roots.get(first / Post.PER_PAGE));
        Stripes.checked(
                        Arrays.copyOfRange(bytes, (int) extent.start(), (int) extent.end()),
                        decoded -> Optional.of(Decoder.whole(decoded, in -> PostBundles.Bundle.decode(in, first))))
                .filter(bundle -> bundle.isOn(root))
                .ifPresent(bundle -> proved.put(first, bundle));
    }
}
