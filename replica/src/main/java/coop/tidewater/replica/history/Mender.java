package coop.tidewater.replica.history;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.history.BlockBundles;
import coop.tidewater.ledger.history.BlockSignatures;
import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.PeriodCoder;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.SectionWriter;
import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.shards.Shard;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes this seat hold an edition whose digest is known. It checks every shard that is stored, and gets only the others. */
final class Mender {
    /** To rebuild a shard takes so many times its bytes. Above this it is worth asking a peer to do it. */
    private static final int MAX_DATA_SHARDS_REBUILT_ALONE = 2;

    private static final int HELPERS_TRIED_FIRST = 4;

    /** @param place whose shards it has checked, or {@link ShardPlacement#VACANT} */
    record Mended(ShardShelf.Head head, int place) {
        Holding holding() {
            return new Holding(head.contents().claim(), head.contents().placement(), place);
        }
    }

    private record Standby(Hash digest, int place, CompletableFuture<ShardShelf> shelf) {}

    private final Stripes stripes;
    private final ShardShelf shelf;
    private final HistoryEffects effects;
    private final RemainsEraser remains;
    private final ShelfSurvey survey;
    private final RandomGenerator random;

    /** The last period that it has coded for a peer. */
    private @Nullable Standby standby;

    Mender(Stripes stripes, HistoryEffects effects, RemainsEraser remains, ShelfSurvey survey, RandomGenerator random) {
        this.survey = survey;
        this.remains = remains;
        this.stripes = stripes;
        this.shelf = stripes.shelf();
        this.effects = effects;
        this.random = random;
    }

    /** @param height of the edition or the seal for which it is stored */
    ShardShelf.Stamp stamp(long height) {
        return new ShardShelf.Stamp(stripes.state().lineage().branch().number(), height);
    }

    /** It looks its place up once, since the roster can change while it works. */
    CompletableFuture<Mended> mend(long period, Hash digest, long height) {
        Optional<ShardShelf.Head> stored = shelf.storedHead(period, digest);
        if (stored.isPresent()) {
            int place = stripes.placeIn(stored.get().contents().placement());
            return mendParts(stored.get().contents(), digest, place, true)
                    .thenApply(_ -> new Mended(stored.get(), place));
        }
        ShardShelf.Stamp stamp = stamp(height);
        return stripes.contents(period, digest).thenCompose(contents -> {
            int place = stripes.placeIn(contents.placement());
            return codeTowards(contents, shelf, place)
                    .thenCompose(own -> mendParts(contents, digest, place, false)
                            .thenCompose(_ -> signatures(contents, digest, own)))
                    .thenApply(signatures -> {
                        var head = new ShardShelf.Head(contents, signatures, stamp);
                        shelf.put(head);
                        return new Mended(head, place);
                    });
        });
    }

    private CompletableFuture<List<BlockSignatures>> codeTowards(Contents contents, ShardShelf onto, int place) {
        var target = new SectionWriter.Target(onto, contents.period(), contents.placement(), place, effects::rest);
        return effects.work(
                false,
                () -> new PeriodCoder(
                                stripes.state().wholeCopy(ArchiveSource.NONE, onto.store(), effects::rest),
                                target,
                                contents.span())
                        .codeTowards(contents));
    }

    private CompletableFuture<?> mendParts(Contents contents, Hash digest, int place, boolean hasHead) {
        var failures = new ArrayList<CompletableFuture<Boolean>>();
        CompletableFuture<?> last = CompletableFuture.completedFuture(true);
        for (Section section : contents.sections()) {
            Set<Integer> givenUp =
                    section.kind() == Section.Kind.POSTS ? remains.givenUpIn(contents, digest) : Set.of();
            for (int part = 0; part < section.parts() && place != ShardPlacement.VACANT; part++) {
                var asked = new ShardQuestion.Rebuilt(
                        contents.period(), digest, section.kind(), part * Section.STRIPES_PER_PART, place);
                // A stripe that is lost must not keep the later ones from being mended.
                failures.add(last.thenCompose(_ -> mendPart(section, asked, givenUp, hasHead)));
                last = failures.getLast().exceptionally(_ -> false);
            }
        }
        return Stripes.all(failures);
    }

