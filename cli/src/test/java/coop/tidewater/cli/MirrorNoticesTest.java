package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.crypto.tink.apps.webpush.WebPushHybridDecrypt;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.mirror.Mirror;
import coop.tidewater.mirror.MirrorScope;
import coop.tidewater.mirror.notify.Notifier;
import coop.tidewater.mirror.notify.PushSubscription;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.ECPrivateKey;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Webhooks and Web Push. Every address here is a mock's, on loopback. */
@Timeout(300)
class MirrorNoticesTest {
    private static final long BOB = 1;
    private static final byte[] SECRET = new byte[16];

    private record Called(String path, Headers headers, byte[] body) {
        String text() {
            return new String(body, UTF_8);
        }
    }

    private static final class Mock implements AutoCloseable {
        final BlockingQueue<Called> calls = new LinkedBlockingQueue<>();
        final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        final String authority = "127.0.0.1:" + server.getAddress().getPort();
        final String origin = "http://" + authority;
        volatile int status = 201;
        volatile String location = origin;

        Mock() throws IOException {
            server.createContext("/", exchange -> {
                try (exchange) {
                    int answer = status;
                    calls.add(new Called(
                            exchange.getRequestURI().getPath(),
                            exchange.getRequestHeaders(),
                            exchange.getRequestBody().readAllBytes()));
                    exchange.getResponseHeaders().set("location", location);
                    exchange.sendResponseHeaders(answer, -1);
                }
            });
            server.start();
        }

        @Override
        public void close() {
            server.stop(0);
        }
    }

    private SmallNetwork network;
    private MirroredTables tables;
    private URI door;
    private KeyPair browser;

    @Test
    void tellsAtLeastOnceAndCallsNobodyElse(@TempDir Path folder) throws Exception {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        browser = generator.generateKeyPair();
        try (var started = new SmallNetwork(folder, true);
                var hook = new Mock();
                var service = new Mock();
                var inner = new Mock()) {
            network = started;
            tables = new MirroredTables(
                    network.wallet().path().resolve("mirror.db").toString());
            Address listen = Terminal.freePorts(1).api().getFirst();
            door = URI.create("http://" + listen + "/v1/push");
            String command =
                    "mirror --coop 0 --as operator0 --webhook %s/in --push mailto:a@coop.test --listen %s --push-service %s"
                            .formatted(hook.origin, listen, service.origin);
            network.succeeds("access guardians alice carol --as bob");
            Called first;
            try (var _ = RunningCommand.start(network, command)) {
                tables.await("select balance from accounts where account = 1", "1000");
                refusesWhatItMust(service, inner);
                hook.status = 500;
                service.status = 307;
                service.location = inner.origin;
                network.succeeds("pay bob 5 --as alice");
                first = hook.calls.take();
                assertThat(hook.calls.take().text()).isEqualTo(first.text());
                for (int tries = 0; tries < 2; tries++) {
                    assertThat(open(service.calls.take()))
                            .contains("\"topic\":\"payment\",\"account\":\"1-95\",\"position\":2");
                }
            }
            for (Mock mended : List.of(hook, service)) {
                mended.status = 201;
                mended.calls.clear();
            }
            try (var _ = RunningCommand.start(network, command)) {
                requireSignedRepeat(hook.calls.take(), first);
                assertThat(service.calls.take().path()).isEqualTo("/bob");
                tables.await("select (select count(*) from webhook_queue) + (select count(*) from push_queue)", "0");
                warnsOfARecovery(hook, service);
            }
            assertThat(inner.calls).isEmpty();
            tellsOfPaymentsFromBeforeItKnewTheAccounts();
        }
    }

