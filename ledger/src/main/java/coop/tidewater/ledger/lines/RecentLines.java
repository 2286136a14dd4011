package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * The lines that a node keeps, of all accounts: a volume on the disk for each checkpoint, and one in memory for each block
 * since. The ledger's writer only hands blocks over; they are merged and saved on the disk's thread. Any thread may read.
 *
 * <p>A snapshot leaves a gap, which is filled a {@link LineStretch} at a time.
 */
public final class RecentLines implements LineSource {
    /** A volume's directory has the first of these keys, and its sheets the others. */
    private static final int KEYS_PER_VOLUME = 1 << 20;

    /** It has the lines of the positions above {@code after}, up to the block at that height. */
    private record Saved(long after, long height, long bytes) {
        static Saved decode(Decoder in) {
            return new Saved(in.varint(), in.varint(), in.varint());
        }

        void encode(Encoder out) {
            out.varint(after).varint(height).varint(bytes);
        }
    }

    private record Unsaved(BlockHeader block, LineLog lines) {}

    private final Store store;
    private final WriteBehind disk;
    private final long maxBytes;
    /** Both are by their last position. */
    private final NavigableMap<Long, Saved> saved = new ConcurrentSkipListMap<>();

    private final NavigableMap<Long, Unsaved> unsaved = new ConcurrentSkipListMap<>();
    /** The writer's: consecutive blocks that are to be saved as one volume. */
    private List<Unsaved> open = new ArrayList<>();
    /** The disk thread's. */
    private long savedBytes;

    public RecentLines(Store store, WriteBehind disk, long maxBytes) {
        this.store = store;
        this.disk = disk;
        this.maxBytes = maxBytes;
        store.scan(Table.LINE_VOLUMES, volumes -> {
            for (int i = 0; i < volumes.size(); i++) {
                note(Decoder.whole(volumes.value(i), Saved::decode), volumes.key(i));
            }
        });
    }

    /** To be called before readers see the block. */
    public void add(BlockHeader block, LineLog lines) {
        if (block.actionCount() == 0) {
            return;
        }
        if (!open.isEmpty() && open.getLast().block.position() + 1 != block.firstPosition()) {
            closeVolume();
        }
        open.add(new Unsaved(block, lines));
        unsaved.put(block.position(), open.getLast());
    }

    /** To be called before a checkpoint is submitted, since a start makes again only the lines after the last. */
    public void closeVolume() {
        List<Unsaved> blocks = open;
        if (!blocks.isEmpty()) {
            open = new ArrayList<>();
            disk.then(
                    blocks.stream().mapToLong(block -> block.lines.heapBytes()).sum(), _ -> save(blocks));
        }
    }

    private void save(List<Unsaved> blocks) {
        BlockHeader last = blocks.getLast().block;
        if (!saved.containsKey(last.position())) {
            var runs = new ArrayList<Run>();
            long after = blocks.getFirst().block.firstPosition() - 1;
            Saved volume =
                    merge(after, last, blocks.stream().map(Unsaved::lines).toList(), runs::add);
            store.write(runs);
            note(volume, last.position());
        }
        blocks.forEach(each -> unsaved.remove(each.block.position(), each));
    }

    /** Puts lines that it has none of into that batch, on any thread. What it gives submits the batch, and is for the writer. */
    public Runnable addTo(Batch batch, LineStretch.Written skipped) {
        BlockHeader last = skipped.lastBlock();
        Saved volume = merge(skipped.afterPosition(), last, skipped.lines(), batch::add);
        return () -> {
            disk.submit(batch);
            disk.then(_ -> note(volume, last.position()));
        };
    }

    private static Saved merge(long after, BlockHeader last, List<LineLog> lines, Consumer<Run> toSave) {
        var writer = new SheetWriter();
        LineLog.groupsOf(lines).forEachRemaining(writer);
        SheetWriter.Written written = writer.finish();
        var volume = new Saved(after, last.height(), writer.sizeBytes());
        byte[] directory = SheetDirectory.encode(written.entries());
        var run = Run.Builder.ofExactly(
                Table.LINE_SHEETS, 1 + written.sheets().size(), Math.toIntExact(directory.length + volume.bytes));
        long key = last.height() * KEYS_PER_VOLUME;
        run.add(key, directory);
        written.sheets().forEach(sheet -> run.add(key + run.size(), sheet));
        toSave.accept(run.build());
        toSave.accept(Run.of(Table.LINE_VOLUMES, last.position(), volume::encode));
        return volume;
    }

