package coop.tidewater.ledger.store;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store that appends the accounts' changes to a log, and never sorts them into place. A checkpoint changes a hundred thousand
 * accounts all over their table, so compaction would rewrite all of it again and again.
 *
 * <p>Each write adds an <em>entry</em> for each <em>piece</em> of 1,024 accounts that it changes. A piece is read by laying its entries
 * over one another, and over the table as it was founded. An entry that has the whole piece makes all before it obsolete, so the log
 * stays short as long as its user {@linkplain #sweep sweeps} over the table.
 */
public final class CellLog implements Store {
    private static final Table LOGGED = Table.ACCOUNTS;
    private static final int PIECE_RECORDS = 1 << 10;
    private static final int PIECE_BITS = 24;
    private static final int SCAN_KEYS = 32 * PIECE_RECORDS;
    private static final int LARGE_PIECE_BYTES = 256 * PIECE_RECORDS;

    /** A piece's entries, the newest first. Each is named by the number of its write. */
    private record Chain(
            long write, boolean isWhole, @Nullable Chain older, long oldestWrite) {}

    private final Store store;

    /** Whatever an open view may read stays. */
    private final Set<Pieces> viewed = ConcurrentHashMap.newKeySet();

    private @Nullable Chain[] chains = {};
    private long nextWrite;
    private long firstListedWrite = Long.MAX_VALUE;
    private long firstKeptWrite;

    /** From here on, the accounts must be written only through this. */
    public CellLog(Store store) {
        this.store = store;
        store.scan(Table.CELL_LOG_WRITES, writes -> {
            for (int i = 0; i < writes.size(); i++) {
                note(writes.key(i), writes.value(i));
            }
        });
    }

    /** The accounts to write anew, changed or not, with the block that has these positions: at most one for each, in the long run. */
    public static long[] sweep(long afterPosition, long lastPosition, long accounts) {
        long lap = Math.max(1, 2 * Long.highestOneBit((accounts - 1) / PIECE_RECORDS));
        return LongStream.range(afterPosition / PIECE_RECORDS, lastPosition / PIECE_RECORDS)
                .limit(lap)
                .map(step -> step % lap * PIECE_RECORDS)
                .sorted()
                .flatMap(first -> LongStream.range(first, Math.min(accounts, first + PIECE_RECORDS)))
                .toArray();
    }

    /** @param listing for each of the write's entries, its piece and whether it is whole */
    private void note(long write, byte[] listing) {
        for (var in = new Decoder(listing); in.remaining() > 0; ) {
            int piece = in.varint((1 << PIECE_BITS) - 1);
            boolean isWhole = in.flag();
            if (piece >= chains.length) {
                chains = Arrays.copyOf(chains, piece + 1 + piece / 8);
            }
            Chain older = isWhole ? null : chains[piece];
            chains[piece] = new Chain(write, isWhole, older, older == null ? write : older.oldestWrite);
        }
        firstListedWrite = Math.min(firstListedWrite, write);
        nextWrite = write + 1;
    }

    private static long oldestWriteOf(@Nullable Chain[] chains) {
        long oldest = Long.MAX_VALUE;
        for (Chain chain : chains) {
            oldest = chain == null ? oldest : Math.min(oldest, chain.oldestWrite);
        }
        return oldest;
    }

    @Override
    public void write(List<Run> runs) {
        if (runs.stream().noneMatch(run -> run.table() == LOGGED)) {
            store.write(runs);
            return;
        }
        var changes = new Batch();
        runs.stream().filter(run -> run.table() == LOGGED).forEach(changes::add);
        synchronized (this) {
            store.write(Stream.concat(
                            runs.stream().filter(run -> run.table() != LOGGED),
                            changes.merged().stream().flatMap(this::append))
                    .toList());
        }
    }

    private Stream<Run> append(Run changes) {
        long write = nextWrite;
        int bytes = changes.values().length;
        for (int i = 0; i < changes.size(); i++) {
            bytes += Encoder.varintBytes(changes.key(i) % PIECE_RECORDS) + Encoder.varintBytes(changes.length(i));
        }
        var entries = Run.Builder.ofExactly(Table.CELL_LOG, chains.length, bytes);
        var listing = new Encoder();
        for (int next = 0; next < changes.size(); ) {
            int from = next;
            long piece = changes.key(from) / PIECE_RECORDS;
            int to = changes.countBelow((piece + 1) * PIECE_RECORDS);
            // Only reading it tells whether the table's last piece has more than this.
            boolean isLast = to == changes.size() && changes.key(to - 1) % PIECE_RECORDS == to - from - 1;
            boolean isFull = to - from == PIECE_RECORDS;
            entries.add(write << PIECE_BITS | piece, out -> {
                encode(changes, from, to, out);
                if (isLast && !isFull) {
                    try (View before = view()) {
                        Run rest = before.range(LOGGED, changes.key(to - 1) + 1, (piece + 1) * PIECE_RECORDS);
                        encode(rest, 0, rest.size(), out);
                    }
                }
            });
            listing.varint(piece).flag(isLast || isFull);
            next = to;
        }
        note(write, listing.toBytes());
        long[] obsolete =
                LongStream.range(firstListedWrite, oldestWriteOf(chains)).toArray();
        firstListedWrite += obsolete.length;
        return Stream.of(
                entries.build(),
                Run.deleting(Table.CELL_LOG_WRITES, obsolete),
                Run.of(Table.CELL_LOG_WRITES, write, listing.toBytes()));
    }

    private static void encode(Run records, int from, int to, Encoder out) {
        for (int i = from; i < to; i++) {
            out.varint(records.key(i) % PIECE_RECORDS)
                    .varint(records.length(i))
                    .raw(records.values(), records.start(i), records.length(i));
        }
    }

    /** An entry is dropped only once the one that replaces it is durable. */
    @Override
    public void sync() {
        long firstNeeded = firstNeededWrite();
        store.sync();
        if (firstNeeded > firstKeptWrite) {
            firstKeptWrite = firstNeeded;
            store.forgetBelow(Table.CELL_LOG, firstNeeded << PIECE_BITS);
        }
    }

    private synchronized long firstNeededWrite() {
        return viewed.stream()
                .mapToLong(pieces -> pieces.firstWrite)
                .reduce(Math.min(firstListedWrite, nextWrite), Math::min);
    }

    @Override
    public synchronized View view() {
        var pieces = new Pieces(store.view(), chains.clone(), firstListedWrite);
        viewed.add(pieces);
        return pieces;
    }

    private final class Pieces implements View {
        private final View below;
        private final @Nullable Chain[] frozen;
        private final long firstWrite;

        Pieces(View below, @Nullable Chain[] frozen, long firstWrite) {
            this.below = below;
            this.frozen = frozen;
            this.firstWrite = firstWrite;
        }

        @Override
        public Optional<byte[]> get(Table table, long key) {
            return table == LOGGED ? View.super.get(table, key) : below.get(table, key);
        }

        @Override
        public Run range(Table table, long firstKey, long endKey, int enoughBytes) {
            long endOfLog = Math.min(endKey, (long) frozen.length * PIECE_RECORDS);
            if (table != LOGGED || firstKey >= endOfLog) {
                return below.range(table, firstKey, endKey, enoughBytes);
            }
            // They are measured first. A run that grew would leave garbage of thrice the state's size at a start.
            var pieces = new ArrayList<Overlay>();
            int firstPiece = (int) (firstKey / PIECE_RECORDS);
            int bytes = 0;
            long end = firstKey;
            for (; end < endOfLog && bytes < enoughBytes; end++) {
                int piece = (int) (end / PIECE_RECORDS);
                if (piece == firstPiece + pieces.size()) {
                    int atOnce = Math.clamp((enoughBytes - bytes) / LARGE_PIECE_BYTES, 1, SCAN_KEYS / PIECE_RECORDS);
                    pieces.addAll(read(piece, (int) Math.min(piece + atOnce, Math.ceilDiv(endOfLog, PIECE_RECORDS))));
                }
                bytes += pieces.get(piece - firstPiece).lengths[(int) (end % PIECE_RECORDS)];
            }
            var run = Run.Builder.ofExactly(LOGGED, (int) (end - firstKey), bytes);
            for (long key = firstKey; key < end; key++) {
                pieces.get((int) (key / PIECE_RECORDS) - firstPiece).addTo(run, key);
            }
            if (endOfLog < endKey && run.valueBytes() < enoughBytes) {
                Run rest = below.range(LOGGED, endOfLog, endKey, enoughBytes - run.valueBytes());
                IntStream.range(0, rest.size()).forEach(i -> run.add(rest.key(i), rest.value(i)));
            }
            return run.build();
        }

        /**
         * Neighbours' entries of one write lie side by side, so a cold disk gives them all in about the time of one. An entry that is lost
         * leaves wrong records, which the state's root then shows.
         */
        private List<Overlay> read(int firstPiece, int endPiece) {
            List<Overlay> overlays =
                    Stream.generate(Overlay::new).limit(endPiece - firstPiece).toList();
            var piecesByWrite = new TreeMap<Long, BitSet>();
            var whole = new BitSet();
            for (int place = 0; place < overlays.size(); place++) {
                for (Chain chain = frozen[firstPiece + place]; chain != null; chain = chain.older) {
                    piecesByWrite
                            .computeIfAbsent(chain.write, _ -> new BitSet())
                            .set(place);
                    whole.set(place, chain.isWhole);
                }
            }
            piecesByWrite.descendingMap().forEach((write, places) -> {
                long base = write << PIECE_BITS | firstPiece;
                Run entries = store.getAll(Table.CELL_LOG, base + places.nextSetBit(0), base + places.length());
                for (int i = 0; i < entries.size(); i++) {
                    int place = (int) (entries.key(i) - base);
                    if (places.get(place)) {
                        overlays.get(place).putEntryBeneath(entries, i);
                    }
                }
            });
            for (int place = whole.nextClearBit(0); place < overlays.size(); place = whole.nextClearBit(place + 1)) {
                long first = (long) (firstPiece + place) * PIECE_RECORDS;
                overlays.get(place).putBeneath(below.range(LOGGED, first, first + PIECE_RECORDS));
            }
            return overlays;
        }

        @Override
        public void close() {
            viewed.remove(this);
            below.close();
        }
    }

    /** Where the newest version lies of each of a piece's records. */
    private static final class Overlay {
        private final byte[][] sources = new byte[PIECE_RECORDS][];
        private final int[] starts = new int[PIECE_RECORDS];
        private final int[] lengths = new int[PIECE_RECORDS];

        void putEntryBeneath(Run entries, int index) {
            byte[] source = entries.values();
            for (var in = new Decoder(source, entries.start(index), entries.length(index)); in.remaining() > 0; ) {
                int place = in.varint(PIECE_RECORDS - 1);
                int length = in.varint(source.length);
                putBeneath(place, source, in.skip(length), length);
            }
        }

        void putBeneath(Run records) {
            for (int i = 0; i < records.size(); i++) {
                putBeneath(
                        (int) (records.key(i) % PIECE_RECORDS), records.values(), records.start(i), records.length(i));
            }
        }

        private void putBeneath(int place, byte[] source, int start, int length) {
            if (sources[place] == null) {
                sources[place] = source;
                starts[place] = start;
                lengths[place] = length;
            }
        }

        void addTo(Run.Builder run, long key) {
            int place = (int) (key % PIECE_RECORDS);
            if (lengths[place] > 0) {
                run.add(key, sources[place], starts[place], lengths[place]);
            }
        }
    }

    @Override
    public Optional<byte[]> get(Table table, long key) {
        if (table != LOGGED) {
            return store.get(table, key);
        }
        try (View now = view()) {
            return now.get(table, key);
        }
    }

    @Override
    public Run getAll(Table table, long firstKey, long endKey) {
        return table == LOGGED ? Store.super.getAll(table, firstKey, endKey) : store.getAll(table, firstKey, endKey);
    }

    @Override
    public OptionalLong firstKeyFrom(Table table, long key) {
        if (table != LOGGED) {
            return store.firstKeyFrom(table, key);
        }
        try (View now = view()) {
            Run first = now.range(table, key, Long.MAX_VALUE, 1);
            return first.size() == 0 ? OptionalLong.empty() : OptionalLong.of(first.key(0));
        }
    }

    @Override
    public synchronized long endOf(Table table) {
        long unlogged = store.endOf(table);
        int piece = chains.length - 1;
        while (piece >= 0 && chains[piece] == null) {
            piece--;
        }
        long first = (long) piece * PIECE_RECORDS;
        if (table != LOGGED || piece < 0 || first + PIECE_RECORDS < unlogged) {
            return unlogged;
        }
        try (View now = view()) {
            return first + now.range(table, first, first + PIECE_RECORDS).size();
        }
    }

    @Override
    public void scan(Table table, Consumer<Run> visitor) {
        if (table != LOGGED || nextWrite == 0) {
            store.scan(table, visitor);
            return;
        }
        long endOfLog = (long) chains.length * PIECE_RECORDS;
        var firstKeys = new ArrayList<Long>();
        for (var key = OptionalLong.of(0); key.isPresent(); ) {
            firstKeys.add(key.getAsLong());
            long next = key.getAsLong() + SCAN_KEYS;
            key = next < endOfLog ? OptionalLong.of(next) : store.firstKeyFrom(table, next);
        }
        try (View now = view()) {
            ReadAhead.visit(firstKeys, key -> now.range(table, key, key + SCAN_KEYS), visitor);
        }
    }

    @Override
    public void clear(Table table) {
        if (table == LOGGED) {
            Store.super.clear(table);
        } else {
            store.clear(table);
        }
    }

    @Override
    public void forgetBelow(Table table, long key) {
        store.forgetBelow(table, key);
    }

    @Override
    public Optional<Path> scratchFolder() {
        return store.scratchFolder();
    }

    @Override
    public Duration writeStalls() {
        return store.writeStalls();
    }

    @Override
    public long bytesFrom(Table table, long key) {
        return store.bytesFrom(table, key);
    }

    @Override
    public void shred(Table table, long[] keys, Runnable whenDone) {
        store.shred(table, keys, whenDone);
    }

    @Override
    public void close() {
        store.close();
    }
}