    private void tellsOfPaymentsFromBeforeItKnewTheAccounts() throws Exception {
        Wallet wallet = network.wallet();
        try (var hook = new Mock();
                LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD);
                var notifier = new Notifier(client, wallet.path(), List.of(), Optional.empty(), _ -> {})) {
            // As if it were killed just after its first start.
            var database = new DatabaseAddress.Sqlite(network.folder.resolve("new.db"));
            var _ = new Mirror(new Mirror.Setup(client, new MirrorScope.OfCoop(0), database, notifier, _ -> {}));
            network.succeeds("pay carol 3 --reference Early --public --as alice");
            network.succeeds("mirror --coop 0 --as operator0 --once --to @new.db --webhook " + hook.origin);
            assertThat(hook.calls).map(Called::text).anyMatch(text -> text.contains("Early"));
        }
    }

    private void refusesWhatItMust(Mock service, Mock inner) throws Exception {
        for (String endpoint : List.of(
                inner.origin + "/",
                service.origin + "@" + inner.authority + "/",
                service.origin + "\\@" + inner.authority + "/",
                inner.origin + "#" + service.origin + "/",
                inner.origin + "/" + service.origin + "/",
                service.origin + "/\r\nHost: " + inner.authority)) {
            assertThat(subscribe("bob", endpoint, 5)).as(endpoint).isEqualTo(422);
        }
        assertThat(subscribe("carol", service.origin + "/carol", 5)).isEqualTo(403);
        assertThat(subscribe("bob", service.origin + "/bob", 5)).isEqualTo(200);
        assertThat(subscribe("bob", service.origin + "/older", 4)).isEqualTo(409);
        byte[] forged = subscription("bob", service.origin + "/forged", 6).bytes();
        forged[forged.length - 40] ^= 1;
        assertThat(post(forged)).isEqualTo(403);
        assertThat(post(new byte[] {1, 2, 3})).isEqualTo(400);
    }

    private void requireSignedRepeat(Called call, Called first) throws Exception {
        String id = call.headers.getFirst("webhook-id");
        assertThat(id).isEqualTo(first.headers.getFirst("webhook-id"));
        assertThat(call.text()).contains("\"account\":\"1-95\"", "\"flow\":\"received\"", "\"change\":-5");
        String secret = Files.readString(network.wallet().path().resolve("webhook.secret"))
                .strip()
                .substring("whsec_".length());
        var mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(Base64.getDecoder().decode(secret), "HmacSHA256"));
        byte[] signed = (id + "." + call.headers.getFirst("webhook-timestamp") + "." + call.text()).getBytes(UTF_8);
        assertThat(call.headers.getFirst("webhook-signature"))
                .isEqualTo("v1," + Base64.getEncoder().encodeToString(mac.doFinal(signed)));
    }

    private void warnsOfARecovery(Mock hook, Mock service) throws Exception {
        hook.calls.clear();
        service.calls.clear();
        service.status = 410;
        network.succeeds("key new thief");
        network.succeeds("access recover thief --for bob --as carol");
        assertThat(open(service.calls.take())).contains("\"topic\":\"access\"");
        assertThat(hook.calls.take().text()).contains("\"type\":\"access\"", "\"account\":\"1-95\",\"locked\":true");
        tables.await("select count(*) from subscriptions", "0");
    }

    private String open(Called push) throws GeneralSecurityException {
        var cipher = new WebPushHybridDecrypt.Builder()
                .withAuthSecret(SECRET)
                .withRecipientPublicKey(browserKey())
                .withRecipientPrivateKey((ECPrivateKey) browser.getPrivate())
                .build();
        return new String(cipher.decrypt(push.body, null), UTF_8);
    }

    private byte[] browserKey() {
        byte[] info = browser.getPublic().getEncoded();
        return Arrays.copyOfRange(info, info.length - 65, info.length);
    }

    private int subscribe(String keyName, String endpoint, long made) throws Exception {
        return post(subscription(keyName, endpoint, made).bytes());
    }

    private PushSubscription subscription(String keyName, String endpoint, long made) throws Exception {
        SigningKey key = network.wallet().key(keyName).secret();
        byte[] mirrorKey =
                HexFormat.of().parseHex(send(HttpRequest.newBuilder(door)).body());
        Function<Signature, PushSubscription> with = signature ->
                new PushSubscription(BOB, key.publicKey(), made, endpoint, browserKey(), SECRET, signature);
        return with.apply(key.sign(
                with.apply(key.sign(SECRET)).message(network.wallet().network().id(), mirrorKey)));
    }

    private int post(byte[] body) throws Exception {
        return send(HttpRequest.newBuilder(door).POST(HttpRequest.BodyPublishers.ofByteArray(body)))
                .statusCode();
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        try (var http = HttpClient.newHttpClient()) {
            return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
