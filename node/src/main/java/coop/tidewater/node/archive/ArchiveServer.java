package coop.tidewater.node.archive;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.PostExcerpt;
import coop.tidewater.node.api.privacy.Entrance;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives an archive's objects over HTTP, to be read only. It is for nodes and other archives; members ask a node. */
public final class ArchiveServer implements AutoCloseable {
    /** Neither a draft nor anything outside the store has such a name. */
    private static final Pattern PATH = Pattern.compile("(/[a-z0-9-]{1,64}){1,6}");

    private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-(\\d{1,18})");

    /** Twice what a node asks at once. An answer that is not read holds a piece in memory, and keeps only its own address waiting. */
    private static final int ANSWERS_PER_ADDRESS = 16;

    private static final Duration MOST_WAIT = Duration.ofSeconds(3);

    /** An IPv6 host has all of a /64. */
    private static final int PREFIX_BYTES = 8;

    static {
        // The JDK reads these once. Without the first, every small answer waits 40 ms for an acknowledgement.
        Map.of(
                        "sun.net.httpserver.nodelay",
                        "true",
                        "sun.net.httpserver.maxReqTime",
                        "10",
                        "sun.net.httpserver.maxReqHeaderSize",
                        "16384",
                        "sun.net.httpserver.maxRspTime",
                        "60")
                .forEach(System.getProperties()::putIfAbsent);
    }

    private final ArchiveStore store;
    private final HttpServer server;
    private final BiPredicate<Optional<Pass>, Entrance> admits;
    /** The JDK reads a request on the thread that is to answer it, so with a fixed number of threads half-sent requests would take all. */
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("archive-server").factory());

    private final Map<String, Asker> askers = new ConcurrentHashMap<>();

    /** @param requests those that are being answered, or wait for that */
    private record Asker(Semaphore answers, int requests) {}

    /** Open to all. */
    public ArchiveServer(ArchiveStore store, Address address) throws IOException {
        this(store, address, (_, _) -> true);
    }

    ArchiveServer(ArchiveStore store, Address address, BiPredicate<Optional<Pass>, Entrance> admits)
            throws IOException {
        this.admits = admits;
        this.store = store;
        try {
            this.server = HttpServer.create(address.resolve(), 1024, "/", this::answerInTurn);
        } catch (IOException e) {
            throw new IOException("cannot serve the archive on " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(threads);
        server.start();
    }

    private void answerInTurn(HttpExchange exchange) throws IOException {
        byte[] address = exchange.getRemoteAddress().getAddress().getAddress();
        String prefix = HexFormat.of().formatHex(address, 0, Math.min(address.length, PREFIX_BYTES));
        Semaphore answers = askers.merge(
                        prefix,
                        new Asker(new Semaphore(ANSWERS_PER_ADDRESS, true), 1),
                        (known, _) -> new Asker(known.answers, known.requests + 1))
                .answers;
        try (exchange) {
            if (!answers.tryAcquire(MOST_WAIT.toMillis(), TimeUnit.MILLISECONDS)) {
                exchange.sendResponseHeaders(503, -1);
                return;
            }
            try {
                answer(exchange);
            } finally {
                answers.release();
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } finally {
            askers.computeIfPresent(
                    prefix, (_, known) -> known.requests == 1 ? null : new Asker(known.answers, known.requests - 1));
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getRawPath();
        boolean isRead =
                exchange.getRequestMethod().equals("GET") && PATH.matcher(path).matches();
        if (!isAdmitted(exchange)) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            exchange.sendResponseHeaders(401, -1);
        } else if (isRead) {
            String name = path.substring(1);
            send(exchange, PostExcerpt.standInFor(name, store).orElse(store), name);
        } else {
            exchange.sendResponseHeaders(404, -1);
        }
    }

    private boolean isAdmitted(HttpExchange exchange) {
        var headers = exchange.getRequestHeaders();
        try {
            return admits.test(
                    Pass.fromHeader(headers.getFirst("Authorization")),
                    Entrance.of(
                            exchange.getLocalAddress(), Optional.of(exchange.getRemoteAddress()), headers::getFirst));
        } catch (MalformedException noPass) {
            return false;
        }
    }

    private static void send(HttpExchange exchange, ArchiveStore source, String name) throws IOException {
        OptionalLong stored = source.size(name);
        if (stored.isEmpty()) {
            exchange.sendResponseHeaders(404, -1);
            return;
        }
        long size = stored.getAsLong();
        Matcher range =
                RANGE.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Range")));
        boolean isPart = range.matches();
        long start = isPart ? Long.parseLong(range.group(1)) : 0;
        long end = isPart ? Math.min(size, Long.parseLong(range.group(2)) + 1) : size;
        if (start >= end) {
            exchange.sendResponseHeaders(416, -1);
            return;
        }
        if (isPart) {
            exchange.getResponseHeaders().set("Content-Range", "bytes " + start + "-" + (end - 1) + "/" + size);
        }
        exchange.sendResponseHeaders(isPart ? 206 : 200, end - start);
        source.copy(name, start, end - start, exchange.getResponseBody());
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
