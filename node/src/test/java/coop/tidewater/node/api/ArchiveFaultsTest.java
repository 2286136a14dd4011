package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.Audit;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.state.Reach;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An archive whose store fails, or which lies. */
class ArchiveFaultsTest extends WithAnArchive {
    @Test
    void anArchiveThatCannotWriteDoesNotGoOnFillingItsHeap() throws Exception {
        start(new ScriptedNode());
        archive.onWrite = _ -> fail("No space left on device");
        Archiver archiver = newArchiver();
        // As the follower's thread does, once a second.
        for (int tries = 1; tries <= 5; tries++) {
            passTo((long) tries * Segment.BLOCKS);
            assertThatThrownBy(archiver::catchUp).hasMessageContaining("No space left");
        }
        var unsealed = Archiver.class.getDeclaredField("unsealed");
        unsealed.setAccessible(true);
        assertThat((Map<?, ?>) unsealed.get(archiver)).hasSize(Segment.BLOCKS);

        archive.onWrite = _ -> {};
        archiver.catchUp();
        assertThat(audit().linesHeight()).isEqualTo(5 * Segment.BLOCKS);
    }

    @Test
    void aProgressThatCannotBeReadIsNotTakenForNoneAndADamagedOneIsNotBelieved() throws IOException {
        start(new ScriptedNode());
        passTo(Segment.BLOCKS);
        caughtUp();

        archive.onRead = name -> {
            if (name.equals("progress")) {
                fail("503 Slow Down");
            }
        };
        assertThatThrownBy(this::newArchiver).hasMessageContaining("Slow Down");
        archive.onRead = _ -> {};
        assertThat(newArchiver().held()).isEqualTo(new Reach(Segment.BLOCKS, 0));

        archive.flip("progress", archive.bytesOf("progress").length - 1);
        assertThat(caughtUp().held()).isEqualTo(new Reach(Segment.BLOCKS, 0));
    }

    private static void fail(String why) {
        throw new UncheckedIOException(new IOException(why));
    }

    /** They are of another history, in which the payment was of 500 credits. */
    @Test
    void falseLinesFailTheAuditEvenIfTheyReachBeyondTheBlocks() throws IOException {
        node = closedAfterwards(new ScriptedNode());
        node.order(List.of(node.sign(0, new Operation.Transfer(1, 500))));
        passTo(2 * Segment.BLOCKS);
        var other = new Store();
        new Archiver(other, Optional.empty(), clientOf(node), Optional.empty()).catchUp();
        start(new ScriptedNode());
        pay();
        passTo(Segment.BLOCKS);
        caughtUp();

        other.names().stream()
                .filter(name -> name.startsWith("lines/"))
                .forEach(name -> archive.put(name, other.bytesOf(name)));

        assertThatThrownBy(this::audit)
                .isInstanceOf(Audit.Discrepancy.class)
                .hasMessageContaining("the statements' lines");
    }
}
