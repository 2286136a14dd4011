package coop.tidewater.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.DenseTree;
import coop.tidewater.ledger.tree.Leaves;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryLimitTest {
    private static final int CHUNK_RECORDS = 1 << 15;
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    private Path folder;

    @Test
    void recordsOfAnyLengthTakeNoMoreMemoryThanTheLimits() {
        try (OffHeap memory = OffHeap.spillingInto(folder, 6 << 20, 4 << 20, 0)) {
            var cells = new RecordCells(Table.ACCOUNTS, memory);
            var model = new byte[3 * CHUNK_RECORDS][];
            for (int step = 0; step < 5 * model.length; step++) {
                int number = step < model.length ? step : random.nextInt(model.length);
                model[number] = step < model.length || random.nextInt(4) == 0 ? anyRecord() : edited(model[number]);
                cells.set(number, model[number]);
            }
            for (int number = 0; number < model.length; number++) {
                assertThat(Arrays.mismatch(cells.get(number), model[number])).isNegative();
            }
            assertThat(memory.residentBytes()).isEqualTo(10 << 20);
            assertThat(folder).isEmptyDirectory();
        }
    }

    @Test
    void tailsTakeTheRoomThatTheAccountsCanSpareAndNoMore() {
        try (OffHeap memory = OffHeap.spillingInto(folder, 64 << 20, 4 << 20, 4 << 20)) {
            var cells = new RecordCells(Table.SPACES, memory);
            while (cells.size() < 2 * CHUNK_RECORDS) {
                cells.set(cells.size(), new byte[300]);
            }
            assertThat(memory.secondary().residentBytes()).isEqualTo(8 << 20);
        }
        var eightGibibytes = new MemoryBudget(8L << 30, 3L << 30);
        assertThat(eightGibibytes.spareBytes(1_000)).isEqualTo(272_000);
        assertThat(eightGibibytes.spareBytes(10_000_000)).isBetween(200_000_000L, 300_000_000L);
        assertThat(eightGibibytes.spareBytes(20_000_000)).isZero();
    }

    @Test
    void anAccountTakesItsCellItsHashesAndItsStamps() {
        try (var memory = new OffHeap()) {
            var cells = new RecordCells(Table.ACCOUNTS, memory);
            var records = new Run.Builder(Table.ACCOUNTS);
            while (records.size() < 8 * CHUNK_RECORDS) {
                records.add(records.size(), new byte[1]);
                cells.set(cells.size(), new byte[1]);
            }
            new DenseTree(Optional.of(memory)).set(Leaves.hashing(records.build()));
            new ChangeStamps(memory).grow(cells.size());
            assertThat(memory.residentBytes() / cells.size()).isBetween(256L, 272L);
        }
    }

    @Test
    void aDiskThatRefusesIsAFailureOfTheStore() {
        try (OffHeap memory = OffHeap.spillingInto(folder.resolve("gone"), 0, 0, 0)) {
            assertThatThrownBy(() -> new ChangeStamps(memory).grow(CHUNK_RECORDS))
                    .isInstanceOf(StoreException.class);
        }
    }

    /** It begins as an account with a card does. */
    private byte[] anyRecord() {
        return new Encoder()
                .raw(noise(PublicKey.BYTES))
                .varint(1)
                .octet(0x81)
                .octet(0)
                .bytes(noise(random.nextInt(200)))
                .raw(noise(random.nextInt(500)))
                .toBytes();
    }

    /** With a few bytes somewhere replaced by a few others. */
    private byte[] edited(byte[] record) {
        int from = random.nextInt(record.length);
        int to = Math.min(record.length, from + random.nextInt(20));
        return new Encoder()
                .raw(record, 0, from)
                .raw(noise(1 + random.nextInt(20)))
                .raw(record, to, record.length - to)
                .toBytes();
    }

    private byte[] noise(int length) {
        var bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
