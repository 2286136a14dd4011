package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes an archive's lines, from its blocks alone. Each call makes a volume. When enough of one level have gathered they are merged
 * into one of the next, so that a month is a few hundred volumes and not 200,000.
 *
 * <p>It keeps nothing but what is in the store. After any failure, a restart or a {@linkplain #check check} that finds damage, it goes on
 * from {@link #height()}. Any thread may use it.
 */
public final class LineArchive {
    /** What it asks of the nodes. The answers are verified, and many threads ask at once. */
    public interface Network {
        /** The answer to {@link Query.OfAccount}, at that position or later. */
        Answer account(long account, long minPosition);

        /** The account's chain as it was at that position. It is asked only after a gap. */
        LineChain chainAt(long account, long position);
    }

    /**
     * @param volumesPerMerge with 64 blocks to a call, 32 make a final volume about every four hours
     * @param linesPerProof an old statement is checked from the first proof after it, and so has about this many lines to pass over
     */
    public record Shape(int volumesPerMerge, int linesPerProof) {
        public static final Shape STANDARD = new Shape(32, 4096);
    }

    private static final int PART_BYTES = 8 << 20;
    private static final int QUESTIONS_AT_ONCE = 64;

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
            return LineCatalogue.read(store);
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
     * are taken to be lost for good.
     */
    public synchronized void add(long heightSeen, List<Block> blocks) {
        if (heightSeen != height()) {
            return;
        }
        Optional<ChainTable> known = table == null ? recall() : Optional.of(table);
        if (known.isEmpty()) {
            return;
        }
        ChainTable chains = known.get();
        table = null;
        catalogue.retired().forEach(volume -> new VolumeObjects(store, volume).delete());
        var volumes = new ArrayList<>(catalogue.volumes());
        volumes.add(write(blocks, chains));
        List<LineCatalogue.Volume> retired = mergeNewest(volumes, chains);
        publish(new LineCatalogue(volumes, retired));
        table = chains;
    }

    /**
     * Goes over all that is stored, and gives up the first volume that is damaged and all after it, which are then written again.
     *
     * @param pacing runs each step, and may rest between them
     */
    public void check(Consumer<Runnable> pacing) {
        pacing.accept(this::restoreCatalogue);
        catalogue.volumes().forEach(volume -> pacing.accept(() -> keepIfIntact(volume)));
    }

    private synchronized void restoreCatalogue() {
        if (!storedCatalogue().equals(catalogue)) {
            publish(catalogue);
        }
    }

    /** One that has been merged away meanwhile is no loss. */
    private boolean keepIfIntact(LineCatalogue.Volume volume) {
        if (new VolumeObjects(store, volume).areIntact()) {
            return true;
        }
        synchronized (this) {
            int place = catalogue.volumes().indexOf(volume);
            if (place >= 0) {
                table = null;
                // Some of these will be written again under the same names, so none may be left to be deleted later.
                catalogue.retired().forEach(old -> new VolumeObjects(store, old).delete());
                publish(new LineCatalogue(List.copyOf(catalogue.volumes().subList(0, place)), List.of()));
            }
        }
        return false;
    }

    private void publish(LineCatalogue next) {
        store.put(LineCatalogue.NAME, next.bytes());
        catalogue = next;
    }

    /** Empty if it met damage, and so has lowered its height. */
    private Optional<ChainTable> recall() {
        List<LineCatalogue.Volume> volumes = catalogue.volumes();
        int finals = catalogue.finalVolumes().size();
        if (!volumes.stream().skip(Math.max(0, finals - 1)).allMatch(this::keepIfIntact)) {
            return Optional.empty();
        }
        ChainTable chains = finals == 0 ? new ChainTable() : ChainTable.load(store, volumes.get(finals - 1));
        volumes.stream()
                .skip(finals)
                .forEach(volume -> chains.follow(ArchivedLines.all(store, volume), volume.gapEnd()));
        return Optional.of(chains);
    }

    private LineCatalogue.Volume write(List<Block> blocks, ChainTable chains) {
        BlockHeader first = blocks.getFirst().header();
        BlockHeader last = blocks.getLast().header();
        long gapEnd = first.height() == height() + 1 ? catalogue.gapEnd() : first.firstPosition() - 1;
        var ofBlocks = new ArrayList<SortedGroups>();
        for (Block block : blocks) {
            BlockLines lines = BlockLines.of(block);
            if (gapEnd > 0) {
                bridge(lines.accounts(), chains, gapEnd, block.header().firstPosition() - 1);
            }
            ofBlocks.add(chains.write(lines));
        }
        var objects = new VolumeObjects(
                store, new LineCatalogue.Volume(0, last.height(), last.position(), last.timeMillis(), gapEnd));
        writeParts(ofBlocks, objects, group -> chains.change(group.account(), row -> row.counting(group)));
        objects.finish();
        return objects.volume();
    }

    /** An account may have had lines in the gap, so its chain is asked for when its first line after the gap comes. */
    private void bridge(LongStream accounts, ChainTable chains, long gapEnd, long position) {
        askAll(
                accounts.filter(account -> chains.get(account).chain().position() <= gapEnd),
                account -> network.chainAt(account, position),
                (account, chain) -> chains.change(account, row -> row.with(chain)));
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
            if (!newest.stream().allMatch(this::keepIfIntact)) {
                throw new UnprovedException("some of its lines were damaged, and are being written again");
            }
            var objects = new VolumeObjects(store, newest.getLast().oneLevelUp());
            writeParts(
                    newest.stream()
                            .map(volume -> ArchivedLines.all(store, volume))
                            .toList(),
                    objects,
                    _ -> {});
            retired.addAll(newest);
            newest.clear();
            volumes.add(objects.volume());
            if (objects.volume().level() == LineCatalogue.FINAL_LEVEL) {
                prove(volumes.size(), objects, chains);
                chains.save(objects);
            }
            objects.finish();
        }
        return retired;
    }

    /** A proof may be of any later block, so an archive that is catching up makes correct ones, which only save less. */
    private void prove(int finalVolumes, VolumeObjects objects, ChainTable chains) {
        var proofs = new Encoder();
        askAll(
                LongStream.range(0, chains.size())
                        .filter(account -> chains.get(account).unproved() >= shape.linesPerProof),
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
        var writer = new PartWriter(objects);
        GroupMerge.merge(sources, objects.volume().gapEnd(), writer.andThen(onGroup));
        writer.closePart();
        objects.put(objects.volume().indexName(), SheetDirectory.encode(writer.parts));
    }

    private static final class PartWriter implements Consumer<LineGroup> {
        private final VolumeObjects objects;
        private final List<SheetDirectory.Entry> parts = new ArrayList<>();
        private SheetWriter sheets = new SheetWriter();

        PartWriter(VolumeObjects objects) {
            this.objects = objects;
        }

        @Override
        public void accept(LineGroup group) {
            sheets.accept(group);
            if (sheets.sizeBytes() >= PART_BYTES) {
                closePart();
            }
        }

        void closePart() {
            SheetWriter.Written written = sheets.finish();
            if (!written.sheets().isEmpty()) {
                byte[] directory = SheetDirectory.encode(written.entries());
                var part = new Encoder(directory.length + (int) sheets.sizeBytes()).raw(directory);
                written.sheets().forEach(part::raw);
                objects.put(objects.volume().partName(parts.size()), part.buffer());
                parts.add(SheetDirectory.Entry.above(written.entries(), directory.length));
            }
            sheets = new SheetWriter();
        }
    }
}
