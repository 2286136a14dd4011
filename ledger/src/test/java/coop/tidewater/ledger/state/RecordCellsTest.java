package coop.tidewater.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.OffHeap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RecordCellsTest {
    private final Random random = new Random(1);
    private final List<byte[]> model = new ArrayList<>();

    @AutoClose
    private final OffHeap memory = new OffHeap();

    private final RecordCells cells = new RecordCells(Table.SPACES, memory);

    @Test
    void runsThatAreAppendedOnManyThreadsShareNoTailWithOneAnotherOrWithLaterChanges() {
        for (int appended : new int[] {1, 2_048, 2_049, 0, 40_000, 5, 9_000}) {
            var run = new Run.Builder(Table.SPACES);
            for (int number = 0; number < model.size(); number += 1 + random.nextInt(20)) {
                model.set(number, record());
                run.add(number, model.get(number));
            }
            for (int added = 0; added < appended; added++) {
                model.add(record());
                run.add(model.size() - 1L, model.getLast());
            }

            cells.set(run.build());

            assertThat(cells.size()).isEqualTo(model.size());
            assertThat(IntStream.range(0, model.size())
                            .filter(number -> !Arrays.equals(cells.get(number), model.get(number)))
                            .limit(5))
                    .isEmpty();
        }
    }

    @Test
    void aRunWithAGapIsRefused() {
        Run gapped =
                new Run.Builder(Table.SPACES).add(0, record()).add(2, record()).build();

        assertThatThrownBy(() -> cells.set(gapped)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThat(cells.size()).isZero();
    }

    /** From a few bytes to five tails. */
    private byte[] record() {
        var bytes = new byte[1 + random.nextInt(700)];
        random.nextBytes(bytes);
        return bytes;
    }
}