    /** The height up to which it has saved all lines after that block. */
    public long heightReachedFrom(BlockHeader block) {
        long height = block.height();
        long position = block.position();
        for (Map.Entry<Long, Saved> volume;
                (volume = saved.higherEntry(position)) != null && volume.getValue().after <= position; ) {
            position = volume.getKey();
            height = volume.getValue().height;
        }
        return height;
    }

    /** The first position of the oldest saved volume that reaches above that height. */
    public OptionalLong firstPositionAbove(long height) {
        return saved.values().stream()
                .filter(volume -> volume.height > height)
                .mapToLong(volume -> volume.after + 1)
                .findFirst();
    }

    /** Drops the oldest volumes while they are over the limit, but none that reaches above this height. */
    public void prune(long releasedHeight) {
        disk.then(_ -> {
            while (savedBytes > maxBytes && saved.firstEntry().getValue().height <= releasedHeight) {
                Map.Entry<Long, Saved> oldest = saved.pollFirstEntry();
                savedBytes -= oldest.getValue().bytes;
                store.write(List.of(Run.of(Table.LINE_VOLUMES, oldest.getKey(), new byte[0])));
                store.forgetBelow(Table.LINE_SHEETS, (oldest.getValue().height + 1) * KEYS_PER_VOLUME);
            }
        });
    }

    private void note(Saved volume, long lastPosition) {
        saved.put(lastPosition, volume);
        savedBytes += volume.bytes;
    }

    /** Memory comes first, since a block leaves it only after its volume is saved. */
    @Override
    public Optional<SortedGroups> volumeAt(long position) {
        return Optional.ofNullable(unsaved.ceilingEntry(position))
                .map(Map.Entry::getValue)
                .filter(recent -> recent.block.firstPosition() <= position)
                .<SortedGroups>map(Unsaved::lines)
                .or(() -> Optional.ofNullable(saved.ceilingEntry(position))
                        .map(Map.Entry::getValue)
                        .filter(volume -> volume.after < position)
                        .flatMap(volume -> read(volume.height * KEYS_PER_VOLUME)));
    }

    /** All lines above one position and up to another; empty if any are not kept. */
    public Optional<List<CanonicalLines.Source>> between(long after, long through) {
        var sources = new ArrayList<CanonicalLines.Source>();
        for (long position = after; position < through; ) {
            Map.Entry<Long, Unsaved> recent = unsaved.higherEntry(position);
            if (recent != null && recent.getValue().block.firstPosition() == position + 1) {
                sources.add(new CanonicalLines.Source(recent.getValue().lines));
                position = recent.getKey();
                continue;
            }
            Map.Entry<Long, Saved> volume = saved.higherEntry(position);
            if (volume == null || volume.getValue().after > position) {
                return Optional.empty();
            }
            Optional<SortedGroups> groups = read(volume.getValue().height * KEYS_PER_VOLUME);
            if (groups.isEmpty()) {
                return Optional.empty();
            }
            sources.add(new CanonicalLines.Source(
                    groups.get(),
                    volume.getValue().after < position ? position : 0,
                    volume.getKey() > through ? through : Long.MAX_VALUE));
            position = volume.getKey();
        }
        return Optional.of(sources);
    }

    /** The height of a block at or above this position, such that no snapshot lies between; or else none. */
    public OptionalLong heightAbove(long position) {
        Map.Entry<Long, Saved> volume = saved.ceilingEntry(position);
        return volume != null && volume.getValue().after < position
                ? OptionalLong.of(volume.getValue().height)
                : OptionalLong.empty();
    }

    /** A sheet that has been pruned meanwhile reads as empty. */
    private Optional<SortedGroups> read(long key) {
        return store.get(Table.LINE_SHEETS, key)
                .map(directory -> new SheetDirectory(
                        SheetDirectory.decode(directory),
                        sheet -> new LineSheet(
                                store.get(Table.LINE_SHEETS, key + 1 + sheet).orElse(new byte[0]))));
    }
}