    /** @param first names the part's first shard */
    private CompletableFuture<Boolean> mendPart(
            Section section, ShardQuestion.Rebuilt first, Set<Integer> givenUp, boolean hasHead) {
        long period = first.period();
        int part = first.stripe() / Section.STRIPES_PER_PART;
        byte[] stored = shelf.part(period, section.nameOf(part));
        var sound = new HashMap<Integer, Shard>();
        var lacking = new ArrayList<ShardQuestion.Rebuilt>();
        section.stripesOf(part).filter(stripe -> !givenUp.contains(stripe)).forEach(stripe -> {
            var wanted = new ShardQuestion.Rebuilt(period, first.digest(), first.kind(), stripe, first.place());
            shardIn(stored, section, wanted)
                    .ifPresentOrElse(shard -> sound.put(stripe, shard), () -> lacking.add(wanted));
        });
        if (lacking.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        stripes.state()
                .periods()
                .get(period)
                .seal()
                .filter(seal -> seal.digest().equals(first.digest()))
                .ifPresent(seal -> {
                    boolean isHolder = seal.holders().contains(stripes.self());
                    survey.lacks(period);
                    if (isHolder) {
                        survey.owes(period);
                    }
                    // A seat that has only just been given a place has the head too, and has lost nothing.
                    if (hasHead && isHolder) {
                        effects.note(HistoryEffects.Happening.DAMAGE_FOUND, period, lacking.size() + " of its shards");
                    }
                });
        int soundBefore = sound.size();
        return Stripes.all(lacking.stream()
                        .map(wanted -> shelf.shard(Stripes.questionFor(period, section, wanted.stripe(), 0)
                                        .of(indexOf(section, wanted)))
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> fetch(section, wanted))
                                .thenApply(shard -> sound.put(wanted.stripe(), shard) == null))
                        .toList())
                .whenComplete((_, failure) -> {
                    if (sound.size() > soundBefore) {
                        store(period, section, part, sound, failure == null);
                    }
                })
                .thenApply(_ -> true);
    }

    /** Into the file as it is now: a disk or a backup may have come back while they were fetched. */
    private void store(long period, Section section, int part, Map<Integer, Shard> byStripe, boolean isWhole) {
        Hash name = section.nameOf(part);
        Optional<byte[]> readable = shelf.readablePart(period, name);
        byte[] mended = Arrays.copyOf(readable.orElseGet(() -> shelf.part(period, name)), section.bytesOf(part));
        byStripe.forEach((stripe, shard) -> {
            byte[] bytes = shard.bytes(section.stripe(stripe).layout());
            System.arraycopy(bytes, 0, mended, section.offsetInPart(stripe), bytes.length);
        });
        // Only a whole part may replace one that could not be read or found, and may yet be sound.
        if (isWhole || readable.filter(bytes -> bytes.length > 0).isPresent()) {
            shelf.putPart(period, name, mended);
        } else if (readable.isPresent()) {
            shelf.putIfMissing(period, name, mended);
        } else {
            shelf.putSpare(period, name, mended);
        }
    }

    private static Optional<Shard> shardIn(byte[] part, Section section, ShardQuestion.Rebuilt wanted) {
        return section.stripe(wanted.stripe())
                .shardIn(part, section.offsetInPart(wanted.stripe()), indexOf(section, wanted));
    }

    private static int indexOf(Section section, ShardQuestion.Rebuilt wanted) {
        return section.shardAt(wanted.place(), wanted.period(), wanted.stripe());
    }

