package coop.tidewater.ledger.state;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.Leaves;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.ledger.tree.VersionedTree;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One of the state's arrays, wholly in memory, and there once. The writer overwrites its cells as it goes, without a lock,
 * and readers see them through the undo logs of the blocks that are not certified.
 */
final class HotArray<T extends StateRecord> implements Records.Array<T> {
    private static final int LONG_RECORD_BYTES = 512;
    private static final int MAX_DECODED_LONG_RECORDS = 2048;
    private static final int MIN_CHANGES_TO_SHARE_OUT = 128;
    private static final int MAX_EXPECTED_CHANGES = 1 << 15;
    private static final int SELECTED_AT_ONCE = 128;
    private static final int MAX_SCRATCH_BYTES = 8 << 20;

    private static final int LATELY_DECODED = 512;

    private record Decoded<T>(byte[] bytes, T record) {}

    private record Sealed(Run changes, long count, List<Long> changedCards) {}

    private final Table table;
    private final Function<Decoder, T> decode;
    private final VersionedTree tree;
    private final RecordCells cells;
    private final ChangeStamps stamps;

    private final Deque<Sealed> uncertified = new ArrayDeque<>();
    /** Of the newest sealed block. Until it is done, other threads are changing the tree. */
    private @Nullable ForkJoinTask<Hash> hashing;

    private OpenRecords<T> open;
    private Encoder scratch = new Encoder();
    private long count;
    private long certifiedCount;

    /** Oldest first. The last is the open block's. */
    private volatile List<OldRecords> undoLogs = List.of();

    /** Readers' copies of long certified records, which would otherwise be decoded again for each action. */
    private final Map<Long, T> decodedLongRecords = new ConcurrentHashMap<>();

    private final AtomicReferenceArray<@Nullable Decoded<T>> latelyDecoded = new AtomicReferenceArray<>(LATELY_DECODED);

    HotArray(Store store, StateTable<T> contents, OffHeap memory) {
        this(store, contents, memory, _ -> {});
    }

    /** @param visitor is shown the records as they are loaded, before anybody has checked them */
    HotArray(Store store, StateTable<T> contents, OffHeap memory, Consumer<Run> visitor) {
        this.table = Table.of(contents);
        this.decode = contents.decoder();
        this.tree = new VersionedTree(memory);
        this.cells = new RecordCells(table, memory);
        this.stamps = new ChangeStamps(memory);
        this.open = openBlock(0);
        store.scan(table, records -> {
            if (records.size() > 0 && records.key(records.size() - 1) != cells.size() + records.size() - 1L) {
                throw new NotHeldException("its state");
            }
            visitor.accept(records);
            load(records);
        });
        awaitHashing();
        stamps.advance();
    }

    /** Sets certified records, while there is no reader and no uncertified block. They are hashed on other threads. */
    void load(Run records) {
        cells.set(records);
        stamps.grow(cells.size());
        count = records.size() == 0 ? count : Math.max(count, records.key(records.size() - 1) + 1);
        certifiedCount = count;
        awaitHashing();
        hashing = begin(records, tree::load);
    }

    /** From here on it is as if it had just been loaded. */
    void restart() {
        stamps.restart();
        undoLogs = List.of();
        open = openBlock(0);
        decodedLongRecords.clear();
    }

    private OpenRecords<T> openBlock(int expectedChanges) {
        scratch = scratch.buffer().length > MAX_SCRATCH_BYTES ? new Encoder() : scratch;
        var next = new OpenRecords<>(decode, cells, stamps, Math.min(expectedChanges, MAX_EXPECTED_CHANGES), scratch);
        var logs = new ArrayList<>(undoLogs);
        logs.add(next.undoLog());
        undoLogs = logs;
        return next;
    }

    private static ForkJoinTask<Hash> begin(Run records, Function<Leaves, Hash> intoTree) {
        ForkJoinTask<Hash> root = ForkJoinTask.adapt(() -> intoTree.apply(Leaves.hashing(records)));
        if (records.size() >= MIN_CHANGES_TO_SHARE_OUT) {
            return root.fork();
        }
        root.invoke();
        return root;
    }

    @Override
    public long count() {
        return count;
    }

    /**
     * Only a record that is set counts among a block's changes. An action that takes no position sets none, so a block
     * has the same changes whether it is applied or replayed, and every node takes its checkpoints at the same blocks.
     */
    @Override
    public Optional<T> get(long number) {
        return number < count ? Optional.of(open.get(number)) : Optional.empty();
    }

