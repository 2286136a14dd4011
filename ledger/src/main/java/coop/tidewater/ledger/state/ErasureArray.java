package coop.tidewater.ledger.state;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.ledger.tree.Leaves;
import coop.tidewater.ledger.tree.TreeView;
import coop.tidewater.ledger.tree.VersionedTree;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The records of erasures. There are ever more, so they live on the disk, and memory holds only the root of each group of them. It has the
 * layers of a {@link PostArray}. Whatever goes into a proof or a new root is first checked against its group's root.
 */
final class ErasureArray implements Records.Array<Erasures> {
    private static final int GROUP_LEVEL = 5;
    private static final int GROUP_RECORDS = 1 << GROUP_LEVEL;

    /** A group takes 256 KB at most. */
    private static final int CACHED_GROUPS = 64;

    private static final byte[] NONE = Erasures.NONE.bytes();

    /**
     * What memory holds of a group.
     *
     * @param unsaved its records that the disk may not have yet. An empty one is never among them
     */
    record Lookup(long first, int size, Hash root, Map<Long, byte[]> unsaved) {}

    record Group(long first, List<byte[]> records, MerkleTree tree) {
        private static Group of(long first, List<byte[]> records) {
            return new Group(
                    first,
                    records,
                    MerkleTree.of(records.stream().map(Merkle::leafHash).toList()));
        }

        Erasures get(long number) {
            return number - first < records.size()
                    ? Decoder.whole(records.get((int) (number - first)), Erasures::decode)
                    : Erasures.NONE;
        }
    }

    private record Changes(Run records, NavigableMap<Long, byte[]> erasing, long count) {}

    private final WriteBehind disk;
    private final VersionedTree tree = new VersionedTree();
    private final NavigableMap<Long, byte[]> unsaved = new TreeMap<>();
    private final Deque<Changes> uncertifiedOldestFirst = new ArrayDeque<>();

