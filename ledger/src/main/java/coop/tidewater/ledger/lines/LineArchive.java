package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.Checksum;
import coop.tidewater.ledger.archive.Gaps;
import coop.tidewater.ledger.archive.UnreadableException;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes an archive's lines, from its blocks alone. Each call makes a volume. When enough of one level have gathered they are merged
 * into one of the next, so that a month is a few hundred volumes and not 200,000.
 *
 * <p>It keeps nothing but what is in the store. After any failure or a restart it goes on from {@link #height()}. A damaged volume
 * is written again in its place, and the others stay. Any thread may use it.
 */
public final class LineArchive {
    /** What it asks of the nodes, and of the archive. The answers are verified, and many threads ask at once. */
    public interface Network {
        /** The answer to {@link Query.OfAccount}, at that position or later. */
        Answer account(long account, long minPosition);

        /** The account's chain as it was at that position. It is asked only after a gap. */
        LineChain chainAt(long account, long position);

        /** Some consecutive blocks that it was given before, and at least one. They are asked for only to write a volume again. */
        List<Block> blocksFrom(long height);
    }

    /**
     * @param volumesPerMerge with 64 blocks to a call, 32 make a final volume about every four hours
     * @param linesPerProof an old statement is checked from the first proof after it, and so has about this many lines to pass over
     */
    public record Shape(int volumesPerMerge, int linesPerProof) {
        public static final Shape STANDARD = new Shape(32, 4096);
    }

    /** Tells an account's chain at the end of a gap, if nobody need be asked for it. */
    private interface KnownChains {
        /** @param own where the account's lines in the archive have got to */
        Optional<LineChain> at(Bridges.Key key, LineChain own);
    }

    private static final int PART_BYTES = 8 << 20;
    private static final int QUESTIONS_AT_ONCE = 64;

    /** The pieces of a volume that is being written again are of this level and higher, so their names are nobody else's. */
    private static final int DRAFT_LEVEL = LineCatalogue.FINAL_LEVEL + 1;

    private final ArchiveStore store;
    private final Network network;
    private final Shape shape;
    private volatile LineCatalogue catalogue;
    /** Null while it may not be that of the catalogue. */
    private @Nullable ChainTable table;

    public LineArchive(ArchiveStore store, Network network, Shape shape) {
        this.store = store;
        this.network = network;
        this.shape = shape;
        this.catalogue = storedCatalogue();
    }

    private LineCatalogue storedCatalogue() {
        try {
            return Checksum.read(store, LineCatalogue.COPY_NAME)
                    .map(LineCatalogue::fromBytes)
                    .orElseGet(() -> LineCatalogue.read(store));
        } catch (UnreadableException e) {
            return store.get(LineCatalogue.NAME).map(LineCatalogue::fromBytes).orElseThrow(() -> e);
        } catch (MalformedException damaged) {
            return LineCatalogue.EMPTY;
        }
    }

    /** It has the lines of the blocks up to this one. */
    public long height() {
        return catalogue.height();
    }

    /**
     * Takes verified, consecutive blocks, unless {@link #height()} is no longer what the caller saw. Any between that height and them
     * are a gap.
     */
    public synchronized void add(long heightSeen, List<Block> blocks) {
        if (heightSeen != height()) {
            return;
        }
        ChainTable chains = table == null ? recall(catalogue.volumes()) : table;
        table = null;
        catalogue.retired().forEach(volume -> new VolumeObjects(store, volume).delete());
        BlockHeader first = blocks.getFirst().header();
        var gaps = new ArrayList<>(catalogue.gaps());
        if (first.height() > height() + 1) {
            gaps.add(new LineCatalogue.Gap(
                    height(),
                    catalogue.position(),
                    first.height() - 1,
                    first.firstPosition() - 1,
                    false,
                    LineCatalogue.Gap.NO_ACCOUNT));
        }
        if (!gaps.isEmpty() && gaps.getLast().firstNewAccount() == LineCatalogue.Gap.NO_ACCOUNT) {
            gaps.add(gaps.removeLast().withFirstNewAccount(firstAccountOpenedIn(blocks)));
        }
        var volumes = new ArrayList<>(catalogue.volumes());
        volumes.add(write(
                0, blocks, chains, catalogue.withGaps(gaps).gapBefore(first.height()), (_, _) -> Optional.empty()));
        List<LineCatalogue.Volume> retired = mergeNewest(volumes, chains);
        publish(new LineCatalogue(volumes, retired, gaps));
        table = chains;
    }

    /** Drops every volume that reaches that block, since a rescue may have given it up. {@link #height()} then says where to go on. */
    public synchronized void forgetFrom(long height) {
        List<LineCatalogue.Volume> volumes = catalogue.volumes();
        int kept = catalogue.placeOf(height);
        if (kept < volumes.size()) {
            table = null;
            long keptHeight = kept == 0 ? 0 : volumes.get(kept - 1).height();
            publish(new LineCatalogue(
                    List.copyOf(volumes.subList(0, kept)),
                    Stream.concat(catalogue.retired().stream(), volumes.stream().skip(kept))
                            .toList(),
                    catalogue.gaps().stream()
                            .filter(gap -> gap.height() < keptHeight)
                            .toList()));
        }
    }

    private static long firstAccountOpenedIn(List<Block> blocks) {
        return blocks.stream()
                .flatMap(block -> BlockBody.of(block).leaves().stream())
                .filter(leaf -> leaf.transaction() instanceof Action action
                        && action.operation() instanceof Operation.OpensAccount)
                .filter(leaf -> leaf.outcome().succeeded())
                .flatMapToLong(leaf -> leaf.outcome().created().stream())
                .findFirst()
                .orElse(LineCatalogue.Gap.NO_ACCOUNT);
    }

    /**
     * Goes over all that is stored, and writes again each volume that is damaged.
     *
     * @param pacing runs each step, which is given with the height up to which the lines do not depend on it. It may rest between them
     */
    public void check(BiConsumer<Long, Runnable> pacing) {
        pacing.accept(0L, this::restoreCatalogue);
        long height = 0;
        for (LineCatalogue.Volume volume : catalogue.volumes()) {
            pacing.accept(height, () -> mend(volume));
            height = volume.height();
        }
    }

    /** The heights whose lines it has left out, the oldest first. */
    public List<Gaps.Stretch> gaps() {
        return catalogue.openGaps().map(LineCatalogue.Gap::heights).toList();
    }

    /** Writes the lines of one of the {@link #gaps}, once the archive holds its blocks. If an earlier one is open, it may have to ask for chains. */
    public synchronized void fill(Gaps.Stretch heights) {
        List<LineCatalogue.Gap> gaps = catalogue.gaps().stream()
                .map(gap -> gap.heights().equals(heights) ? gap.filled() : gap)
                .toList();
        if (!gaps.equals(catalogue.gaps())) {
            rewrite(catalogue.placeOf(heights.until()), catalogue.withGaps(gaps));
        }
    }

    private synchronized void restoreCatalogue() {
        byte[] bytes = catalogue.bytes();
        Optional<Boolean> isStored = unlessUnreadable(() -> Stream.of(
                        store.get(LineCatalogue.NAME), Checksum.read(store, LineCatalogue.COPY_NAME))
                .allMatch(stored -> Arrays.equals(stored.orElseGet(LineCatalogue.EMPTY::bytes), bytes)));
        if (!isStored.orElse(false)) {
            publish(catalogue);
        }
    }

    /** Empty if a file gives an error, while the disk as a whole does not. All lines can be written again, so that is taken for damage. */
    private <T> Optional<T> unlessUnreadable(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (UnreadableException e) {
            storedCatalogue();
            return Optional.empty();
        }
    }

    /** One that has been merged away meanwhile is no loss. */
    private void mend(LineCatalogue.Volume volume) {
        if (!unlessUnreadable(new VolumeObjects(store, volume)::areIntact).orElse(false)) {
            synchronized (this) {
                int place = catalogue.volumes().indexOf(volume);
                if (place >= 0) {
                    rewrite(place, catalogue);
                }
            }
        }
    }

    /** The volume is left alone until all that is to replace it has been drafted. */
    private void rewrite(int place, LineCatalogue next) {
        LineCatalogue.Volume volume = next.volumes().get(place);
        ChainTable chains = recall(next.volumes().subList(0, place));
        followFilledGaps(place, chains);
        Map<Bridges.Key, LineChain> bridges =
                unlessUnreadable(() -> Bridges.read(store, volume)).orElse(Map.of());
        KnownChains known = (key, own) -> Optional.ofNullable(bridges.get(key))
                .or(() -> Optional.of(own).filter(_ -> next.hasEveryLine(key.account(), own.position(), key.gapEnd())));
        var drafts = new ArrayList<LineCatalogue.Volume>();
        long height = place == 0 ? 0 : next.volumes().get(place - 1).height();
        try {
            while (height < volume.height()) {
                List<Block> blocks = blocksAfter(height, volume.height(), next);
                Optional<LineCatalogue.Gap> gap =
                        next.gapBefore(blocks.getFirst().header().height());
                drafts.add(write(DRAFT_LEVEL, blocks, chains, gap, known));
                mergeNewestDrafts(drafts);
                height = drafts.getLast().height();
            }
            var objects = new VolumeObjects(store, volume);
            if (!next.equals(catalogue)) {
                objects.spoil(); // So that a crash from here on leaves it to be written again.
                publish(next);
            }
            merge(drafts, objects);
            finish(objects, place + 1, chains);
        } finally {
            drafts.forEach(draft -> new VolumeObjects(store, draft).delete());
        }
    }

    /** The tables that were saved before a gap was filled know nothing of its lines. */
    private void followFilledGaps(int beforePlace, ChainTable chains) {
        catalogue.gaps().stream()
                .filter(LineCatalogue.Gap::isFilled)
                .map(gap -> catalogue.placeOf(gap.height() + 1))
                .filter(place -> place < beforePlace)
                .distinct()
                .map(catalogue.volumes()::get)
                .forEach(volume -> {
                    mend(volume);
                    chains.takeNewer(ArchivedLines.all(store, volume));
                });
    }

    /** Consecutive ones that are in no open gap. */
    private List<Block> blocksAfter(long height, long lastHeight, LineCatalogue as) {
        Optional<LineCatalogue.Gap> skipped =
                as.openGaps().filter(gap -> gap.afterHeight() == height).findFirst();
        long from = skipped.map(LineCatalogue.Gap::height).orElse(height) + 1;
        long last = as.gaps().stream()
                .flatMapToLong(gap -> LongStream.of(gap.afterHeight(), gap.height()))
                .filter(edge -> edge >= from)
                .reduce(lastHeight, Math::min);
        return network.blocksFrom(from).stream()
                .filter(block -> block.header().height() <= last)
                .toList();
    }

    private void mergeNewestDrafts(List<LineCatalogue.Volume> drafts) {
        int count = Math.max(2, shape.volumesPerMerge);
        while (drafts.size() >= count
                && drafts.get(drafts.size() - count).level() == drafts.getLast().level()) {
            List<LineCatalogue.Volume> newest = drafts.subList(drafts.size() - count, drafts.size());
            var objects = new VolumeObjects(store, newest.getLast().oneLevelUp());
            merge(newest, objects);
            objects.finish();
            newest.forEach(draft -> new VolumeObjects(store, draft).delete());
            newest.clear();
            drafts.add(objects.volume());
        }
    }

    private void publish(LineCatalogue next) {
        store.put(LineCatalogue.COPY_NAME, Checksum.added(next.bytes()));
        store.put(LineCatalogue.NAME, next.bytes());
        catalogue = next;
    }

    /** The chains at the end of these volumes, which are the first. */
    private ChainTable recall(List<LineCatalogue.Volume> volumes) {
        int finals = Math.min(volumes.size(), catalogue.finalVolumes().size());
        volumes.stream().skip(Math.max(0, finals - 1)).forEach(this::mend);
        ChainTable chains = finals == 0 ? new ChainTable() : ChainTable.load(store, volumes.get(finals - 1));
        volumes.stream()
                .skip(finals)
                .forEach(volume -> chains.follow(
                        ArchivedLines.all(store, volume),
                        (group, _) -> volume.gapEnd() > 0 && group.after() <= volume.gapEnd()));
        return chains;
    }

    private LineCatalogue.Volume write(
            int level, List<Block> blocks, ChainTable chains, Optional<LineCatalogue.Gap> gap, KnownChains known) {
        long gapEnd = gap.map(LineCatalogue.Gap::position).orElse(0L);
        long firstNewAccount = gap.map(LineCatalogue.Gap::firstNewAccount).orElse(0L);
        BlockHeader last = blocks.getLast().header();
        var ofBlocks = new ArrayList<SortedGroups>();
        var bridges = new Encoder();
        for (Block block : blocks) {
            BlockLines lines = BlockLines.of(block);
            // An older account may have had lines in the gap, so its chain is sought with its first line after it.
            Map<Long, Optional<LineChain>> sought = new TreeMap<>();
            lines.accounts()
                    .filter(account -> gapEnd > 0
                            && account < firstNewAccount
                            && chains.get(account).chain().position() <= gapEnd)
                    .forEach(account -> sought.put(
                            account,
                            known.at(
                                    new Bridges.Key(gapEnd, account),
                                    chains.get(account).chain())));
            askAll(
                    sought.keySet().stream().mapToLong(Long::longValue),
                    account -> Objects.requireNonNull(sought.get(account))
                            .orElseGet(() ->
                                    network.chainAt(account, block.header().firstPosition() - 1)),
                    (account, chain) -> {
                        Bridges.append(new Bridges.Key(gapEnd, account), chain, bridges);
                        chains.change(account, row -> row.with(chain));
                    });
            ofBlocks.add(chains.write(lines));
        }
        var objects = new VolumeObjects(
                store, new LineCatalogue.Volume(level, last.height(), last.position(), last.timeMillis(), gapEnd));
        writeParts(ofBlocks, objects, group -> chains.change(group.account(), row -> row.counting(group)));
        Bridges.save(bridges, objects);
        objects.finish();
        return objects.volume();
    }

    /** Gives the volumes that it has replaced. */
    private List<LineCatalogue.Volume> mergeNewest(List<LineCatalogue.Volume> volumes, ChainTable chains) {
        var retired = new ArrayList<LineCatalogue.Volume>();
        for (int level = 0; level < LineCatalogue.FINAL_LEVEL; level++) {
            int first = volumes.size() - shape.volumesPerMerge;
            if (first < 0 || volumes.get(first).level() != level) {
                break;
            }
            List<LineCatalogue.Volume> newest = volumes.subList(first, volumes.size());
            newest.forEach(this::mend);
            var objects = new VolumeObjects(store, newest.getLast().oneLevelUp());
            merge(newest, objects);
            retired.addAll(newest);
            newest.clear();
            volumes.add(objects.volume());
            finish(objects, volumes.size(), chains);
        }
        return retired;
    }

    private void merge(List<LineCatalogue.Volume> volumes, VolumeObjects into) {
        writeParts(
                volumes.stream().map(volume -> ArchivedLines.all(store, volume)).toList(), into, _ -> {});
        var bridges = new Encoder();
        volumes.forEach(volume -> bridges.raw(Bridges.bytesOf(store, volume)));
        Bridges.save(bridges, into);
    }

    /** @param count of the volumes up to this one */
    private void finish(VolumeObjects objects, int count, ChainTable chains) {
        if (objects.volume().level() == LineCatalogue.FINAL_LEVEL) {
            prove(count, objects, chains);
            chains.save(objects);
        }
        objects.finish();
    }

    /** A proof may be of any later block, so an archive that is catching up makes correct ones, which only save less. */
    private void prove(int finalVolumes, VolumeObjects objects, ChainTable chains) {
        var proofs = new Encoder();
        askAll(
                chains.accounts().filter(account -> chains.get(account).unproved() >= shape.linesPerProof),
                account -> network.account(account, objects.volume().position()),
                (account, answer) -> {
                    int start = proofs.size();
                    answer.encode(proofs);
                    var place = new ChainTable.Proof(finalVolumes, start, proofs.size() - start);
                    chains.change(account, row -> row.provedBy(place));
                });
        objects.put(objects.volume().proofsName(), proofs.toBytes());
    }

    /** The answers are taken on this thread, in order. */
    private static <T> void askAll(LongStream accounts, LongFunction<T> ask, BiConsumer<Long, T> take) {
        accounts.boxed()
                .gather(Gatherers.mapConcurrent(QUESTIONS_AT_ONCE, account -> Map.entry(account, ask.apply(account))))
                .forEachOrdered(answer -> take.accept(answer.getKey(), answer.getValue()));
    }

    private static void writeParts(List<SortedGroups> sources, VolumeObjects objects, Consumer<LineGroup> onGroup) {
        var writer = new PartWriter(
                PART_BYTES, (number, part) -> objects.put(objects.volume().partName(number), part));
        GroupMerge.merge(sources, objects.volume().gapEnd(), writer.andThen(onGroup));
        objects.put(objects.volume().indexName(), writer.finish());
    }
}
