package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.NodeClient;
import coop.tidewater.ledger.archive.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each read of the archive takes a round trip, and one connection brings the questions of many members. */
class FarArchiveTest extends WithAnArchive {
    @Test
    void aConnectionsQuestionsDoNotWaitForOneAnother() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        passTo(Segment.BLOCKS);
        attestAndDrop(caughtUp());
        var underWay = new AtomicInteger();
        var mostAtOnce = new AtomicInteger();
        archive.onRead = _ -> {
            mostAtOnce.accumulateAndGet(underWay.incrementAndGet(), Math::max);
            LockSupport.parkNanos(Duration.ofMillis(60).toNanos());
            underWay.decrementAndGet();
        };

        NodeClient asked = client.nodes().getFirst();
        Stream.generate(() -> asked.blocks(1)).limit(8).toList().forEach(CompletableFuture::join);

        assertThat(mostAtOnce.get()).isGreaterThan(1);
    }
}
