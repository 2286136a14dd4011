package coop.tidewater.ledger.state;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.DenseTree;
import coop.tidewater.ledger.tree.Nodes;
import coop.tidewater.ledger.tree.TrailingTree;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * One of the state's arrays, wholly in memory. The writer sees three layers: the records that the open block has
 * touched, over those of the blocks that are not yet certified, over the certified ones. Readers see only the last.
 */
final class HotArray<T extends StateRecord> implements Records.Array<T> {
    private static final int USUAL_RECORD_BYTES = 96;
    private static final int LONG_RECORD_BYTES = 256;
    /** A block that changes more is encoded and hashed in slices, side by side, so that idle processors shorten the wait for its root. */
    private static final int SLICE_RECORDS = 2048;

    private final Table table;
    private final Function<Decoder, T> decode;
    private final TrailingTree tree = new TrailingTree();
    private final RecordCells certified = new RecordCells();
    private final Deque<Run> uncertifiedNewestFirst = new ArrayDeque<>();
    private Map<Long, T> touched = new HashMap<>();
    private Map<Long, T> read = new HashMap<>();
    private long count;
    /** Readers' copies of long certified records, which would otherwise be decoded again for each action. */
    private final Map<Long, T> decodedLongRecords = new ConcurrentHashMap<>();

    HotArray(Store store, Table table, Function<Decoder, T> decode) {
        this.table = table;
        this.decode = decode;
        store.scan(table, records -> {
            if (records.size() > 0 && records.key(records.size() - 1) != certified.size() + records.size() - 1L) {
                throw new NotHeldException("its state");
            }
            certified.set(records);
            tree.load(Nodes.hashing(records));
        });
        this.count = certified.size();
    }

    /**
     * Only a record that is set counts among a block's changes. An action that takes no position sets none, so a block
     * has the same changes whether it is applied or replayed, and every node takes its checkpoints at the same blocks.
     */
    @Override
    public Optional<T> get(long number) {
        T changed = touched.get(number);
        if (changed != null) {
            return Optional.of(changed);
        }
        return number < count ? Optional.of(read.computeIfAbsent(number, this::untouched)) : Optional.empty();
    }

    void prefetch(int count, IntToLongFunction numbers) {
        certified.prefetch(count, numbers);
    }

    private T untouched(long number) {
        return Decoder.whole(Run.find(uncertifiedNewestFirst, number).orElseGet(() -> certified.get(number)), decode);
    }

    @Override
    public void set(long number, T record) {
        touched.put(Objects.checkIndex(number, count), record);
    }

    /** One look-up instead of three, which is most of what a payment in a batch costs the rules. */
    @Override
    public void change(long number, UnaryOperator<T> change) {
        touched.compute(
                Objects.checkIndex(number, count),
                (_, changed) -> change.apply(changed == null ? untouched(number) : changed));
    }

    @Override
    public long add(T record) {
        touched.put(count, record);
        return count++;
    }

    /** Closes the open block. */
    StateSummary.Extent seal() {
        long[] numbers =
                touched.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
        List<Slice> slices = IntStream.range(0, Math.max(1, Math.ceilDiv(numbers.length, SLICE_RECORDS)))
                .parallel()
                .mapToObj(slice -> slice(numbers, slice * SLICE_RECORDS))
                .toList();
        touched = HashMap.newHashMap(touched.size());
        read = HashMap.newHashMap(read.size());
        uncertifiedNewestFirst.addFirst(
                Run.joining(slices.stream().map(Slice::records).toList()));
        return new StateSummary.Extent(
                count,
                tree.apply(Nodes.joining(slices.stream().map(Slice::leaves).toList())));
    }

    private record Slice(Run records, Nodes leaves) {}

    private Slice slice(long[] numbers, int from) {
        int to = Math.min(numbers.length, from + SLICE_RECORDS);
        var changes = new Run.Builder(table, to - from, USUAL_RECORD_BYTES);
        for (int i = from; i < to; i++) {
            changes.add(numbers[i], Objects.requireNonNull(touched.get(numbers[i]))::encode);
        }
        Run records = changes.build();
        return new Slice(records, Nodes.hashing(records));
    }

    /** Shows readers the oldest uncertified block, and gives the records that it changed. */
    Run certifyOldest() {
        Run changes = uncertifiedNewestFirst.removeLast();
        certified.set(changes);
        decodedLongRecords.clear();
        tree.certifyOldest();
        return changes;
    }

    DenseTree certifiedTree() {
        return tree.certified();
    }

    StateSummary.Extent certifiedExtent() {
        return new StateSummary.Extent(certified.size(), tree.certified().root());
    }

    Optional<byte[]> certifiedBytes(long number) {
        return number >= 0 && number < certified.size() ? Optional.of(certified.get(number)) : Optional.empty();
    }

    /** For a reader, who must not change it. */
    Optional<T> certified(long number) {
        return certifiedBytes(number)
                .map(bytes -> bytes.length < LONG_RECORD_BYTES
                        ? Decoder.whole(bytes, decode)
                        : decodedLongRecords.computeIfAbsent(number, _ -> Decoder.whole(bytes, decode)));
    }

    /** The certified record with its path; nothing if there is no such record. */
    List<StateProof.Leaf> prove(long number) {
        return certifiedBytes(number)
                .map(record ->
                        List.of(new StateProof.Leaf(record, tree.certified().path((int) number))))
                .orElse(List.of());
    }
}