    /** By their roots, so that none is ever out of date. */
    private final LinkedHashMap<Hash, Group> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);

    private NavigableMap<Long, byte[]> open = new TreeMap<>();
    private long count;
    private long sealedCount;
    private long certifiedCount;

    ErasureArray(Store store, WriteBehind disk) {
        this.disk = disk;
        var roots = new Run.Builder(Table.ERASURES);
        var group = new ArrayList<byte[]>();
        Runnable closeGroup = () -> {
            roots.add(roots.size(), Group.of(0, group).tree.root()::encode);
            group.clear();
        };
        store.scan(Table.ERASURES, records -> {
            for (int i = 0; i < records.size(); i++) {
                if (records.key(i) != count++) {
                    throw new NotHeldException("its state");
                }
                group.add(records.value(i));
                if (group.size() == GROUP_RECORDS) {
                    closeGroup.run();
                }
            }
        });
        if (!group.isEmpty()) {
            closeGroup.run();
        }
        tree.load(Leaves.of(roots.build()));
        this.sealedCount = count;
        this.certifiedCount = count;
    }

    // The open block

    @Override
    public long count() {
        return count;
    }

    @Override
    public Optional<Erasures> get(long number) {
        if (number >= count) {
            return Optional.empty();
        }
        byte[] record = Optional.ofNullable(open.get(number))
                .or(() -> number < sealedCount ? newest(number, sealedLookUp(number)) : Optional.empty())
                .orElse(NONE);
        return Optional.of(Decoder.whole(record, Erasures::decode));
    }

    @Override
    public void set(long number, Erasures record) {
        open.put(Objects.checkIndex(number, count), record.bytes());
    }

    @Override
    public long add(Erasures record) {
        count++;
        if (!Arrays.equals(record.bytes(), NONE)) {
            set(count - 1, record);
        }
        return count - 1;
    }

    /** As the block before the open one left it. */
    private Lookup sealedLookUp(long number) {
        Stream<NavigableMap<Long, byte[]>> layers = Stream.concat(
                Stream.of(unsaved), uncertifiedOldestFirst.stream().map(Changes::erasing));
        return lookUp(number, sealedCount, tree.applied(), layers);
    }

    static StoreException damaged(long number) {
        return StoreException.damaged("record " + number + " of the erasures is not as certified");
    }

    StateSummary.Extent seal() {
        var records = new Run.Builder(Table.ERASURES);
        var roots = new Run.Builder(Table.ERASURES);
        long[] numbers = LongStream.concat(
                        open.headMap(sealedCount).keySet().stream().mapToLong(Long::longValue),
                        LongStream.range(sealedCount, count))
                .toArray();
        for (int i = 0; i < numbers.length; ) {
            long number = numbers[i];
            Group before = read(sealedLookUp(number)).orElseThrow(() -> damaged(number));
            var members = new ArrayList<>(before.records);
            for (; i < numbers.length && numbers[i] < before.first + GROUP_RECORDS; i++) {
                byte[] record = open.getOrDefault(numbers[i], NONE);
                records.add(numbers[i], record);
                if (numbers[i] < sealedCount) {
                    members.set((int) (numbers[i] - before.first), record);
                } else {
                    members.add(record);
                }
            }
            roots.add(
                    before.first >> GROUP_LEVEL,
                    cache(Group.of(before.first, members)).tree.root()::encode);
        }
        uncertifiedOldestFirst.add(new Changes(records.build(), open, count));
        open = new TreeMap<>();
        sealedCount = count;
        return new StateSummary.Extent(count, tree.apply(Leaves.of(roots.build())));
    }

    void undoNewest() {
        uncertifiedOldestFirst.removeLast();
        count = uncertifiedOldestFirst.isEmpty() ? certifiedCount : uncertifiedOldestFirst.getLast().count;
        sealedCount = count;
        tree.undoNewest();
    }

    // Certified records: for the writer, or for a reader that holds the state's lock

    /** Gives the records that the block changed. */
    Run certifyOldest() {
        Changes changes = uncertifiedOldestFirst.remove();
        unsaved.putAll(changes.erasing);
        certifiedCount = changes.count;
        tree.certifyOldest();
        return changes.records;
    }

    void checkpointed() {
        unsaved.clear();
    }

    StateSummary.Extent certifiedExtent() {
        return new StateSummary.Extent(certifiedCount, tree.certified().root());
    }

    /** The roots of the subtrees of 2^level records. */
    List<Hash> certifiedRoots(int level) {
        return tree.certified().subtreeRoots(level - GROUP_LEVEL);
    }

    Lookup lookUp(long number) {
        return lookUp(number, certifiedCount, tree.certified(), Stream.of(unsaved));
    }

    private static Lookup lookUp(
            long number, long count, TreeView groups, Stream<NavigableMap<Long, byte[]>> layersOldestFirst) {
        long first = number - number % GROUP_RECORDS;
        int size = Math.clamp(count - first, 0, GROUP_RECORDS);
        var newer = new HashMap<Long, byte[]>();
        layersOldestFirst.forEachOrdered(layer -> newer.putAll(layer.subMap(first, first + size)));
        return new Lookup(first, size, size == 0 ? Merkle.EMPTY_ROOT : groups.leaf(first >> GROUP_LEVEL), newer);
    }

    /** The certified record with its path; nothing if there is no such record. */
    List<StateProof.Leaf> prove(long number, Group certified) {
        if (number >= certifiedCount) {
            return List.of();
        }
        int place = (int) (number - certified.first);
        var path = new ArrayList<>(certified.tree.path(place));
        path.addAll(tree.certified().path(number >> GROUP_LEVEL));
        return List.of(new StateProof.Leaf(certified.records.get(place), path));
    }

    // Any thread, with no lock

    /** Empty if the disk does not hold what the lookup saw. */
    Optional<Group> read(Lookup lookup) {
        return cached(lookup.root)
                .map(alike -> new Group(lookup.first, alike.records, alike.tree))
                .or(() -> Optional.of(Group.of(
                                lookup.first,
                                LongStream.range(lookup.first, lookup.first + lookup.size)
                                        .mapToObj(
                                                number -> newest(number, lookup).orElse(NONE))
                                        .toList()))
                        .filter(group -> group.tree.root().equals(lookup.root))
                        .map(this::cache));
    }

    private Optional<byte[]> newest(long number, Lookup lookup) {
        return Optional.ofNullable(lookup.unsaved.get(number)).or(() -> disk.get(Table.ERASURES, number));
    }

    private synchronized Optional<Group> cached(Hash root) {
        return Optional.ofNullable(leastRecentFirst.get(root));
    }

    private synchronized Group cache(Group group) {
        leastRecentFirst.put(group.tree.root(), group);
        if (leastRecentFirst.size() > CACHED_GROUPS) {
            leastRecentFirst.pollFirstEntry();
        }
        return group;
    }
}
