package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.TestNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkFetcherTest {
    private final TestNode node = new TestNode(4);
    private final ChunkFetcher fetcher =
            new ChunkFetcher(new Downloader(node.peers, node, 1 << 30), node.effects, node, node.counters);

    @Test
    void noForecastIsMadeForPagesThatTakeManyAnswersEach() {
        var page = new PieceId(PieceId.Kind.POSTS, 0, Hash.ZERO);
        fetcher.need(new Shortfall(true, List.of(), List.of(page), 10));
        for (int answer = 0; answer < 100; answer++) {
            fetcher.checked(1, page, 30_000, Delivery.KEPT);
            fetcher.need(new Shortfall(false, List.of(), List.of(page), 10));
        }

        assertThat(fetcher.progress()).hasValue("3 MB fetched, 10 pages to go");
    }
}
