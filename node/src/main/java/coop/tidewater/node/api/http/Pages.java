package coop.tidewater.node.api.http;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.PageBundle;
import coop.tidewater.node.api.json.Http;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.node.api.json.Target;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.node.api.request.Limits;
import coop.tidewater.node.runtime.Watchdog;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.wire.MalformedException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** What a node serves whatever its phase: its page, its description, its metrics, and the chain of rosters. */
public final class Pages {
    private final Ledger ledger;
    private final Host host;
    private final PrometheusRegistry registry;

    public Pages(Ledger ledger, Host host, PrometheusRegistry registry) {
        this.ledger = ledger;
        this.host = host;
        this.registry = registry;
    }

    public FullHttpResponse get(Target target) {
        try {
            return switch (target.path()) {
                case "/" -> Http.whole(200, "text/html; charset=utf-8", PageBundle.Part.PAGE.contents());
                case "/worker.js" -> Http.whole(200, "text/javascript", PageBundle.Part.WORKER.contents());
                case "/manifest.json" -> Http.whole(200, Http.JSON, PageBundle.Part.MANIFEST.contents());
                case "/openapi.json" -> resource("openapi.json", Http.JSON);
                case "/metrics" -> metrics(target.text("only").split(",", -1));
                case "/health" -> okUnless(NodeStatus.Phase.HALTED::equals, target.parameter("threads", 0) != 0);
                case "/ready" -> okUnless(phase -> phase != NodeStatus.Phase.SERVING, true);
                case "/v1/genesis" -> Http.json(Json.of(ledger.genesis()));
                case "/v1/nodes" -> nodes();
                case "/v1/seats" -> seats();
                case "/v1/epochs" -> epochs(target.parameter("from", 0));
                default -> notFound("GET", target);
            };
        } catch (MalformedException | IllegalArgumentException e) {
            return Http.problem(new Problem(Code.MALFORMED, String.valueOf(e.getMessage())));
        } catch (IOException e) {
            return Http.problem(Reads.failed(new UncheckedIOException(e)));
        } catch (RuntimeException e) {
            return Http.problem(Reads.failed(e));
        }
    }

    static FullHttpResponse notFound(String method, Target target) {
        return Http.problem(
                new Problem(Code.NOT_FOUND, "there is no " + method + " " + target.path() + "; see /openapi.json"));
    }

    /** @param mindsThreads a node with a stuck thread may still answer reads, so a balancer for those must keep it */
    private FullHttpResponse okUnless(Predicate<NodeStatus.Phase> isBad, boolean mindsThreads) {
        List<String> stuck = host.stuckThreads();
        if (mindsThreads && !stuck.isEmpty()) {
            return Http.problem(new Problem(Code.NOT_READY, Watchdog.describe(stuck)));
        }
        NodeStatus status = host.status();
        return isBad.test(status.phase())
                ? Http.problem(Reads.notReady(status))
                : Http.json(Json.object().put("phase", Json.slug(status.phase())));
    }

    private FullHttpResponse nodes() {
        ObjectNode json = Json.object().put("network", ledger.genesis().hash().toString());
        host.otherNodes().forEach(json.putArray("nodes")::add);
        return Http.json(json);
    }

    private FullHttpResponse seats() {
        return Http.json(Json.object()
                .set(
                        "seats",
                        Json.array(
                                host.seats(),
                                seat -> Json.object()
                                        .put("id", seat.seat())
                                        .put("lateMillis", seat.latenessMillis())
                                        .put("missed", seat.missedShare())
                                        .put("slow", seat.isSlow()))));
    }

    private FullHttpResponse epochs(long fromEpoch) {
        List<EpochChange> changes = ledger.epochChanges(fromEpoch, Limits.EPOCHS_PER_ANSWER);
        return Http.json(Json.object().set("epochs", Json.array(changes, Json::of)));
    }

    private FullHttpResponse metrics(String[] prefixes) throws IOException {
        Predicate<String> isWanted = name -> Arrays.stream(prefixes).anyMatch(name::startsWith);
        var text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, registry.scrape(isWanted));
        return Http.whole(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }

    private static FullHttpResponse resource(String name, String contentType) throws IOException {
        try (InputStream in = Objects.requireNonNull(PageBundle.class.getResourceAsStream(name), name)) {
            return Http.whole(200, contentType, in.readAllBytes());
        }
    }
}
