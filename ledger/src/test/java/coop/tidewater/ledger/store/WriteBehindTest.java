package coop.tidewater.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class WriteBehindTest {
    private static final int LONG_BYTES = 1 << 20;
    private final MemoryStore store = new MemoryStore();
    private final WriteBehind disk = new WriteBehind(store, Runnable::run);

    @Test
    void longBlocksAreReadAtOnceAndWrittenTogetherBeforeWhateverFollows() {
        disk.submitInBulk(block(1, LONG_BYTES));
        disk.submitInBulk(block(2, LONG_BYTES));
        assertThat(store.unsyncedWrites()).isZero();
        assertThat(disk.get(Table.BLOCK_BODIES, 1).map(body -> body.length)).contains(LONG_BYTES);

        disk.submit(block(2, 7));
        assertThat(store.unsyncedWrites()).isOne();
        disk.submitInBulk(block(3, LONG_BYTES));
        disk.sync(() -> {});
        store.losePower();

        assertThat(store.bytesFrom(Table.BLOCK_BODIES, 0)).isEqualTo(2 * LONG_BYTES + 7);
    }

    @Test
    void aShortBlockWaitsForNoneAndLongOnesOnlyForSoMany() {
        disk.submitInBulk(block(1, 7));
        assertThat(store.unsyncedWrites()).isOne();
        for (int height = 2; height < 100; height++) {
            disk.submitInBulk(block(height, LONG_BYTES));
        }
        assertThat(store.unsyncedWrites()).isEqualTo(5);
    }

    @Test
    void whatAStepKeepsCountsAgainstTheRoomUntilItHasRun() throws InterruptedException {
        var steps = new LinkedBlockingQueue<Runnable>();
        var slow = new WriteBehind(store, steps::add, LONG_BYTES);
        slow.then(LONG_BYTES, _ -> {});
        slow.awaitRoom();
        slow.then(1, _ -> {});

        Thread writer = Thread.ofPlatform().daemon().start(slow::awaitRoom);
        while (writer.isAlive() && writer.getState() != Thread.State.WAITING) {
            Thread.yield();
        }
        assertThat(writer.isAlive()).isTrue();
        steps.take().run();
        steps.take().run();
        writer.join();

        slow.then(LONG_BYTES, _ -> {});
        slow.awaitRoom();
    }

    private static Batch block(long height, int bytes) {
        var batch = new Batch();
        batch.add(Run.of(Table.BLOCK_BODIES, height, new byte[bytes]));
        return batch;
    }
}