    @Override
    public <R> Optional<R> getAs(long number, Function<Decoder, R> other) {
        return number < count ? Optional.of(open.getAs(number, other)) : Optional.empty();
    }

    @Override
    public long[] select(Predicate<Decoder> isSurelyNot, Predicate<T> isWanted) {
        long end = Math.min(count, cells.size());
        return LongStream.range(0, Math.ceilDiv(end, SELECTED_AT_ONCE))
                .parallel()
                .flatMap(part -> {
                    long[] numbers = LongStream.range(
                                    part * SELECTED_AT_ONCE, Math.min(end, (part + 1) * SELECTED_AT_ONCE))
                            .toArray();
                    cells.prefetch(numbers, numbers.length);
                    var record = new Encoder();
                    return LongStream.of(numbers).filter(number -> {
                        cells.appendTo(record.clear(), number);
                        return !isSurelyNot.test(new Decoder(record.buffer(), 0, record.size()))
                                && isWanted.test(peek(number));
                    });
                })
                .toArray();
    }

    @Override
    public T peek(long number) {
        return Decoder.whole(cells.get(number), decode);
    }

    @Override
    public void set(long number, T record) {
        open.set(Objects.checkIndex(number, count), record);
    }

    @Override
    public long add(T record) {
        set(count++, record);
        return count - 1;
    }

    void clear() {
        awaitHashing();
        count = 0;
        tree.clear();
    }

    void awaitHashing() {
        if (hashing != null) {
            hashing.join();
        }
    }

    /** Only for speed: the first so many of these are about to be used, and those that were used so far mostly will not be again. It overwrites the array. */
    void beginWave(long[] numbers, int howMany) {
        open.endWave();
        open.prefetch(numbers, howMany);
    }

    /** Closes the open block. Many changes are hashed on other threads, until the result is asked for or the next block is sealed. */
    Supplier<StateSummary.Extent> seal() {
        Run changes = open.changes(table, count);
        awaitHashing();
        ForkJoinTask<Hash> root = begin(changes, tree::apply);
        hashing = root;
        long sealedCount = count;
        uncertified.add(new Sealed(changes, count, open.changedCards()));
        stamps.advance();
        open = openBlock(open.size() + open.size() / 8);
        return () -> new StateSummary.Extent(sealedCount, root.join());
    }

    /** What the newest sealed block keeps until it is certified. */
    long newestHeapBytes() {
        awaitHashing();
        return uncertified.getLast().changes.sizeBytes()
                + undoLogs.get(uncertified.size() - 1).heapBytes()
                + tree.newestHeapBytes();
    }

    /** Of a sealed block that did not {@link #clear}, before the next has set anything. */
    void undoNewest() {
        awaitHashing();
        Run changes = uncertified.removeLast().changes;
        count = sealedCount();
        OldRecords before = undoLogs.get(uncertified.size());
        for (int i = 0; i < changes.size() && changes.key(i) < count; i++) {
            cells.set(changes.key(i), before.find(changes.key(i)).orElseThrow());
        }
        cells.truncate(count);
        stamps.retreat(count);
        tree.undoNewest();
        undoLogs = undoLogs.subList(0, uncertified.size());
        open = openBlock(changes.size());
    }

    /** What has stayed of a record from so many blocks after the state was loaded until now. */
    ChangeStamps.Unchanged unchangedSince(long blocks, long number) {
        return number < certifiedCount
                ? stamps.since(Math.min(blocks, Integer.MAX_VALUE - 1), number)
                : ChangeStamps.Unchanged.NOTHING;
    }

    /** These records as of the newest sealed block. */
    Run sealed(long[] ascending) {
        cells.prefetch(ascending, ascending.length);
        int bytes = 0;
        for (long number : ascending) {
            bytes += cells.length(number);
        }
        Run.Builder records = Run.Builder.ofExactly(table, ascending.length, bytes);
        for (long number : ascending) {
            records.add(number, out -> cells.appendTo(out, number));
        }
        return records.build();
    }

    long sealedCount() {
        return uncertified.isEmpty() ? certifiedCount : uncertified.getLast().count;
    }

    /** Before the open block has set it. */
    byte[] sealedBytes(long number) {
        return cells.get(number);
    }

    /** The accounts that the newest sealed block has added, or whose card it may have changed. */
    LongStream cardsChangedByNewest() {
        return uncertified.getLast().changedCards.stream().mapToLong(Long::longValue);
    }

    Hash sealedLeaf(long number) {
        return tree.applied().leaf(number);
    }

