package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What only an archive has, as after version 1, is brought onto the seats. */
class ImportedHistoryTest extends WithAnArchive {
    @Test
    void everyReceiptPostAndStatementIsGivenOnceTheArchiveIsGone() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        Action payment = node.payment(0);
        Receipt paid = node.order(List.of(payment)).receipt(0);
        postPages(2, Post.NONE);
        Receipt inALongBlock = client.entryAt(paid.position() + 300).join().receipt();
        passTo(Segment.BLOCKS + 5);
        pay();
        passTo(2 * Segment.BLOCKS);
        List<Long> statement = statementFrom(0);
        leaveToTheArchive();
        assertThat(node.ledger.blocks(paid.block().header().height(), 0)).isEmpty();
        assertThat(node.ledger.lines().volumeAt(paid.position())).isEmpty();

        new ScriptedSeats(node).sealAll(2);
        archive.names().forEach(archive::delete);

        assertThat(receiptAt(paid)).isEqualTo(paid);
        assertThat(receiptAt(inALongBlock)).isEqualTo(inALongBlock);
        assertThat(client.entryOf(payment.signer(), payment.number()).join().receipt())
                .isEqualTo(paid);
        assertThat(read(300)).isEqualTo(textOf(300));
        assertThat(statementFrom(0)).hasSize(2 * Post.PER_PAGE + 1).isEqualTo(statement);
    }

    @Test
    void soAreTheLinesAfterAGapThatAVoteHasLeft() throws IOException {
        requireTheLinesAfterAGap(1);
    }

    @Test
    void alsoThoseOfThePeriodInWhichTheGapEnds() throws IOException {
        requireTheLinesAfterAGap(0);
    }

    private void requireTheLinesAfterAGap(int firstPeriod) throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        Receipt lost = pay();
        passTo(2 * Segment.BLOCKS);
        vote(new Change.ReleaseHistory());
        passTo(3 * Segment.BLOCKS);
        Archiver archiver = caughtUp();
        var state = new LedgerView(node.ledger);
        long fromMillis = 0;
        var paid = new ArrayList<Long>();
        for (int period = 0; period < 3; period++) {
            node.timeMillis += 1_000;
            fromMillis = period == firstPeriod ? node.timeMillis : fromMillis;
            Receipt receipt = pay();
            paid.add(receipt.position());
            while (state.periods()
                    .withLinesOf(receipt.block().header().height())
                    .isEmpty()) {
                node.timeMillis += 1_000;
                node.order(List.of(node.payment(2)));
            }
        }
        long last = state.periods().sealing().periods() - 1;
        passTo(Math.ceilDiv(node.ledger.applied().height(), Segment.BLOCKS) * Segment.BLOCKS);
        archiver.catchUp();
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();
        assertThat(ScriptedNode.failureOf(client.entryAt(lost.position())).code())
                .isEqualTo(Problem.Code.ARCHIVED);
        assertThat(paid)
                .allMatch(position -> node.ledger.lines().volumeAt(position).isEmpty());

        var seats = new ScriptedSeats(node);
        for (int left = 500; left > 0 && state.periods().get(last).seal().isEmpty(); left--) {
            seats.step(2);
        }
        archive.names().forEach(archive::delete);

        assertThat(statementFrom(fromMillis)).containsExactlyInAnyOrderElementsOf(paid.subList(firstPeriod, 3));
    }
}
