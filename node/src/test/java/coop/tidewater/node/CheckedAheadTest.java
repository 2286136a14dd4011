package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.snapshot.Checked;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.node.runtime.CheckedAhead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CheckedAheadTest {
    private final Queue<Runnable> writer = new ArrayDeque<>();
    private final CheckedAhead ahead = new CheckedAhead(Runnable::run, writer::add, 100);

    @Test
    void checksWaitForASlowWriterAndEvenTheLongestHasItsTurn() {
        var kept = new ArrayList<Long>();
        for (long bytes : new long[] {60, 70, 500, 10}) {
            ahead.add(() -> Checked.weighing(bytes, () -> Delivery.KEPT), checked -> kept.add(checked.heapBytes()));
        }
        assertThat(writer).hasSize(2);

        while (!writer.isEmpty()) {
            writer.remove().run();
        }
        assertThat(kept).containsExactly(60L, 70L, 500L, 10L);
    }
}
