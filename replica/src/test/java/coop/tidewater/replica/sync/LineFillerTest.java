package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.snapshot.Arrears.Unlined;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LineFillerTest {
    private static final int STRETCHES = 100;
    private final TestNode node = new TestNode(7);
    private final Downloader downloader = new Downloader(node.peers, node, 1 << 20);
    private final LineFiller filler = new LineFiller(downloader, node.effects, node, node.counters);

    @Test
    void aLongGapTakesFarFewerRoundTripsThanItHasStretchesThoughSomeAnswersAreForged() {
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, STRETCHES, 0));
        long left = STRETCHES;
        int checks = 0;
        need(left);
        for (int trips = 0; trips < STRETCHES / 2; trips++) {
            for (filler.tick(); node.called.remove("keepChains"); filler.tick()) {
                boolean isForged = ++checks % 12 == 0;
                filler.checked(1, isForged ? Delivery.FORGED : Delivery.KEPT);
                need(isForged ? left : --left);
            }
            answerAll();
        }
        assertThat(left).isZero();
    }

    private void need(long height) {
        filler.need(endingBy(height).map(stretch -> stretch.followedBy(LineFillerTest::endingBy)));
    }

    private static Optional<Unlined> endingBy(long height) {
        return height > 0 ? Optional.of(new Unlined(height, height, height)) : Optional.empty();
    }

    private void answerAll() {
        downloader.tick();
        node.pass(100);
        List<TestNode.Sent> asked = List.copyOf(node.sent);
        node.sent.clear();
        for (TestNode.Sent sent : asked.reversed()) {
            var request = (Message.AskChains) sent.message();
            downloader
                    .receive(sent.peer(), Message.Slice.of(request, new byte[1]).getFirst())
                    .ifPresent(bytes -> filler.receive(sent.peer(), request, bytes));
        }
    }
}
