package coop.tidewater.mirror.port;

import static coop.tidewater.mirror.port.PortOperation.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Deadline;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.outbox.KeyedOutbox;
import coop.tidewater.client.outbox.KeyedStore;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxFolder;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.mirror.http.SmallServer;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Listens on the loopback address only. A caller needs the token, since other users of the machine can connect. A web page is refused even
 * with it: by the headers that only browsers send, and by the name that it dialled, should that have been pointed here.
 */
public final class PortServer implements AutoCloseable {
    public static final String TOKEN_FILE = "port.token";
    public static final String STORE_FILE = "port.db";
    static final String RUN_HEADER = "Port-Run";

    private static final int MAX_BODY_BYTES = 1 << 20;
    private static final int LEAST_TOKEN_CHARACTERS = 32;
    private static final String OF_JSON = "application/json";
    private static final Pattern LOCAL_HOST = Pattern.compile("(?i)(127\\.0\\.0\\.1|localhost)(:[0-9]{1,5})?");
    private static final Pattern BEARER = Pattern.compile("(?i)bearer (.*)");
    private static final Pattern OF_KEY = Pattern.compile("/v1/operations/([^/]*)(/receipt)?");
    private static final Pattern RUN = Pattern.compile("[0-9a-f]{16}");
    private static final Pattern DEADLINE = Pattern.compile("deadline=([0-9]{1,9})");

    private record Served(int status, String type, long length, InputStream body) {
        Served(int status, String type, byte[] body) {
            this(status, type, body.length, new ByteArrayInputStream(body));
        }

        static Served of(PortAnswer answer) {
            return of(answer.status(), answer.json());
        }

        static Served of(int status, Object json) {
            return new Served(status, OF_JSON, PortOperation.JSON.writeValueAsBytes(json));
        }

        static Served error(int status, String name, String detail) {
            return of(PortAnswer.error(status, name, detail));
        }
    }

    private final byte[] token;
    private final Path copyFile;
    private final Semaphore copying = new Semaphore(1);
    private boolean isClosed;
    private final SqliteKeys store;
    private final KeyedOutbox keyed;
    private final PortCalls calls;
    private final HttpServer server;

