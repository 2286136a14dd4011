package coop.tidewater.client;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What an account signed or was paid by, newest first. Each entry is verified and comes once, but nothing proves that a
 * node left none out. Unlike the rest of the client, it blocks.
 */
public final class Statement implements AutoCloseable {
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_PAGE_BYTES = 8 << 20;
    private static final JsonMapper JSON = new JsonMapper();

    public record Entry(Transaction transaction, Receipt receipt) {
        /** Newest first. A batch that was paid is shown as its payments, which its receipt proves. */
        public List<Line> lines() {
            List<Payment> payments = transaction instanceof Action action
                    ? new BlockBody.Entry(action, receipt.outcome()).payments()
                    : List.of();
            if (payments.isEmpty()) {
                return List.of(new Line(receipt.position(), transaction, receipt.outcome()));
            }
            return IntStream.range(0, payments.size())
                    .mapToObj(place -> new Line(receipt.position() + 1 + place, payments.get(place), Outcome.DONE))
                    .toList()
                    .reversed();
        }
    }

    public record Line(long position, Transaction transaction, Outcome outcome) {
        /** What it added to the account's balance. */
        public long changeOf(long account) {
            return transaction
                    .credit()
                    .filter(_ -> outcome.succeeded())
                    .map(credit -> (credit.recipient() == account ? credit.amount() : 0)
                            - (transaction.isBy(account) && !credit.isIssued() ? credit.amount() : 0))
                    .orElse(0L);
        }
    }

    /** @param rest the highest position that has not been searched */
    private record Page(List<Entry> entries, long rest) {}

    private final LedgerClient client;
    private final long account;
    private final Map<Endpoint, HttpClient> connections = new HashMap<>();
    private int lastGoodNode;

    public Statement(LedgerClient client, long account) {
        this.client = client;
        this.account = account;
    }

    /**
     * Hands over the entries above position {@code after}.
     *
     * @param newest a position at which this client has read something, which brought every roster up to there
     * @throws LedgerException if no node gives a page that holds; those handed over by then are good
     */
    public void read(long after, long newest, Consumer<Entry> reader) throws InterruptedException {
        for (long through = newest; through > after; ) {
            Page page = fromAnyNode(after, through);
            page.entries().forEach(reader);
            through = page.rest();
        }
    }

    private Page fromAnyNode(long after, long through) throws InterruptedException {
        var complaints = new ArrayList<String>();
        while (complaints.size() < client.nodes().size()) {
            Endpoint node = client.nodes().get(lastGoodNode).endpoint();
            try {
                return checked(fetch(node, after, through), after, through);
            } catch (ExecutionException
                    | TimeoutException
                    | LedgerException
                    | MalformedException
                    | JacksonException
                    | IllegalArgumentException e) {
                complaints.add(node + ": " + e.getMessage());
                lastGoodNode = (lastGoodNode + 1) % client.nodes().size();
            }
        }
        throw new LedgerException(
                Code.NOT_FOUND, "the statement through position " + through + ". " + String.join("; ", complaints));
    }

    private JsonNode fetch(Endpoint node, long after, long through)
            throws InterruptedException, ExecutionException, TimeoutException {
        String path = "/v1/accounts/" + AccountName.of(account) + "/statement?after=" + after + "&through=" + through;
        HttpResponse<byte[]> response = connections
                .computeIfAbsent(node, Statement::connect)
                .sendAsync(
                        HttpRequest.newBuilder(node.uri(path)).build(),
                        HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MAX_PAGE_BYTES))
                .get(PAGE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        JsonNode page = JSON.readTree(response.body());
        if (!page.has("rest")) {
            throw new IllegalArgumentException(page.path("detail").asString("it gave no page"));
        }
        return page;
    }

    private static HttpClient connect(Endpoint node) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        node.tls().ifPresent(builder::sslContext);
        return builder.build();
    }

    private Page checked(JsonNode page, long after, long through) {
        long rest = page.path("rest").asLong();
        require(after <= rest && rest < through, "the page does not move on");
        var entries = new ArrayList<Entry>();
        long highest = through;
        for (JsonNode json : page.path("entries")) {
            Transaction transaction =
                    Transaction.of(HexFormat.of().parseHex(json.path("action").asString()));
            Receipt receipt =
                    Decoder.whole(HexFormat.of().parseHex(json.path("proof").asString()), Receipt::decode);
            require(rest < receipt.position() && receipt.position() <= highest, "the positions do not fall");
            require(transaction.concerns(account, receipt.outcome()), "an entry is another account's");
            Checks.receipt(transaction.id(), new Response.Receipted(receipt));
            require(client.verifier().verified(receipt.block()).isPresent(), "a block's certificate does not hold");
            entries.add(new Entry(transaction, receipt));
            highest = receipt.position() - 1;
        }
        return new Page(entries, rest);
    }

    @Override
    public void close() {
        connections.values().forEach(HttpClient::shutdownNow);
    }
}
