package coop.tidewater.node.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.node.FreePorts;
import coop.tidewater.node.config.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Buckets and web hosts as they really answer, played by a server on the loopback. */
@Timeout(60)
class BucketTest {
    private static final String NAME = "blocks/0/0";
    private static final int SEGMENT_BYTES = 16 << 20;

    private final Properties properties = (Properties) System.getProperties().clone();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicInteger requests = new AtomicInteger();
    private HttpServer server;

    /** The JDK reads the settings of its server only once, so the archive's must come first. */
    @BeforeEach
    void setUp() throws IllegalAccessException {
        MethodHandles.lookup().ensureInitialized(ArchiveServer.class);
        System.setProperty("aws.disableEc2Metadata", "true");
        System.setProperty("aws.accessKeyId", "archive");
        System.setProperty("aws.secretAccessKey", "for a test");
    }

    @AfterEach
    void stop() {
        server.stop(0);
        threads.shutdownNow();
        System.setProperties(properties);
    }

    @Test
    void aWriteThatTheBucketStopsReadingIsTriedAgain() throws IOException {
        var stored = new CompletableFuture<Long>();
        URI bucket = serve(exchange -> {
            if (requests.get() > 1) {
                stored.complete(exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
                exchange.sendResponseHeaders(200, -1);
            }
            stored.join();
        });
        try (var store = new S3Store(URI.create("s3://bucket"), Optional.of(bucket), _ -> Duration.ofSeconds(4))) {
            store.put(NAME, new byte[SEGMENT_BYTES]);
        }
        assertThat(stored.join()).isGreaterThanOrEqualTo(SEGMENT_BYTES);
    }

    @Test
    void aLongReadAsksTheBucketOnlyForTheSizeAndTheBytes() throws IOException {
        var bytes = new byte[ArchiveReader.MAX_WHOLE_BYTES / 4];
        new Random(1).nextBytes(bytes);
        URI bucket = serve(exchange -> {
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.getResponseHeaders().set("Content-Length", String.valueOf(bytes.length));
                exchange.sendResponseHeaders(200, -1);
            } else {
                answer(exchange, 206, bytes);
            }
        });
        Address address = FreePorts.next();
        try (var store = storeAt(bucket);
                var _ = new ArchiveServer(store, address)) {
            assertThat(store.size(NAME)).hasValue(bytes.length);
            requests.set(0);
            assertThat(new HttpArchive("http://" + address).get(NAME).orElseThrow())
                    .isEqualTo(bytes);
        }
        assertThat(requests).hasValue(2);
    }

    @Test
    void aRefusalNamesTheRightsThatAreNeeded() throws IOException {
        try (var store = storeAt(serve(exchange -> exchange.sendResponseHeaders(403, -1)))) {
            assertThatThrownBy(() -> store.get(NAME)).hasMessageContainingAll(NAME, "s3:ListBucket");
        }
    }

    @Test
    void requestsAreSignedForTheRegionOfTheProfile(@TempDir Path folder) throws IOException {
        Path profile = Files.writeString(folder.resolve("config"), "[default]\nregion = fr-par\n");
        System.setProperty("aws.configFile", profile.toString());
        var signature = new CompletableFuture<String>();
        try (var store = storeAt(serve(exchange -> {
            signature.complete(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(404, -1);
        }))) {
            assertThat(store.size(NAME)).isEmpty();
        }
        assertThat(signature.join()).contains("/fr-par/");
    }

    @Test
    void aPublicBucketRefusesWhatItLacksAndAPrivateOneEverything() throws IOException {
        URI host = serve(exchange -> answer(
                exchange, exchange.getRequestURI().getPath().equals("/public/genesis") ? 200 : 403, new byte[] {1, 2, 3
                }));

        assertThat(new HttpArchive(host + "/public").range("genesis", 1, 1).orElseThrow())
                .containsExactly(2);
        assertThat(new HttpArchive(host + "/public").get(NAME)).isEmpty();
        assertThatThrownBy(() -> new HttpArchive(host + "/private").get(NAME))
                .hasMessageContainingAll("/private/", "403");
    }

    @Test
    void aRedirectIsExplainedAndNotFollowed() throws IOException {
        URI host = serve(exchange -> {
            exchange.getResponseHeaders().set("Location", "/elsewhere");
            exchange.sendResponseHeaders(301, -1);
        });
        assertThatThrownBy(() -> new HttpArchive(host.toString()).get(NAME)).hasMessageContainingAll(NAME, "redirect");
        assertThat(requests).hasValue(1);
    }

    @Test
    void anArchiveIsFoundAtTheSecondAddressOfItsName() throws IOException {
        URI host = serve(exchange -> answer(exchange, 206, new byte[] {7}));

        assertThat(new HttpArchive("http://twice.test:" + host.getPort())
                        .range(NAME, 0, 1)
                        .orElseThrow())
                .containsExactly(7);
    }

    @Test
    void anEndlessAnswerIsCutOff() throws IOException {
        URI host = serve(exchange -> {
            exchange.sendResponseHeaders(206, 0);
            while (true) {
                exchange.getResponseBody().write(new byte[4096]);
            }
        });

        assertThatThrownBy(() -> new HttpArchive(host.toString()).range(NAME, 0, 1))
                .hasMessageContaining("is longer than");
    }

    private static S3Store storeAt(URI endpoint) {
        return new S3Store(URI.create("s3://bucket"), Optional.of(endpoint));
    }

    private static void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    private URI serve(HttpHandler handler) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            try (exchange) {
                requests.incrementAndGet();
                handler.handle(exchange);
            }
        });
        server.setExecutor(threads);
        server.start();
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}
