package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class ExplorerApiTest extends OverHttp {
    @Test
    void aStatementHasEachOfTheAccountsActionsOnceAcrossItsPages() {
        for (int block = 0; block < 3; block++) {
            node.order(LongStream.range(0, 30)
                    .mapToObj(index -> node.payment(2 + index % 2))
                    .toList());
            node.order(List.of());
        }
        node.order(List.of(node.sign(4, new Operation.Transfer(2, ScriptedNode.BALANCE + 1))));
        node.order(List.of(node.sign(4, new Operation.Transfer(2, 5))));

        var positions = new ArrayList<Long>();
        for (long through = 92; through > 10; ) {
            JsonNode page = json(get("/v1/accounts/2-92/statement?after=10&through=" + through));
            page.get("entries").forEach(entry -> positions.add(provedPosition(entry)));
            through = page.get("rest").asLong();
        }

        assertThat(positions.removeFirst())
                .as("what it was paid, but not what was refused")
                .isEqualTo(92);
        assertThat(positions)
                .isEqualTo(LongStream.iterate(89, at -> at > 10, at -> at - 2)
                        .boxed()
                        .toList());
    }

    @Test
    void aPageOfAStatementReadsOnlySoManyBlocks() {
        LongStream.range(0, Limits.STATEMENT_BLOCKS + 3).forEach(_ -> node.order(List.of(node.payment(0))));

        JsonNode page = json(get("/v1/accounts/5/statement"));

        assertThat(page.get("entries")).isEmpty();
        assertThat(page.get("rest").asLong()).isEqualTo(3);
    }

    @Test
    void aFeedResumesFromAPositionAndGoesOnLive() {
        node.order(Stream.generate(() -> node.payment(0)).limit(200).toList());
        Iterator<Long> positions = positionsIn(get("/v1/feed?after=0", "Last-Event-ID", "7"));
        LongStream.rangeClosed(8, 200)
                .forEach(next -> assertThat(positions.next()).isEqualTo(next));

        node.admitAnotherSeat();
        node.order(List.of(node.payment(0)));

        LongStream.rangeClosed(201, 206)
                .forEach(next -> assertThat(positions.next()).isEqualTo(next));
    }

    @Test
    void aFeedBeginsAtTheNewestPositionAndCanFollowOneAccount() {
        node.order(List.of(node.payment(3)));
        Iterator<Long> positions = positionsIn(get("/v1/feed?account=3"));

        node.order(List.of(node.payment(2), node.payment(3), node.sign(2, new Operation.Transfer(3, 1))));

        assertThat(List.of(positions.next(), positions.next())).containsExactly(3L, 4L);
    }

    @Test
    void whatCannotBeServedIsRefused() {
        assertThat(json(get("/v1/accounts/0/statement?through=1")).get("type").asString())
                .endsWith("behind");
        node.phase = NodeStatus.Phase.CATCHING_UP;
        for (String path : List.of("/v1/feed", "/v1/graph", "/v1/accounts/0/statement")) {
            assertThat(json(get(path)).get("type").asString()).endsWith("not-ready");
        }
    }

    private HttpResponse<Stream<String>> get(String path, String... headers) {
        var request = to(path);
        return http.sendAsync((headers.length > 0 ? request.headers(headers) : request).build(), BodyHandlers.ofLines())
                .join();
    }

    private static JsonNode json(HttpResponse<Stream<String>> response) {
        return JsonMapper.shared().readTree(response.body().collect(Collectors.joining()));
    }

    private Iterator<Long> positionsIn(HttpResponse<Stream<String>> feed) {
        assertThat(feed.headers().firstValue("content-type")).contains(Http.EVENT_STREAM);
        return feed.body()
                .filter(line -> line.startsWith("data: "))
                .map(line -> provedPosition(JsonMapper.shared().readTree(line.substring("data: ".length()))))
                .iterator();
    }

    private static long provedPosition(JsonNode entry) {
        Receipt receipt =
                Decoder.whole(HexFormat.of().parseHex(entry.get("proof").asString()), Receipt::decode);
        assertThat(receipt.inclusion().isIn(receipt.block().header())).isTrue();
        assertThat(receipt.actionId())
                .isEqualTo(Action.of(HexFormat.of().parseHex(entry.get("action").asString()))
                        .id());
        return receipt.position();
    }
}
