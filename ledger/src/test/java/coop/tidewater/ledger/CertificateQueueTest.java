package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test itself runs the disk's steps, so a writer that waited for one would hang. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CertificateQueueTest {
    private static final Cadence CADENCE = new Cadence(16, 5, 1 << 17, 96 << 20);

    private final Town town = new Town();
    private final Ledger source = Ledger.open(town.genesis, town.founded.copy());
    private final MemoryStore disk = town.founded.copy();
    private final Queue<Runnable> diskSteps = new ConcurrentLinkedQueue<>();
    private volatile Executor diskThread = Runnable::run;
    private final AtomicInteger syncs = new AtomicInteger();
    private final AtomicBoolean isBroken = new AtomicBoolean();
    private final Ledger follower = Ledger.open(town.genesis, watched(), step -> diskThread.execute(step), CADENCE);
    private final AtomicInteger wakes = new AtomicInteger();
    private final List<Long> shown = new ArrayList<>();
    private final CertificateQueue queue = new CertificateQueue(follower, this::show, wakes::incrementAndGet);
    private long fetchedHeight;

    @Test
    void theWriterGoesOnDuringASyncAndAllThatCameMeanwhileShareTheNext() {
        diskThread = diskSteps::add;
        syncs.set(0);
        for (int block = 0; block < 10; block++) {
            fetch();
        }
        assertThat(follower.certified().header().height()).isZero();

        finishDiskSteps();
        assertThat(wakes).hasValue(1);
        queue.certifyReady();
        assertThat(shown).containsExactly(1L);

        finishDiskSteps();
        queue.certifyReady();
        assertThat(shown).hasSize(10);
        assertThat(syncs).hasValue(2);
    }

    @Test
    void theWriterWaitsForADiskThatIsFarBehind() {
        diskThread = diskSteps::add;
        for (int block = 0; block < CertificateQueue.MAX_WAITING_BLOCKS; block++) {
            fetch();
        }

        Thread writer = Thread.ofPlatform().daemon().start(this::fetch);
        while (writer.isAlive() && !(LockSupport.getBlocker(writer) instanceof ForkJoinPool.ManagedBlocker)) {
            Thread.yield();
        }
        assertThat(shown).isEmpty();
        while (writer.isAlive()) {
            finishDiskSteps();
        }

        assertThat(shown).hasSize(CertificateQueue.MAX_WAITING_BLOCKS + 1);
    }

    @Test
    void aFailedSyncShowsNothingAndStopsTheWriter() {
        diskThread = diskSteps::add;
        fetch();
        isBroken.set(true);
        finishDiskSteps();

        assertThat(wakes).hasValue(1);
        assertThatThrownBy(queue::certifyReady).isInstanceOf(StoreException.class);
        assertThat(shown).isEmpty();
    }

    /** The first sync may end just after the writer has found it under way, and before the writer asks whether to start another. */
    @Test
    void aSyncThatBeganBeforeABlockWasShownDoesNotTakeBackThatItIsDurable() {
        diskThread = diskSteps::add;
        fetch();
        finishDiskSteps();
        follower.startSync(() -> {});
        queue.certifyReady();
        assertThat(follower.durable().header().height()).isOne();

        finishDiskSteps();

        assertThat(follower.durable().header().height()).isOne();
    }

    /** A block of its own that waits behind a fetched one may have another fetched one after it, and must then be saved too. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void whatIsShownOrCalledDurableOutlastsALossOfPowerAtAnyStep(int seed) {
        diskThread = diskSteps::add;
        var random = new Random(seed);
        long durable = 0;
        while (source.certified().header().height() < CertificateQueue.MAX_WAITING_BLOCKS) {
            switch (random.nextInt(8)) {
                case 0 -> fetch();
                case 1 -> makeOwn();
                case 2 -> queue.certifyReady();
                default -> runDiskStep();
            }
            assertThat(follower.durable().header().height()).isBetween(durable, heightAfterLossOfPower());
            durable = follower.durable().header().height();
        }

        while (!diskSteps.isEmpty()) {
            finishDiskSteps();
            queue.certifyReady();
        }
        assertThat(follower.certified().header()).isEqualTo(source.certified().header());
    }

    private void show(Receipts receipts) {
        long height = receipts.block().header().height();
        shown.add(height);
        if (height <= fetchedHeight) {
            assertThat(heightAfterLossOfPower()).isGreaterThanOrEqualTo(height);
        }
    }

    private long heightAfterLossOfPower() {
        return Ledger.open(town.genesis, disk.copyOfSynced(), Runnable::run, CADENCE)
                .certified()
                .header()
                .height();
    }

    private void fetch() {
        Block block = order(nextEvents());
        fetchedHeight = block.header().height();
        follower.replay(block);
        queue.add(block.certified());
        queue.certifyReady();
    }

    private void makeOwn() {
        List<CheckedEvent> events = nextEvents();
        Block block = order(events);
        BlockHeader header = block.header();
        follower.apply(0, header.round(), header.timeMillis(), events);
        queue.add(block.certified());
        queue.certifyReady();
    }

    private List<CheckedEvent> nextEvents() {
        Action payment = town.action(1, new Operation.Transfer(2, 1));
        return List.of(new CheckedEvent(Hash.ZERO, 0, List.of(payment), List.of()));
    }

    private Block order(List<CheckedEvent> events) {
        source.certify(Town.certified(source.apply(0, source.applied().nextRound(), town.nowMillis(), events)
                .orElseThrow()));
        return source.blocks(source.applied().height(), 0).getFirst();
    }

    private void runDiskStep() {
        if (diskSteps.poll() instanceof Runnable step) {
            step.run();
        }
    }

    private void finishDiskSteps() {
        while (!diskSteps.isEmpty()) {
            runDiskStep();
        }
    }

    private Store watched() {
        return (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (method.getName().equals("sync")) {
                        syncs.incrementAndGet();
                        if (isBroken.get()) {
                            throw new StoreException("the disk has failed");
                        }
                    }
                    return method.invoke(disk, arguments);
                });
    }
}