    /**
     * @param signers by account. The outbox's folder gets the token and the store
     * @param acceptedGaps names of the runs that found them
     * @param warn hears, on any thread, of each account whose keys the store may lack
     */
    public PortServer(
            int port,
            LedgerClient client,
            Outbox outbox,
            Map<Long, SigningKey> signers,
            List<String> acceptedGaps,
            Consumer<String> warn)
            throws IOException {
        Path folder = outbox.folder().path();
        signers.forEach(client::readAs);
        token = tokenIn(folder).getBytes(UTF_8);
        store = new SqliteKeys(folder.resolve(STORE_FILE), client.verifier().network(), signers.keySet());
        copyFile = folder.resolve(STORE_FILE + ".unfinished-backup");
        keyed = new KeyedOutbox(client, outbox, store, signers, (account, gap) -> warn.accept(warningOf(account, gap)));
        calls = new PortCalls(client, keyed);
        try {
            for (String run : acceptedGaps) {
                store.acceptGapsFoundBy(run);
            }
            server = SmallServer.start(
                    new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), "/", this::serve);
        } catch (IOException e) {
            store.close();
            throw new IOException("port " + port + " cannot be opened: " + e.getMessage(), e);
        }
        keyed.prepare();
    }

    private static String warningOf(long account, KeyedStore.Gap gap) {
        String what = gap.extent() == KeyedStore.Gap.Extent.ANY_KEY
                ? "%s may lack keys that %s has paid with, so a key that it does not know gets 409"
                : "version 4's %s lacks payments by %s, perhaps made by hand, so a few new keys for equal payments get 409";
        return what.formatted(STORE_FILE, AccountName.of(account)) + " without the header " + RUN_HEADER
                + ". Once no program will repeat a lost key, restart with --accept-gap "
                + gap.foundBy().name();
    }

    private static String tokenIn(Path folder) throws IOException {
        Path file = folder.resolve(TOKEN_FILE);
        String token = OutboxFolder.inTurn(folder, () -> {
            if (Files.notExists(file)) {
                WholeFile.write(
                        file, HexFormat.of().formatHex(SigningKey.generate().seed()) + "\n");
            }
            return Files.readString(file).strip();
        });
        if (token.length() < LEAST_TOKEN_CHARACTERS) {
            throw new IOException(file + " is too short to be a secret. Remove it, and a new one is made");
        }
        return token;
    }

    public int port() {
        return server.getAddress().getPort();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Served served;
            try {
                served = answer(exchange);
            } catch (IllegalArgumentException e) {
                served = Served.of(PortAnswer.malformed(e));
            }
            try (InputStream body = served.body) {
                Headers headers = exchange.getResponseHeaders();
                headers.set("content-type", served.type);
                headers.set("x-content-type-options", "nosniff");
                headers.set("cache-control", "no-store");
                boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
                exchange.sendResponseHeaders(served.status, hasBody ? served.length : -1);
                if (hasBody) {
                    body.transferTo(exchange.getResponseBody());
                }
            }
        }
    }

    private Served answer(HttpExchange exchange) throws IOException {
        Headers headers = exchange.getRequestHeaders();
        if (headers.containsKey("origin")
                || headers.containsKey("sec-fetch-site")
                || !LOCAL_HOST.matcher(only("host", headers)).matches()) {
            return Served.error(403, "browser", "this port is for programs that dial 127.0.0.1, and not for web pages");
        }
        String path = Objects.requireNonNullElse(exchange.getRequestURI().getPath(), "");
        String method = exchange.getRequestMethod();
        if (method.equals("GET") && path.equals("/openapi.json")) {
            try (InputStream in = Objects.requireNonNull(PortServer.class.getResourceAsStream("openapi.json"))) {
                return new Served(200, OF_JSON, in.readAllBytes());
            }
        }
        Matcher bearer = BEARER.matcher(only("authorization", headers));
        if (!bearer.matches() || !MessageDigest.isEqual(token, bearer.group(1).getBytes(UTF_8))) {
            exchange.getResponseHeaders().set("www-authenticate", "Bearer");
            return Served.error(
                    401, "no-token", "send the header 'Authorization: Bearer TOKEN', with what is in " + TOKEN_FILE);
        }
        Matcher ofKey = OF_KEY.matcher(path);
        if (method.equals("GET") && ofKey.matches()) {
            PortAnswer answer = calls.outcomeOf(ofKey.group(1), runIn(headers));
            return ofKey.group(2) == null ? Served.of(answer) : receiptOf(ofKey.group(1), answer);
        }
        if (method.equals("GET") && path.equals("/v1/run")) {
            return Served.of(200, Map.of("run", keyed.run()));
        }
        if (method.equals("GET") && path.equals("/v1/backup")) {
            return backup();
        }
        if (method.equals("POST") && (path.equals("/v1/operations") || path.equals("/v1/batch"))) {
            return perform(exchange, path.equals("/v1/batch"));
        }
        return Served.error(400, "malformed", "there is no such path, or not with that method. See /openapi.json");
    }

    private Served perform(HttpExchange exchange, boolean isBatch) throws IOException {
        Headers headers = exchange.getRequestHeaders();
        var call = new PortCalls.Call(
                runIn(headers),
                Optional.ofNullable(exchange.getRequestURI().getQuery()).map(PortServer::deadlineIn));
        byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            return Served.error(413, "too-large", "a body has at most " + MAX_BODY_BYTES + " bytes");
        }
        if (!only("content-type", headers).matches("(?i)application/json *(; *charset=\"?utf-8\"?)?")) {
            return Served.error(415, "not-json", "send the header 'Content-Type: application/json', and UTF-8");
        }
        JsonNode json = PortOperation.treeOf(body);
        if (isBatch) {
            return Served.of(
                    207,
                    calls.performAll(json, call).stream().map(PortAnswer::json).toList());
        }
        // The standard for this header puts its value in quotes.
        String key = only("idempotency-key", headers).replaceFirst("^\"(.*)\"$", "$1");
        require(!key.isEmpty(), "send one header 'Idempotency-Key', with a name that you give to this payment alone");
        return Served.of(calls.perform(key, json, call));
    }

    private static Optional<String> runIn(Headers headers) {
        Optional<String> run = Optional.of(only(RUN_HEADER, headers)).filter(_ -> headers.containsKey(RUN_HEADER));
        require(
                run.stream().allMatch(RUN.asMatchPredicate()),
                "send at most one header '" + RUN_HEADER + "', with what /v1/run gave before you made the key");
        return run;
    }

    /** The file has lost its name before it is sent, so nothing of it is left. */
    private Served backup() {
        if (!copying.tryAcquire()) {
            return Served.error(503, "unknown", "another backup is being made");
        }
        try {
            try {
                deleteCopy();
                store.copyKeysTo(copyFile);
                return new Served(200, "application/vnd.sqlite3", Files.size(copyFile), Files.newInputStream(copyFile));
            } finally {
                deleteCopy();
            }
        } catch (IOException failure) {
            return Served.error(503, "unknown", "no backup was made: " + failure.getMessage());
        } finally {
            copying.release();
        }
    }

    private void deleteCopy() throws IOException {
        Files.deleteIfExists(copyFile);
        Files.deleteIfExists(Path.of(copyFile + "-journal"));
    }

    private Served receiptOf(String key, PortAnswer answer) {
        try {
            return answer.json().has("receipt")
                    ? new Served(
                            200,
                            "application/octet-stream",
                            calls.receiptFileOf(key).orElseThrow())
                    : Served.of(answer);
        } catch (IOException | RuntimeException failure) {
            return Served.of(PortAnswer.of(failure));
        }
    }

    private static Deadline deadlineIn(String query) {
        Matcher seconds = DEADLINE.matcher(query);
        require(seconds.matches(), "the only parameter is deadline, in whole seconds");
        return Deadline.in(Duration.ofSeconds(Long.parseLong(seconds.group(1))));
    }

    /** Empty unless there is exactly one. */
    private static String only(String name, Headers headers) {
        List<String> values = headers.getOrDefault(name, List.of());
        return values.size() == 1 ? values.getFirst() : "";
    }

    @Override
    public synchronized void close() throws IOException {
        if (!isClosed) {
            isClosed = true;
            server.stop(0);
            keyed.close();
            store.close();
        }
    }
}