    /** Shows readers the oldest uncertified block, and adds its changes to the batch. */
    void certifyOldest(Batch toSave) {
        Sealed block = uncertified.remove();
        toSave.add(block.changes);
        if (block.count < certifiedCount) {
            toSave.add(Run.deleting(
                    table, LongStream.range(block.count, certifiedCount).toArray()));
        }
        certifiedCount = block.count;
        var logs = new ArrayList<>(undoLogs);
        logs.removeFirst();
        undoLogs = logs;
        decodedLongRecords.clear();
        tree.certifyOldest();
    }

    List<Hash> certifiedRoots(int level) {
        return tree.certified().subtreeRoots(level);
    }

    StateSummary.Extent certifiedExtent() {
        return new StateSummary.Extent(certifiedCount, tree.certified().root());
    }

    Optional<byte[]> certifiedBytes(long number) {
        if (number < 0 || number >= certifiedCount) {
            return Optional.empty();
        }
        // The cell is read first: if the writer was at it meanwhile, a log has the record.
        Optional<byte[]> newest = readRacily(number);
        VarHandle.loadLoadFence();
        for (OldRecords log : undoLogs) {
            Optional<byte[]> old = log.find(number);
            if (old.isPresent()) {
                return old;
            }
        }
        return Optional.of(newest.orElseThrow());
    }

    /** A cell that is being overwritten may hold anything, and lead to a tail that does not exist. */
    private Optional<byte[]> readRacily(long number) {
        try {
            return Optional.of(cells.get(number));
        } catch (IndexOutOfBoundsException torn) {
            return Optional.empty();
        }
    }

    /** Of an account that exists. While a block is being shown to readers, it is the key from before or after that. */
    @SuppressWarnings("ReferenceEquality") // Each change of the logs makes a new list.
    byte @Nullable [] certifiedKeyWithoutLock(long account) {
        while (true) {
            List<OldRecords> logs = undoLogs;
            byte[] key = readKeyRacily(account);
            VarHandle.loadLoadFence();
            if (logs == undoLogs) {
                return keptKeyOr(key, account, logs);
            }
        }
    }

    private byte @Nullable [] readKeyRacily(long account) {
        try {
            return cells.keyOf(account);
        } catch (IndexOutOfBoundsException torn) {
            return null;
        }
    }

    private static byte @Nullable [] keptKeyOr(byte @Nullable [] inItsCell, long account, List<OldRecords> logs) {
        for (OldRecords log : logs) {
            byte[] kept = log.keys().isEmpty() ? null : log.keys().get(account);
            if (kept != null) {
                return kept;
            }
        }
        return inItsCell;
    }

    void prefetchKeys(long[] accounts) {
        cells.prefetchKeys(accounts);
    }

    /** For the writer: each account whose key the oldest uncertified block has replaced, with the old key. */
    void forEachKeyReplacedByOldest(BiConsumer<Long, byte[]> action) {
        List<OldRecords> logs = undoLogs;
        logs.getFirst().keys().forEach((account, before) -> {
            if (!Arrays.equals(before, keptKeyOr(cells.keyOf(account), account, logs.subList(1, logs.size())))) {
                action.accept(account, before);
            }
        });
    }

    long certifiedCount() {
        return certifiedCount;
    }

    /** For a reader, who must not change it. */
    Optional<T> certified(long number) {
        if (decodedLongRecords.size() > MAX_DECODED_LONG_RECORDS) {
            decodedLongRecords.clear();
        }
        return certifiedBytes(number)
                .map(bytes -> bytes.length < LONG_RECORD_BYTES
                        ? decoded(number, bytes)
                        : decodedLongRecords.computeIfAbsent(number, _ -> Decoder.whole(bytes, decode)));
    }

    /** A client's request looks at the same few records several times. Any thread may call this. */
    T decoded(long number, byte[] bytes) {
        int place = (int) (number % latelyDecoded.length());
        Decoded<T> last = latelyDecoded.get(place);
        if (last != null && Arrays.equals(last.bytes, bytes)) {
            return last.record;
        }
        T record = Decoder.whole(bytes, decode);
        if (bytes.length < LONG_RECORD_BYTES) {
            latelyDecoded.lazySet(place, new Decoded<>(bytes, record));
        }
        return record;
    }

    /** The certified record with its path; nothing if there is no such record. */
    List<StateProof.Leaf> prove(long number) {
        return certifiedBytes(number)
                .map(record ->
                        List.of(new StateProof.Leaf(record, tree.certified().path(number))))
                .orElse(List.of());
    }
}