    /** If too few shards are left, some peer may still have the whole copy. */
    private CompletableFuture<Shard> fetch(Section section, ShardQuestion.Rebuilt wanted) {
        List<Integer> helpers = stripes.everySeat();
        Collections.shuffle(helpers, random);
        boolean isCheap = section.stripe(wanted.stripe()).layout().dataShards() <= MAX_DATA_SHARDS_REBUILT_ALONE;
        int first = isCheap ? 0 : Math.min(HELPERS_TRIED_FIRST, helpers.size());
        return fromAPeer(helpers.subList(0, first), section, wanted)
                .exceptionallyCompose(_ -> rebuild(section, wanted))
                .exceptionallyCompose(failure -> fromAPeer(helpers.subList(first, helpers.size()), section, wanted)
                        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Shard> fromAPeer(List<Integer> helpers, Section section, ShardQuestion.Rebuilt wanted) {
        return stripes.askUntil(new ArrayList<>(helpers), wanted, bytes -> {
            Optional<Shard> shard = section.stripe(wanted.stripe()).shardIn(bytes, 0, indexOf(section, wanted));
            shard.ifPresent(_ -> effects.note(HistoryEffects.Happening.SHARD_REBUILT_BY_A_PEER, wanted.period(), ""));
            return shard;
        });
    }

    private CompletableFuture<Shard> rebuild(Section section, ShardQuestion.Rebuilt wanted) {
        return stripes.whole(wanted.period(), section, wanted.stripe()).thenApply(reader -> {
            effects.note(HistoryEffects.Happening.SHARD_REBUILT, wanted.period(), "");
            effects.rest();
            return reader.rebuild(List.of(indexOf(section, wanted))).getFirst();
        });
    }

    /** For a peer. No bytes if it cannot. */
    CompletableFuture<byte[]> rebuildFor(ShardQuestion.Rebuilt wanted) {
        Contents contents = shelf.head(wanted.period(), wanted.digest())
                .map(ShardShelf.Head::contents)
                .orElse(null);
        if (contents == null
                || wanted.stripe() >= contents.section(wanted.kind()).roots().size()
                || wanted.place() >= contents.placement().shards()) {
            return CompletableFuture.completedFuture(new byte[0]);
        }
        Section section = contents.section(wanted.kind());
        return rebuild(section, wanted)
                .exceptionallyCompose(_ -> standbyFor(contents, wanted).thenApply(coded -> {
                    byte[] part =
                            coded.part(wanted.period(), section.nameOf(wanted.stripe() / Section.STRIPES_PER_PART));
                    return shardIn(part, section, wanted).orElseThrow();
                }))
                .thenApply(shard -> shard.bytes(section.stripe(wanted.stripe()).layout()))
                .exceptionally(_ -> new byte[0]);
    }

    private CompletableFuture<ShardShelf> standbyFor(Contents contents, ShardQuestion.Rebuilt wanted) {
        if (standby == null || !standby.digest.equals(wanted.digest()) || standby.place != wanted.place()) {
            var inMemory = new ShardShelf(new MemoryArchive());
            standby = new Standby(
                    wanted.digest(),
                    wanted.place(),
                    codeTowards(contents, inMemory, wanted.place()).thenApply(_ -> inMemory));
        }
        return standby.shelf;
    }

    private CompletableFuture<List<BlockSignatures>> signatures(
            Contents contents, Hash digest, List<BlockSignatures> own) {
        List<BlockBundles.Place> blocks = new BlockBundles(contents).blocks();
        if (own.size() == blocks.size()) {
            return CompletableFuture.completedFuture(own);
        }
        Section outlines = contents.section(Section.Kind.OUTLINES);
        CompletableFuture<List<byte[]>> bodies = Stripes.all(blocks.stream()
                .map(block -> block.hasOpenSignatures()
                        ? stripes.read(contents.period(), contents.section(Section.Kind.BODIES), block.body())
                        : CompletableFuture.completedFuture(new byte[0]))
                .toList());
        return stripes.read(contents.period(), outlines, new BlockBundles.Extent(0, Math.toIntExact(outlines.bytes())))
                .thenCombine(bodies, (headers, read) -> {
                    var unsigned = new LinkedHashMap<BlockHeader, byte[]>();
                    for (BlockBundles.Place block : blocks) {
                        var in = new Decoder(
                                headers,
                                (int) block.outline().start(),
                                block.outline().length());
                        unsigned.put(BlockHeader.decode(in), read.get(unsigned.size()));
                    }
                    return unsigned;
                })
                .thenCompose(unsigned -> stripes.signatures(contents, digest, unsigned));
    }
}
