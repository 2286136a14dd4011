package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes an archive's lines, from its blocks alone. Each call makes a volume. When enough of one level have gathered they are merged
 * into one of the next, so that a statement of a month is a few hundred volumes and not 200,000. One thread uses it.
 *
 * <p>It keeps nothing but what is in the store. After any failure, or a restart, it goes on from {@link #height()}.
 */
public final class LineArchive {
    /** Reads an account from the network. */
    public interface Prover {
        /** A verified answer to {@link Query.OfAccount}, at that position or later. Many threads call it at once. */
        Answer prove(long account, long minPosition);
    }

    /**
     * @param volumesPerMerge with 64 blocks to a call, 32 make a final volume about every four hours
     * @param linesPerProof an old statement is checked from the first proof after it, and so has about this many lines to pass over
     */
    public record Shape(int volumesPerMerge, int linesPerProof) {
        public static final Shape STANDARD = new Shape(32, 4096);
    }

    private static final int PART_BYTES = 8 << 20;
    private static final int AHEAD_BYTES = 1 << 20;
    private static final int PROOFS_AT_ONCE = 64;

    private final ArchiveStore store;
    private final Prover prover;
    private final Shape shape;
    /** Null while it may be ahead of the store. */
    private @Nullable ChainTable table;

    public LineArchive(ArchiveStore store, Prover prover, Shape shape) {
        this.store = store;
        this.prover = prover;
        this.shape = shape;
    }

    /** It has the lines of all blocks up to this one. */
    public long height() {
        return LineCatalogue.read(store).height();
    }

    /** Takes verified, consecutive blocks. It passes over those that it has, and the others must follow them. */
    public void add(List<Block> blocks) {
        LineCatalogue catalogue = LineCatalogue.read(store);
        List<Block> fresh = blocks.stream()
                .filter(block -> block.header().height() > catalogue.height())
                .toList();
        if (fresh.isEmpty()) {
            return;
        }
        if (fresh.getFirst().header().height() != catalogue.height() + 1) {
            throw new IllegalArgumentException("the archive's lines end with block " + catalogue.height());
        }
        ChainTable chains = table == null || catalogue.volumes().isEmpty() ? recall(catalogue) : table;
        table = null;
        catalogue.retired().forEach(this::delete);
        var volumes = new ArrayList<>(catalogue.volumes());
        volumes.add(write(fresh, chains));
        List<LineCatalogue.Volume> retired = mergeNewest(volumes, chains);
        store.put(LineCatalogue.NAME, new LineCatalogue(volumes, retired).bytes());
        table = chains;
    }

    private ChainTable recall(LineCatalogue catalogue) {
        List<LineCatalogue.Volume> finals = catalogue.finalVolumes();
        ChainTable chains = finals.isEmpty() ? new ChainTable() : ChainTable.load(store, finals.getLast());
        for (LineCatalogue.Volume volume :
                catalogue.volumes().subList(finals.size(), catalogue.volumes().size())) {
            open(volume)
                    .groups()
                    .forEachRemaining(group -> chains.change(group.account(), row -> {
                        MalformedException.require(
                                row.chain().equals(group.page().before()), "the lines are damaged");
                        return row.counting(group).with(group.page().walk(_ -> {}));
                    }));
        }
        return chains;
    }

    private LineCatalogue.Volume write(List<Block> blocks, ChainTable chains) {
        List<SortedGroups> ofBlocks =
                blocks.stream().map(block -> linesOf(block, chains)).toList();
        BlockHeader last = blocks.getLast().header();
        var writer =
                new VolumeWriter(new LineCatalogue.Volume(0, last.height(), last.position(), last.timeMillis(), 0));
        GroupMerge.merge(ofBlocks, writer.andThen(group -> chains.change(group.account(), row -> row.counting(group))));
        return writer.finish();
    }

    private static SortedGroups linesOf(Block block, ChainTable chains) {
        BlockHeader header = block.header();
        var lines = new BlockLines(BlockBody.of(block).leaves(), header.firstPosition(), header.timeMillis());
        BlockLines.Slice all = lines.sliceFrom(0);
        lines.accounts().forEach(account -> chains.change(account, row -> row.with(all.write(account, row.chain()))));
        return lines.written();
    }

    /** Gives the volumes that it has replaced. */
    private List<LineCatalogue.Volume> mergeNewest(List<LineCatalogue.Volume> volumes, ChainTable chains) {
        var retired = new ArrayList<LineCatalogue.Volume>();
        for (int level = 0; level < LineCatalogue.FINAL_LEVEL; level++) {
            int first = volumes.size() - shape.volumesPerMerge;
            if (first < 0 || volumes.get(first).level() != level) {
                return retired;
            }
            List<LineCatalogue.Volume> newest = volumes.subList(first, volumes.size());
            LineCatalogue.Volume last = newest.getLast();
            var writer = new VolumeWriter(
                    new LineCatalogue.Volume(level + 1, last.height(), last.position(), last.timeMillis(), 0));
            GroupMerge.merge(newest.stream().map(this::open).toList(), writer);
            retired.addAll(newest);
            newest.clear();
            volumes.add(writer.finish());
        }
        prove(volumes, chains);
        chains.save(store, volumes.getLast());
        return retired;
    }

    /** A proof may be of any later block, so an archive that is catching up makes correct ones, which only save less. */
    private void prove(List<LineCatalogue.Volume> finalVolumes, ChainTable chains) {
        LineCatalogue.Volume volume = finalVolumes.getLast();
        var proofs = new Encoder();
        LongStream.range(0, chains.size())
                .filter(account -> chains.get(account).unproved() >= shape.linesPerProof)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        PROOFS_AT_ONCE, account -> Map.entry(account, prover.prove(account, volume.position()))))
                .forEachOrdered(proved -> {
                    int start = proofs.size();
                    proved.getValue().encode(proofs);
                    var place = new ChainTable.Proof(finalVolumes.size(), start, proofs.size() - start);
                    chains.change(proved.getKey(), row -> row.provedBy(place));
                });
        store.put(volume.proofsName(), proofs.toBytes());
    }

    private SortedGroups open(LineCatalogue.Volume volume) {
        return ArchivedLines.open(store, volume, AHEAD_BYTES);
    }

    private void delete(LineCatalogue.Volume volume) {
        IntStream.range(0, volume.parts()).forEach(part -> store.delete(volume.partName(part)));
        store.delete(volume.indexName());
    }

    private final class VolumeWriter implements Consumer<LineGroup> {
        private final LineCatalogue.Volume volume;
        private final List<SheetDirectory.Entry> parts = new ArrayList<>();
        private SheetWriter sheets = new SheetWriter();

        VolumeWriter(LineCatalogue.Volume volume) {
            this.volume = volume;
        }

        @Override
        public void accept(LineGroup group) {
            sheets.accept(group);
            if (sheets.sizeBytes() >= PART_BYTES) {
                closePart();
            }
        }

        LineCatalogue.Volume finish() {
            closePart();
            store.put(volume.indexName(), SheetDirectory.encode(parts));
            return new LineCatalogue.Volume(
                    volume.level(), volume.height(), volume.position(), volume.timeMillis(), parts.size());
        }

        private void closePart() {
            SheetWriter.Written written = sheets.finish();
            if (!written.sheets().isEmpty()) {
                byte[] directory = SheetDirectory.encode(written.entries());
                var part = new Encoder(directory.length + (int) sheets.sizeBytes()).raw(directory);
                written.sheets().forEach(part::raw);
                store.put(volume.partName(parts.size()), part.buffer());
                parts.add(SheetDirectory.Entry.above(written.entries(), directory.length));
            }
            sheets = new SheetWriter();
        }
    }
}
