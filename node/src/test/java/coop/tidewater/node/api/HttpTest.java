package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.node.api.json.Http;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.ReplyDeltas;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class HttpTest extends OverHttp {
    private HttpResponse<String> get(String path) {
        return http.sendAsync(to(path).build(), BodyHandlers.ofString()).join();
    }

    private CompletableFuture<HttpResponse<String>> post(String path, String body) {
        return http.sendAsync(to(path).POST(BodyPublishers.ofString(body)).build(), BodyHandlers.ofString());
    }

    private static String asJson(Action action) {
        return "{\"action\": \"" + HexFormat.of().formatHex(action.bytes()) + "\"}";
    }

    private static JsonNode json(String text) {
        return JsonMapper.shared().readTree(text);
    }

    private static void assertProblem(HttpResponse<String> response, Code code) {
        assertThat(response.statusCode()).isEqualTo(code.httpStatus());
        assertThat(response.headers().firstValue("content-type")).contains("application/problem+json");
        assertThat(response.headers().firstValue("retry-after").isPresent()).isEqualTo(code.isPassing());
        assertThat(json(response.body()).get("type").asString()).isEqualTo("urn:commons:problem:" + code.slug());
    }

    @Test
    void aReceiptInJsonCarriesItsProof() throws Exception {
        var response = post("/v1/actions", asJson(node.payment(0)));
        Receipt receipt = node.orderSubmitted(1).receipt(0);

        JsonNode body = json(response.join().body());
        assertThat(body.get("outcome").asString()).isEqualTo("done");
        assertThat(Decoder.whole(HexFormat.of().parseHex(body.get("proof").asString()), Receipt::decode))
                .isEqualTo(receipt);
    }

    @Test
    void aBatchAnswersEachRequestAsSoonAsItCan() throws Exception {
        String batch = "[" + asJson(node.payment(0)) + ", {\"action\": \"01\"}, {\"get\": \"/v1/accounts/99\"}]";
        Iterator<JsonNode> lines = http.send(
                        to("/v1/batch").POST(BodyPublishers.ofString(batch)).build(), BodyHandlers.ofLines())
                .body()
                .map(HttpTest::json)
                .iterator();

        assertThat(List.of(lines.next(), lines.next()))
                .extracting(line -> line.get("index").asInt())
                .containsOnly(1, 2);
        node.orderSubmitted(1);
        assertThat(lines.next().get("position").asInt()).isEqualTo(1);
        assertThat(lines).isExhausted();
    }

    @Test
    void aBinaryBatchSharesOneHeader() throws Exception {
        var requests = new Encoder();
        IntStream.range(0, 3)
                .forEach(tag -> new Request.Tagged(
                                tag, new Request.Submit(node.payment(0).toItem()))
                        .encode(requests));
        var response = http.sendAsync(
                to("/v1/batch?rosters=1")
                        .header("content-type", Http.BINARY)
                        .POST(BodyPublishers.ofByteArray(requests.toBytes()))
                        .build(),
                BodyHandlers.ofByteArray());
        node.orderSubmitted(3);

        var in = new Decoder(response.join().body());
        Anchor anchor = ((Frame.At) Frame.decode(in, null)).anchor();
        for (int count = 0; count < 3; count++) {
            assertThat(((Frame.Reply) Frame.decode(in, anchor)).response()).isInstanceOf(Response.Receipted.class);
        }
        in.finish();
    }

    @Test
    void deltasGiveTheSameRepliesInFarFewerBytes() throws Exception {
        List<Action> actions = Stream.generate(() -> node.payment(0)).limit(200).toList();
        node.order(actions);
        var requests = new ArrayList<Request>();
        actions.forEach(action -> requests.add(new Request.FetchReceipt(action.id())));
        requests.addAll(Collections.nCopies(20, new Request.Read(new Query.OfGovernance(), 0)));
        requests.add(new Request.Read(new Query.OfPost(0), 0));

        byte[] whole = postBatch("rosters=1", requests);
        byte[] shortened = postBatch("rosters=1&deltas=1", requests);

        Anchor anchor = node.ledger.certified();
        assertThat(expandedFrames(shortened, anchor))
                .hasSize(requests.size() + 1)
                .containsExactlyInAnyOrderElementsOf(expandedFrames(whole, anchor));

        assertThat(shortened.length).isLessThan(whole.length / 2);
        assertThatThrownBy(() -> new ReplyDeltas().expand(new Frame.Delta(0, 1, 0, 1, new byte[0]), anchor))
                .isInstanceOf(MalformedException.class);
    }

    private static List<String> expandedFrames(byte[] stream, Anchor anchor) {
        var deltas = new ReplyDeltas();
        var frames = new ArrayList<String>();
        for (var in = new Decoder(stream); in.remaining() > 0; ) {
            Frame frame = Frame.decode(in, anchor);
            var expanded = new Encoder();
            (frame instanceof Frame.Delta delta ? deltas.expand(delta, anchor) : frame).encode(expanded);
            frames.add(HexFormat.of().formatHex(expanded.toBytes()));
        }
        return frames;
    }

    private byte[] postBatch(String query, List<Request> requests) throws Exception {
        var request = to("/v1/batch?" + query).POST(BodyPublishers.ofByteArray(RawClient.batch(requests)));
        return http.send(request.build(), BodyHandlers.ofByteArray()).body();
    }

    @Test
    void badRequestsGetProblems() {
        Action used = node.payment(0);
        node.order(List.of(used));

        for (String body :
                List.of("", "{", "[]", "{\"action\": 1}", "{\"action\": \"xyz\"}", "{\"action\": \"0102\"}")) {
            assertProblem(post("/v1/actions", body).join(), Code.MALFORMED);
            assertProblem(post("/v1/batch", body).join(), Code.MALFORMED);
        }
        for (String path : List.of(
                "accounts/x",
                "accounts/1-00",
                "posts/-1",
                "receipts/ab",
                "epochs?from=x",
                "accounts/1-00/statement",
                "accounts/1/statement?chain=x",
                "accounts/1/statement?min_position=1",
                "feed?after=-1",
                "graph?first_seat=x",
                "spaces/0?min_position=",
                "stream")) {
            assertProblem(get("/v1/" + path), Code.MALFORMED);
        }
        for (String path :
                List.of("/nowhere", "/v1/", "/v1/accounts", "/v1/accounts/1/2", "/v1/receipts/" + Hash.ZERO)) {
            assertProblem(get(path), Code.NOT_FOUND);
        }
        assertProblem(
                post("/v1/actions", "0".repeat(Request.MAX_MESSAGE_BYTES + 1)).join(), Code.TOO_LARGE);
        Action rival = Action.sign(node.network, 0, ScriptedNode.KEY, used.number(), new Operation.Join(0));
        assertProblem(post("/v1/actions", asJson(rival)).join(), Code.ALREADY_USED);
        node.full = true;
        assertProblem(post("/v1/actions", asJson(node.payment(0))).join(), Code.OVERLOADED);
        node.phase = NodeStatus.Phase.HALTED;
        List.of("/v1/accounts/0", "/health", "/ready").forEach(path -> assertProblem(get(path), Code.NOT_READY));
    }

    @Test
    void theLargestNumbersAreAnsweredLikeAnyOthers() {
        for (String path : List.of("accounts/", "spaces/", "posts/", "blocks?from=", "epochs?from=")) {
            assertThat(get("/v1/" + path + "9".repeat(18)).statusCode())
                    .as(path)
                    .isEqualTo(200);
        }
        assertThat(get("/v1/blocks?from=0").statusCode()).isEqualTo(200);
    }

    @Test
    void everyReadIsAsTheOpenApiDocumentSays() {
        Action action = node.payment(0);
        node.order(List.of(action));
        node.admitAnotherSeat();
        JsonNode document = json(get("/openapi.json").body());

        for (var path : document.get("paths").properties()) {
            JsonNode schema = path.getValue().at("/get/responses/200/content/application~1json/schema");
            if (!schema.isMissingNode()) {
                var response = get(path.getKey()
                        .replace("{id}", action.id().toString())
                        .replace("entries/{position}", "entries/1")
                        .replace("/voters", "/voters?roll=0")
                        .replace("/ballots", "/ballots?poll=0")
                        .replaceAll("\\{\\w+}", "0"));
                assertThat(response.statusCode()).as(path.getKey()).isEqualTo(200);
                assertFits(json(response.body()), schema, document);
            }
        }
        assertThat(document.findParents("type"))
                .filteredOn(schema -> schema.get("type").toString().contains("\"integer\"")
                        && !schema.get("type").isObject())
                .as("a generated client takes any other integer for 32 bits")
                .isNotEmpty()
                .allMatch(schema -> schema.has("format"));
        var submitted = post("/v1/actions", asJson(action)).join();
        assertFits(json(submitted.body()), document.at("/components/schemas/Receipt"), document);
        assertFits(json(get("/nowhere").body()), document.at("/components/schemas/Problem"), document);
        assertThat(get("/metrics").body()).contains("commons_api_reads_total 14.0");
        assertThat(get("/").body()).contains("Commons Ledger");
    }

    @Test
    void theListOfTenantsHasAnAcceptedRentsAmountBesideItsCeiling() {
        var terms = new RentOffer("Rent", 50, 21, 89);
        node.order(List.of(node.sign(0, new ChangeRent(0, RentChange.offer(1, terms)))));
        node.order(List.of(node.sign(1, new ChangeRent(1, RentChange.accept(0, terms, 60)))));

        assertThat(json(get("/v1/accounts/0/tenants").body()).at("/value/entries/0/rents"))
                .isEqualTo(json("""
                [{"name": "Rent", "amount": 50, "ceiling": 60, "nextMonth": "1970-01", "held": false}]"""));
    }

    @Test
    void bothPartiesListARentAtItsAmountThoughItsCollectionIsStopped() {
        var terms = new RentOffer("Rent", 50, 21, 89);
        node.order(List.of(node.sign(0, new ChangeRent(0, RentChange.offer(1, terms)))));
        node.order(List.of(node.sign(1, new ChangeRent(1, RentChange.accept(0, terms, 60)))));
        node.order(List.of(node.sign(1, new Operation.Vote(1, new Motion.Cancel("Rent")))));
        JsonNode document = json(get("/openapi.json").body());

        for (String path : List.of("/v1/accounts/0/rents", "/v1/accounts/1/rents-owed")) {
            JsonNode list = json(get(path).body());
            assertThat(list.at("/value/entries/0/steps")).isEqualTo(json("""
                    [{"from": "1970-01-22", "amount": 50}, {"from": "1970-04-01", "amount": 0}]"""));
            assertThat(list.at("/value/entries/0").toString())
                    .contains("\"ceiling\":60", "\"stated\":true", "\"collecting\":\"stopped\"");
            assertFits(list, document.at("/components/responses/RentList/content/application~1json/schema"), document);
        }
    }

    @Test
    void aMandateThatADelayedMotionHasEndedLeavesTheListOfTenants() {
        var key = ScriptedNode.KEY.publicKey();
        List<Board.Trustee> trustees = List.of(
                new Board.Trustee(2, key),
                new Board.Trustee(8, ScriptedNode.operatorKey(0).publicKey()));
        for (Motion motion : List.of(
                new Motion.Appoint(Board.ofGuardians(trustees, 2, Duration.ofSeconds(1))),
                new Motion.Grant(new Mandate.Monthly(key, "Rent", 0, 30, 0)),
                new Motion.Appoint(Board.ofOfficers(trustees, 2)))) {
            node.order(List.of(node.sign(1, new Operation.Vote(1, motion))));
        }
        node.timeMillis += 2_000;
        node.order(List.of(node.payment(2)));

        assertThat(json(get("/v1/accounts/0/tenants").body()).at("/value/entries"))
                .isEmpty();
    }

    private static void assertFits(JsonNode value, JsonNode schema, JsonNode document) {
        assertHasType(value, schema);
        if (schema.has("$ref")) {
            assertFits(value, document.at(schema.get("$ref").asString().substring(1)), document);
        } else if (schema.has("oneOf")) {
            assertFits(value, schema.at("/oneOf/0"), document);
        } else if (schema.has("items")) {
            value.forEach(element -> assertFits(element, schema.get("items"), document));
        } else if (schema.has("properties")) {
            assertThat(value.propertyNames())
                    .containsAll(schema.get("required")
                            .valueStream()
                            .map(JsonNode::asString)
                            .toList())
                    .isSubsetOf(schema.get("properties").propertyNames());
            value.forEachEntry(
                    (name, field) -> assertFits(field, schema.get("properties").get(name), document));
        }
    }

    private static void assertHasType(JsonNode value, JsonNode schema) {
        if (schema.has("enum")) {
            assertThat(schema.get("enum").values()).contains(value);
        } else if (schema.has("type")) {
            String type = value.isIntegralNumber() ? "integer" : Json.slug(value.getNodeType());
            assertThat(schema.get("type").toString())
                    .as("the type of %s", value)
                    .contains(type);
        }
    }

    @Test
    void aPortInUseIsAClearError() {
        assertThatThrownBy(() ->
                        ApiServer.start(node.api.address(), node.ledger, node, Runnable::run, new PrometheusRegistry()))
                .hasMessageContaining(
                        "cannot serve clients on 127.0.0.1:%d",
                        node.api.address().getPort());
    }

    @Test
    void headIsAnsweredAsGetIsButWithoutTheBody() throws Exception {
        for (String path : List.of("/health", "/ready", "/", "/v1/accounts/0", "/v1/feed", "/nothing", "/metrics")) {
            HttpResponse<String> head = http.send(to(path).HEAD().build(), BodyHandlers.ofString());

            assertThat(head.statusCode()).as(path).isEqualTo(path.equals("/nothing") ? 404 : 200);
            assertThat(head.body()).as(path).isEmpty();
        }
    }

    @Test
    void aStreamedAnswerTellsAProxyNotToBufferIt() {
        var response = post("/v1/batch", "[{\"get\": \"/v1/accounts/0\"}]").join();

        assertThat(response.headers().firstValue("x-accel-buffering")).contains("no");
    }
}
