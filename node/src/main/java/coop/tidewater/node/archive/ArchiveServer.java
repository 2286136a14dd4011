package coop.tidewater.node.archive;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.node.config.Address;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives an archive's objects over HTTP, to be read only. It is for nodes and other archives; members ask a node. */
public final class ArchiveServer implements AutoCloseable {
    /** Neither a draft nor anything outside the store has such a name. */
    private static final Pattern PATH = Pattern.compile("(/[a-z0-9-]{1,64}){1,6}");

    private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-(\\d{1,18})");
    private static final int PIECE_BYTES = 1 << 20;

    static {
        // The JDK reads these once. Without the first, every small answer waits 40 ms for an acknowledgement.
        Map.of(
                        "sun.net.httpserver.nodelay",
                        "true",
                        "sun.net.httpserver.maxReqTime",
                        "10",
                        "sun.net.httpserver.maxRspTime",
                        "60")
                .forEach(System.getProperties()::putIfAbsent);
    }

    private final ArchiveStore store;
    private final HttpServer server;
    private final ExecutorService threads = Executors.newFixedThreadPool(
            64, Thread.ofPlatform().name("archive-server").daemon().factory());

    public ArchiveServer(ArchiveStore store, Address address) throws IOException {
        this.store = store;
        try {
            this.server = HttpServer.create(address.resolve(), 1024, "/", this::answer);
        } catch (IOException e) {
            throw new IOException("cannot serve the archive on " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(threads);
        server.start();
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getRawPath();
            boolean isRead = exchange.getRequestMethod().equals("GET")
                    && PATH.matcher(path).matches();
            OptionalLong size = isRead ? store.size(path.substring(1)) : OptionalLong.empty();
            if (size.isEmpty()) {
                exchange.sendResponseHeaders(404, -1);
            } else {
                send(exchange, path.substring(1), size.getAsLong());
            }
        }
    }

    private void send(HttpExchange exchange, String name, long size) throws IOException {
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
        for (long offset = start; offset < end; offset += PIECE_BYTES) {
            exchange.getResponseBody()
                    .write(store.range(name, offset, (int) Math.min(PIECE_BYTES, end - offset))
                            .orElseThrow());
        }
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
