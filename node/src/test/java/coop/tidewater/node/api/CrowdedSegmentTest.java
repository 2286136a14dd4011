package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import java.io.IOException;
import java.util.Collections;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A segment has 64 blocks, of one row each or of 125,000. Their lines wait in the heap until they are written. */
class CrowdedSegmentTest extends WithAnArchive {
    private static final int BATCHES = 100;

    @Test
    void theLinesOfAFullSegmentAreWrittenInParts() throws IOException {
        start(new ScriptedNode());
        var rows = Collections.nCopies(BATCHES * RunId.BATCH_ROWS, new Operation.Transfer(3, 1));
        for (int block = 0; block < 12; block++) {
            var run = new PaymentRun("Run " + block, rows);
            node.timeMillis += 3_600_000;
            node.order(IntStream.range(0, BATCHES)
                    .mapToObj(batch -> node.sign(2, run.batch(batch)))
                    .toList());
        }
        passTo(Segment.BLOCKS);
        assertThat(node.ledger.applied().position()).isGreaterThan(300_000);
        Archiver archiver = newArchiver();
        var written = new TreeSet<Long>();
        archive.onWrite = _ -> written.add(archiver.held().height());

        archiver.catchUp();

        assertThat(written).anyMatch(height -> height > 0 && height < Segment.BLOCKS);
        assertThat(audit().linesHeight()).isEqualTo(Segment.BLOCKS);
    }
}
