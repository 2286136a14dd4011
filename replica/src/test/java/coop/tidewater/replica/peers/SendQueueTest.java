package coop.tidewater.replica.peers;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.Effects;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.peers.SendQueue.Lane;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SendQueueTest {
    private static final Message LONG =
            new Message.Slice(new Message.AskOffer(), 0, false, new byte[Message.Slice.MAX_BYTES]);
    private static final Message SHORT = new Message.Slice(new Message.AskOffer(), 0, false, new byte[1_000]);

    private final TestNode node = new TestNode(4);
    private final SendQueue queue = node.sendQueue;

    @Test
    void whatIsUrgentGoesAheadOfWhatCanWait() {
        IntStream.range(0, 100).forEach(_ -> queue.sendLater(Lane.BLOCKS, 1, LONG));
        queue.tick();
        queue.send(2, SHORT);

        assertThat(node.sent).hasSizeLessThan(10).last().isEqualTo(new TestNode.Sent(2, SHORT));
    }

    @Test
    void theLanesShareWhatIsSpareByBytes() {
        IntStream.range(0, 1_000).forEach(_ -> queue.sendLater(Lane.BLOCKS, 1, LONG));
        IntStream.range(0, 50_000).forEach(_ -> queue.sendLater(Lane.OLD_EVENTS, 2, SHORT));
        while (node.nowMillis() < 1_000) {
            node.pass(queue.tick() - node.nowMillis());
        }

        double half = queue.spareBytesPerSecond() / 2;
        assertThat(List.of(bytesTo(1), bytesTo(2))).allMatch(bytes -> Math.abs(bytes / half - 1) < 0.05);
    }

    @Test
    void clientsTakeFromWhatIsLeftForAReturningPeerButNeverMostOfIt() {
        double idle = queue.spareBytesPerSecond();
        queue.sentToClients(1 << 30);

        assertThat(queue.spareBytesPerSecond()).isStrictlyBetween(idle / 2, idle);
    }

    @Test
    void aLongEventIsPushedAtTheLinksRateAndAShortOneAtOnce() {
        var copies = new AtomicLong();
        var links = (Effects) Proxy.newProxyInstance(
                Effects.class.getClassLoader(),
                new Class<?>[] {Effects.class},
                (_, _, arguments) -> copies.addAndGet(((int[]) arguments[0]).length));
        var pushing = new SendQueue(links, node);
        pushing.link().configure(1_000L * LONG.sizeBytes());
        int[] peers = IntStream.range(0, 200).toArray();

        pushing.push(peers, new int[0], _ -> SHORT, null);
        assertThat(copies.getAndSet(0)).isEqualTo(200);
        node.pass(1_000);

        pushing.push(peers, new int[0], _ -> LONG, null);
        for (int millis = 0; copies.get() < 200; millis++) {
            node.pass(1);
            pushing.tick();
            assertThat(copies.get() - millis).as("ms queued").isBetween(1L, 50L);
        }
        assertThat(node.nowMillis()).isGreaterThan(1_150);
    }

    private long bytesTo(int peer) {
        return node.sent.stream()
                .filter(sent -> sent.peer() == peer)
                .mapToLong(sent -> sent.message().sizeBytes())
                .sum();
    }
}
