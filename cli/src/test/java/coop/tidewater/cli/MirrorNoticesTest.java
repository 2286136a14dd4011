package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.crypto.tink.apps.webpush.WebPushHybridDecrypt;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.mirror.Mirror;
import coop.tidewater.mirror.MirrorScope;
import coop.tidewater.mirror.notify.Notifier;
import coop.tidewater.mirror.notify.PushSubscription;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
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
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.json.JsonMapper;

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
        volatile String retryAfter = "0";

        Mock() throws IOException {
            server.createContext("/", exchange -> {
                try (exchange) {
                    int answer = status;
                    calls.add(new Called(
                            exchange.getRequestURI().getPath(),
                            exchange.getRequestHeaders(),
                            exchange.getRequestBody().readAllBytes()));
                    exchange.getResponseHeaders().set("location", location);
                    exchange.getResponseHeaders().set("retry-after", retryAfter);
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
        try (var _ = start(folder);
                var hook = new Mock();
                var service = new Mock();
                var inner = new Mock()) {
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

    @Test
    void tellsTheOperatorOfAVoteThatBeganWhileItWasDown(@TempDir Path folder) throws Exception {
        try (var _ = start(folder);
                var hook = new Mock()) {
            once("--webhook " + hook.origin);
            network.succeeds("roster budgets posts 200 --reason more\"room --as operator1");

            once("--webhook " + hook.origin);

            assertThat(hook.calls)
                    .map(Called::text)
                    .anyMatch(text -> text.contains("\"type\":\"proposal\"")
                            && text.contains("\"changes\":\"scale budgets\",\"reason\":\"more\\\"room\""));
        }
    }

    @Test
    void warnsOfAKeyThatCameAndLeftWhileItWasDown(@TempDir Path folder) throws Exception {
        try (var _ = start(folder);
                var hook = new Mock()) {
            once("--webhook " + hook.origin);
            Wallet wallet = network.wallet();
            try (LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
                var guest = SigningKey.generate();
                Member bob = client.member(BOB, wallet.key("bob").secret()).join();
                client.submit(bob.sign(new Operation.AddKey(NewKey.forRotation(guest, BOB))))
                        .join();
                Member asGuest = client.member(BOB, guest).join();
                client.submit(asGuest.sign(new Operation.Vote(BOB, new Motion.Revoke(guest.publicKey()))))
                        .join();
                // What is left if its subscription is saved between the two, and no read is.
                change(
                        "insert into subscriptions values (?, ?, 1, '')",
                        BOB,
                        guest.publicKey().bytes());
            }
            network.succeeds("pay carol 1 --as alice");
            once("--webhook " + hook.origin);
            assertThat(hook.calls).map(Called::text).anyMatch(text -> text.matches(".*\"access\",[^}]*\"1-95\".*"));
            assertThat(tables.rows("select * from subscriptions")).isEmpty();

            change(
                    "insert into subscriptions values (?, ?, 1, '')",
                    BOB,
                    SigningKey.generate().publicKey().bytes());
            once("--webhook " + hook.origin);
            assertThat(tables.rows("select * from subscriptions"))
                    .as("with no change of keys")
                    .isEmpty();
        }
    }

    @Test
    @ExpectedToFail(
            value = "bug-door-1-a-killed-mirror-lost-warnings: an account's feed lacks others' votes on it",
            withExceptions = AssertionError.class)
    void anAccountsMirrorWarnsOfAGuardiansVoteThatCameAndWentWhileItWasDown(@TempDir Path folder) throws Exception {
        try (var _ = start(folder);
                var hook = new Mock()) {
            String once = "mirror --account bob --as bob --once --webhook " + hook.origin;
            network.succeeds("access guardians alice carol --quorum 2 --as bob");
            network.succeeds(once);
            network.succeeds("key new thief");
            network.succeeds("access recover thief --for bob --as carol");
            network.succeeds("access withdraw --for bob --as carol");
            network.succeeds("pay bob 1 --as alice");

            network.succeeds(once);

            assertThat(hook.calls).map(Called::text).anyMatch(text -> text.contains("\"access\""));
        }
    }

    @Test
    void dropsNoCallUnlessItIsToldTo(@TempDir Path folder) throws Exception {
        try (var _ = start(folder);
                var hook = new Mock()) {
            String address = " --webhook http://books:sesame@" + hook.authority;
            hook.status = 403;
            once(address + "/old-token");
            network.succeeds("pay bob 1 --reference Refused --public --as alice");
            once(address + "/old-token");
            network.succeeds("pay bob 1 --reference Unwatched --public --as alice");
            assertThat(once("")).contains("--forget-webhooks");
            assertThat(tables.rows("select url from webhook_queue").toString()).doesNotContain("sesame", "token");

            hook.status = 200;
            hook.calls.clear();
            once(address + "/new-token");
            assertThat(hook.calls).map(Called::path).containsOnly("/new-token");
            assertThat(hook.calls)
                    .map(call -> call.headers.getFirst("authorization"))
                    .containsOnly("Basic Ym9va3M6c2VzYW1l");
            assertThat(hook.calls.stream().map(Called::text).toList().toString())
                    .containsSubsequence("Refused", "Unwatched");

            network.succeeds("pay bob 2 --as alice");
            assertThat(once("--forget-webhooks")).doesNotContain("webhook");
            assertThat(tables.rows("select * from webhook_queue")).isEmpty();

            // As version 2 left it.
            change("drop table webhooks");
            change("alter table accounts drop column left_before");
            change("insert into webhook_queue values (?, 1, 'earlier', '{}')", hook.origin + "/in");
            hook.calls.clear();
            once("--webhook " + hook.origin + "/in");
            assertThat(hook.calls)
                    .map(call -> call.headers.getFirst("webhook-id"))
                    .containsExactly("earlier");
        }
    }

    @Test
    void twoUsersAtOneAddressBothHear(@TempDir Path folder) throws Exception {
        try (var _ = start(folder);
                var hook = new Mock()) {
            String both = "--webhook http://books:one@%s --webhook http://audit:two@%s"
                    .formatted(hook.authority, hook.authority);
            once(both);
            network.succeeds("pay bob 1 --as alice");
            once(both);
            assertThat(hook.calls.stream()
                            .map(call -> call.headers.getFirst("authorization"))
                            .distinct())
                    .hasSize(2);
            assertThat(network.fails("mirror --account bob --once --to @other.db " + both.replace("audit", "books")))
                    .contains("only in their passwords")
                    .doesNotContain(":two");
        }
    }

    @Test
    void aPayRunComesInSmallCalls(@TempDir Path folder) throws Exception {
        try (var _ = start(folder);
                var hook = new Mock()) {
            once("--webhook " + hook.origin);
            Files.writeString(folder.resolve("run.csv"), "account,credits\n" + "1-95,1\n".repeat(600));
            network.succeeds("pay @run.csv --as alice");
            once("--webhook " + hook.origin);
            assertThat(hook.calls).allMatch(call -> call.body.length < 20_000);
            assertThat(hook.calls.stream()
                            .mapToInt(call -> JsonMapper.shared()
                                    .readTree(call.body)
                                    .get("events")
                                    .size())
                            .sum())
                    .isEqualTo(1_200);
        }
    }

    @Test
    void waitsAsLongAsAReceiverAsks(@TempDir Path folder) throws Exception {
        try (var _ = start(folder);
                var busy = new Mock();
                var failing = new Mock()) {
            busy.status = 429;
            busy.retryAfter = "900";
            failing.status = 500;
            Address listen = Terminal.freePorts(1).api().getFirst();
            door = URI.create("http://" + listen + "/v1/push");
            String command =
                    "mirror --coop 0 --as operator0 --webhook %s/in --webhook %s --push mailto:a@coop.test --listen %s --push-service %s"
                            .formatted(busy.origin, failing.origin, listen, busy.origin);
            try (var _ = RunningCommand.start(network, command)) {
                tables.await("select balance from accounts where account = 1", "1000");
                assertThat(subscribe("bob", busy.origin + "/bob", 5)).isEqualTo(200);
                network.succeeds("pay bob 5 --as alice");
                assertThat(List.of(busy.calls.take(), busy.calls.take()))
                        .map(Called::path)
                        .containsOnly("/in", "/bob");
                for (int tries = 0; tries < 4; tries++) {
                    failing.calls.take();
                }
                assertThat(busy.calls).isEmpty();
            }
        }
    }

    @Test
    void aKeyThatIsBeingRemovedHearsOfThatButOfNoPayment(@TempDir Path folder) throws Exception {
        try (var _ = start(folder);
                var service = new Mock()) {
            Address listen = Terminal.freePorts(1).api().getFirst();
            door = URI.create("http://" + listen + "/v1/push");
            network.succeeds("access guardians alice carol --as bob");
            network.succeeds("key new spare");
            try (var _ = RunningCommand.start(
                    network,
                    "mirror --coop 0 --as operator0 --push mailto:a@coop.test --listen %s --push-service %s"
                            .formatted(listen, service.origin))) {
                tables.await("select balance from accounts where account = 1", "1000");
                assertThat(subscribe("bob", service.origin + "/bob", 5)).isEqualTo(200);
                network.succeeds("access recover spare --for bob --as carol");
                network.succeeds("access recover spare --for bob --as alice");
                network.succeeds("pay bob 5 --as alice");
                tables.await("select balance from accounts where account = 1", "1005");

                assertThat(open(service.calls.take())).contains("\"topic\":\"access\"");
                tables.await("select count(*) from push_queue", "0");
                for (Called push : service.calls) {
                    assertThat(open(push)).doesNotContain("payment");
                }
            }
        }
    }

    private SmallNetwork start(Path folder) throws IOException, GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        browser = generator.generateKeyPair();
        network = new SmallNetwork(folder, true);
        tables = new MirroredTables(network.wallet().path().resolve("mirror.db").toString());
        return network;
    }

    private String once(String options) {
        return network.succeeds(("mirror --coop 0 --as operator0 --once " + options.strip()).strip());
    }

    private void change(String sql, Object... values) {
        try (var database = new Database(DatabaseAddress.parse(tables.address()))) {
            database.run(sql, values);
            database.commit();
        }
    }

    private void tellsOfPaymentsFromBeforeItKnewTheAccounts() throws Exception {
        Wallet wallet = network.wallet();
        try (var hook = new Mock();
                LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD);
                var notifier = new Notifier(client, wallet.path(), List.of(), Optional.empty(), _ -> {})) {
            // As if it were killed just after its first start.
            var database = new DatabaseAddress.Sqlite(network.folder.resolve("new.db"));
            var _ = new Mirror(
                    new Mirror.Setup(client, new MirrorScope.OfCoop(0), database, Optional.empty(), notifier, _ -> {}));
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
