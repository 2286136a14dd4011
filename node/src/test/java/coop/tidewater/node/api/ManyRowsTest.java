package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A checkpoint is due after 256 positions here. */
class ManyRowsTest {
    @Test
    void aSnapshotStaysOnOfferThroughAMembersHundredActions() throws IOException {
        assertOnOfferAfterRunsOf(1);
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-87: a row brings a checkpoint as near as an action does",
            withExceptions = AssertionError.class)
    void alsoIfTheyAreFullBatches() throws IOException {
        assertOnOfferAfterRunsOf(256);
    }

    private static void assertOnOfferAfterRunsOf(int rows) throws IOException {
        try (var node = new ScriptedNode(
                8,
                Optional.empty(),
                ApiBudget.withAnyUplink(),
                new Cadence(16, 4096, 256, 96 << 20),
                Ledger.KEEP_ALL_HISTORY,
                new MemoryStore(),
                Runnable::run)) {
            pay(node, "Wages", 256);
            long offered = node.ledger.snapshots().getFirst().header().height();

            IntStream.range(0, 100).forEach(each -> pay(node, "Run " + each, rows));

            assertThat(node.ledger.snapshots()).anyMatch(kept -> kept.header().height() == offered);
        }
    }

    private static void pay(ScriptedNode node, String name, int rows) {
        var run = new PaymentRun(name, Collections.nCopies(rows, new Operation.Transfer(3, 1)));
        node.order(List.of(node.sign(2, run.batch(0))));
    }
}
