package coop.tidewater.lab.sim.disaster;

import static coop.tidewater.lab.sim.disaster.ScriptedDisasterTest.heightOf;
import static coop.tidewater.lab.sim.disaster.ScriptedDisasterTest.play;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.tree.MemoryBudget;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whole nodes, whose shares of the heap are so small that a light load fills them. */
class SmallHeapTest {
    private static final long PATIENCE_MILLIS = 60_000;

    /** Some ten blocks fill the share of the uncertified. */
    private static final MemoryBudget SMALL = new MemoryBudget(3L << 30, 1 << 20);

    /** Even an empty block is more than that share. */
    private static final MemoryBudget TINY = new MemoryBudget(3L << 30, 60 << 10);

    @Test
    void aLaggingNodeThatStartsWithoutPeersAppliesNoMoreThanFits() throws IOException {
        play(4, 1, (federation, nodes) -> {
            Computer laggard = nodes.getFirst();
            restartWith(SMALL, federation, List.of(laggard));
            laggard.holdLedger(PATIENCE_MILLIS);
            federation.pass(3_000);
            long reached = heightOf(nodes.getLast());
            assertThat(reached - heightOf(laggard)).isGreaterThan(30);

            federation.cutOff().add(laggard);
            laggard.stop(false);
            laggard.start(false);
            federation.pass(3_000);
            assertThat(ledgerOf(laggard).uncertifiedBytes()).isBetween(1L, SMALL.uncertifiedBytes() * 3 / 2);

            federation.cutOff().clear();
            assertThat(federation.passUntil(PATIENCE_MILLIS, () -> heightOf(laggard) > reached))
                    .isTrue();
        });
    }

    @Test
    void blocksThatAreLargerThanTheirShareGoOnWithNoSeatToSpareAndIntoTheNextEpoch() throws IOException {
        play(4, 1, (federation, nodes) -> {
            restartWith(TINY, federation, nodes);
            Computer added = federation.addComputer();
            added.give(TINY);
            added.start(false);
            nodes.get(3).stop(false);
            assertThat(federation.givesAReceiptWithin(10)).isTrue();

            assertThat(federation.enact(Federation.admissionOf(added.id()))).isTrue();
            assertThat(federation.givesAReceiptWithin(60)).isTrue();
            assertThat(ledgerOf(added).roster().epoch()).isOne();
        });
    }

    @Test
    void soTheyDoWhenAllStartAgainWithLongLogs() throws IOException {
        play(4, 1, (federation, nodes) -> {
            restartWith(TINY, federation, nodes);
            nodes.forEach(node -> node.holdLedger(PATIENCE_MILLIS));
            federation.pass(5_000);
            long stood = heightOf(nodes.getFirst());
            nodes.forEach(node -> node.stop(true));
            nodes.subList(0, 3).forEach(node -> node.start(false));

            assertThat(federation.givesAReceiptWithin(60)).isTrue();
            assertThat(heightOf(nodes.getFirst())).isGreaterThan(stood + 40);
        });
    }

    /** Its room for the events that wait is full within a few seconds. */
    @Test
    void withNoSeatToSpareOneLaggingLedgerSlowsNobody() throws IOException {
        play(7, 1, (federation, nodes) -> {
            Computer laggard = nodes.getFirst();
            restartWith(SMALL, federation, List.of(laggard));
            nodes.subList(5, 7).forEach(node -> node.stop(false));
            federation.pass(2_000);
            long usual = blocksInFiveSeconds(federation, nodes.get(1));

            laggard.holdLedger(15_000);
            for (int turn = 0; turn < 3; turn++) {
                assertThat(blocksInFiveSeconds(federation, nodes.get(1))).isGreaterThan(usual / 2);
            }
            long reached = heightOf(nodes.get(1));
            assertThat(federation.passUntil(PATIENCE_MILLIS, () -> heightOf(laggard) > reached))
                    .isTrue();
        });
    }

    private static long blocksInFiveSeconds(Federation federation, Computer node) {
        long before = heightOf(node);
        federation.pass(5_000);
        return heightOf(node) - before;
    }

    private static void restartWith(MemoryBudget memory, Federation federation, List<Computer> nodes) {
        for (Computer node : nodes) {
            node.stop(false);
            node.give(memory);
            node.start(false);
        }
        federation.pass(3_000);
        assertThat(federation.givesAReceiptWithin(60)).isTrue();
    }

    private static Ledger ledgerOf(Computer node) {
        return node.running().orElseThrow().node().ledger();
    }
}
