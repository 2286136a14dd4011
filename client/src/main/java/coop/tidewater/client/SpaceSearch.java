package coop.tidewater.client;

import coop.tidewater.client.transport.HttpGet;
import coop.tidewater.client.transport.Visit;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Space;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Finds spaces by a part of their name. Each that it gives is proved; that none is left out is only a node's word. It blocks. */
public final class SpaceSearch {
    private static final int MAX_FOUND = 20;
    /** Enough for more spaces than the memory budgets hold, so that a liar cannot keep a search going. */
    private static final int MAX_PAGES = 100;

    private static final int MAX_ANSWER_BYTES = 4096;
    /** For all the pages of one node. An honest one takes some milliseconds for each, and most searches have one. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    public record Found(long number, Space space) {}

    private SpaceSearch() {}

    /** The largest come first. */
    public static List<Found> find(LedgerClient client, String words) {
        for (NodeClient node : client.nodes()) {
            try {
                return numbersFrom(client, node.endpoint(), words).stream()
                        .flatMap(number -> client.readNewest(new Query.OfSpace(number)).join().value().stream()
                                .map(space -> new Found(number, space)))
                        .filter(found ->
                                found.space.name().toLowerCase(Locale.ROOT).contains(words.toLowerCase(Locale.ROOT)))
                        .sorted(Comparator.comparingLong((Found found) -> found.space.members())
                                .reversed())
                        .limit(MAX_FOUND)
                        .toList();
            } catch (IOException | CompletionException | JacksonException | IllegalArgumentException _) {
                // The next node may do better.
            }
        }
        throw new LedgerException(
                Problem.Code.UNREACHABLE, "no node answered the search; a private one answers only members");
    }

    private static Set<Long> numbersFrom(LedgerClient client, Endpoint node, String words) throws IOException {
        var numbers = new LinkedHashSet<Long>();
        long from = 0;
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        for (int pages = 0; pages < MAX_PAGES && from >= 0; pages++) {
            String path = "/v1/spaces?name=" + URLEncoder.encode(words, StandardCharsets.UTF_8) + "&from=" + from;
            JsonNode page = JsonMapper.shared().readTree(get(client, node, path, deadlineNanos));
            page.required("spaces")
                    .valueStream()
                    .limit(MAX_FOUND)
                    .mapToLong(JsonNode::asLong)
                    .filter(number -> number >= 0)
                    .forEach(numbers::add);
            from = page.path("next").asLong(-1);
        }
        return numbers;
    }

    /** Asks without a pass, and then with one of each key. */
    private static byte[] get(LedgerClient client, Endpoint node, String path, long deadlineNanos) throws IOException {
        var tried = new ArrayList<ReadingKeys.Key>();
        for (Optional<Pass> pass = Optional.empty(); ; ) {
            Optional<byte[]> answer = HttpGet.from(
                    node, path, pass, MAX_ANSWER_BYTES, Duration.ofNanos(deadlineNanos - System.nanoTime()));
            if (answer.isPresent()) {
                return answer.get();
            }
            ReadingKeys.Key key = client.readingKeys()
                    .next(new Request.Status(), tried)
                    .orElseThrow(() -> new IOException("it refuses the search"));
            tried.add(key);
            long blockMillis =
                    client.read(new Query.OfCard(key.account())).join().block().timeMillis();
            pass = Optional.of(Pass.sign(
                    client.verifier().network(),
                    node.authority(),
                    key.account(),
                    key.secret(),
                    blockMillis + Visit.PASS_LIFETIME.toMillis()));
        }
    }
}
