package coop.tidewater.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** With enough records that most lie off the heap, and enough changes that branches are hashed side by side. */
class HotArrayTest {
    private record Blob(byte[] bytes) implements StateRecord {
        @Override
        public void encode(Encoder out) {
            out.raw(bytes);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Blob blob && Arrays.equals(bytes, blob.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }
    }

    private static final StateTable<Blob> BLOBS =
            new StateTable<>(StateTable.SPACES.number(), in -> new Blob(in.raw(in.remaining())), true);

    private final Random random = new Random(1);
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final MemoryStore store = new MemoryStore();

    @AutoClose
    private final OffHeap memory = new OffHeap();

    private final HotArray<Blob> array = new HotArray<>(store, BLOBS, memory);
    private final List<byte[]> model = new ArrayList<>();
    private final Queue<List<byte[]>> uncertified = new ArrayDeque<>();
    private List<byte[]> certified = List.of();

    @Test
    void readersSeeJustTheCertifiedBlockWhileLaterOnesOverwriteGrowAndClearIt() {
        var isOver = new AtomicBoolean();
        CompletableFuture<Integer> reader =
                CompletableFuture.supplyAsync(() -> readUntil(isOver), Thread.ofPlatform()::start);
        for (int block = 0; block < 60; block++) {
            if (block == 50) {
                array.clear();
                model.clear();
            }
            change(random.nextInt(3) == 0 ? random.nextInt(3) : 6_000);
            assertThat(array.seal().get().count()).isEqualTo(model.size());
            uncertified.add(List.copyOf(model));
            while (uncertified.size() > random.nextInt(8)) {
                certifyOldest();
            }
        }
        isOver.set(true);

        assertThat(reader.join()).isPositive();
        assertThat(array.certifiedExtent())
                .isEqualTo(new HotArray<>(store, BLOBS, memory).certifiedExtent())
                .extracting(StateSummary.Extent::root)
                .isEqualTo(
                        MerkleTree.of(certified.stream().map(Merkle::leafHash).toList())
                                .root());
        memory.close();
        assertThat(memory.isFreed()).as("whether anything lay off the heap").isTrue();
    }

    @Test
    void aBlockThatIsUndoneLeavesNoTraceForTheWriterOrForReaders() {
        var isOver = new AtomicBoolean();
        CompletableFuture<Integer> reader =
                CompletableFuture.supplyAsync(() -> readUntil(isOver), Thread.ofPlatform()::start);
        for (int block = 0; block < 40; block++) {
            List<byte[]> before = List.copyOf(model);
            change(random.nextInt(3) == 0 ? random.nextInt(3) : 4_000);
            assertThat(array.seal().get())
                    .isEqualTo(new StateSummary.Extent(
                            model.size(),
                            MerkleTree.of(model.stream().map(Merkle::leafHash).toList())
                                    .root()));
            if (random.nextBoolean()) {
                lock.writeLock().lock();
                try {
                    array.undoNewest();
                } finally {
                    lock.writeLock().unlock();
                }
                model.clear();
                model.addAll(before);
            } else {
                uncertified.add(List.copyOf(model));
            }
            while (uncertified.size() > random.nextInt(4)) {
                certifyOldest();
            }
        }
        isOver.set(true);
        assertThat(reader.join()).isPositive();
    }

    @Test
    void afterAnUndoneBlockChangesAreStillStampedWithTheirOwn() {
        array.add(new Blob(new byte[1]));
        sealAndCertify();
        var _ = array.seal().get();
        array.undoNewest();
        array.set(0, new Blob(new byte[2]));
        sealAndCertify();

        assertThat(array.unchangedSince(1, 0)).isNotEqualTo(ChangeStamps.Unchanged.ALL);
        assertThat(array.unchangedSince(2, 0)).isEqualTo(ChangeStamps.Unchanged.ALL);
    }

    private void sealAndCertify() {
        var _ = array.seal().get();
        uncertified.add(List.of());
        certifyOldest();
    }

    @Test
    void aPassOverAllLongRecordsDoesNotKeepThemInTheHeap() {
        for (int i = 0; i < 5_000; i++) {
            array.add(new Blob(new byte[600]));
        }
        var _ = array.seal().get();
        uncertified.add(List.of());
        certifyOldest();
        Blob first = array.certified(0).orElseThrow();
        assertThat(array.certified(0)).containsSame(first);

        LongStream.range(0, 5_000)
                .forEach(number -> assertThat(array.certified(number)).isPresent());

        assertThat(array.certified(0).orElseThrow()).isNotSameAs(first);
    }

    private void change(int records) {
        int lastSet = 0;
        for (int i = 0; i < records; i++) {
            var bytes = new byte[1 + random.nextInt(random.nextBoolean() ? 130 : 400)];
            random.nextBytes(bytes);
            if (model.isEmpty() || random.nextBoolean()) {
                array.add(new Blob(bytes));
                model.add(bytes);
            } else {
                int number = random.nextInt(model.size());
                assertThat(array.get(number).orElseThrow().bytes).isEqualTo(model.set(number, bytes));
                array.set(number, new Blob(bytes));
                lastSet = number;
            }
            if (random.nextInt(100) == 0) {
                array.beginWave(new long[] {0, Long.MAX_VALUE}, 2);
                if (lastSet < certified.size()) {
                    assertThat(array.certifiedBytes(lastSet).orElseThrow()).isEqualTo(certified.get(lastSet));
                }
            }
        }
    }

    private void certifyOldest() {
        var batch = new Batch();
        lock.writeLock().lock();
        try {
            array.certifyOldest(batch);
            certified = uncertified.remove();
        } finally {
            lock.writeLock().unlock();
        }
        new WriteBehind(store, Runnable::run).submit(batch);
    }

    private int readUntil(AtomicBoolean isOver) {
        var draws = new Random(2);
        int proofs = 0;
        while (!isOver.get()) {
            lock.readLock().lock();
            try {
                if (!certified.isEmpty()) {
                    int number = draws.nextInt(certified.size());
                    StateProof.Leaf leaf = array.prove(number).getFirst();
                    assertThat(leaf.record()).isEqualTo(certified.get(number));
                    assertThat(Merkle.rootOf(Merkle.leafHash(leaf.record()), number, certified.size(), leaf.path()))
                            .contains(array.certifiedExtent().root());
                    proofs++;
                }
            } finally {
                lock.readLock().unlock();
            }
        }
        return proofs;
    }
}
