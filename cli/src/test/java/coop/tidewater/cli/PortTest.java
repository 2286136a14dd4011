package coop.tidewater.cli;

import static coop.tidewater.cli.PortCaller.transfer;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.mirror.port.PortServer;
import coop.tidewater.node.config.LoopbackPorts;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class PortTest {
    private static final long ALICE = 0;
    private static final long BOB = 1;
    private static final long CAROL = 2;
    private static final long STEWARD = 3;

    private static SmallNetwork network;
    private static LedgerClient client;
    private static Path till;

    /** All tests share Alice's key, so each folder's first port finds that there have been others. */
    private static final List<String> ACCEPTED_GAPS = new CopyOnWriteArrayList<>();

    private PortServer server;
    private PortCaller caller;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
        client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD);
        till = folder.resolve("till");
    }

    /** Anew for each test, since a later port with the same key stops it. */
    @BeforeEach
    void open() throws IOException, InterruptedException {
        server = serverOf(client, accepted(till));
        caller = new PortCaller(till, server.port());
        awaitItsFence(caller, UUID.randomUUID().toString());
    }

    @AfterEach
    void close() throws IOException {
        server.close();
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        network.close();
    }

    @Test
    void aKeyPaysOnceAndForOneOperationOnly() throws IOException, InterruptedException, ExecutionException {
        long before = balanceOf(ALICE);
        String body = transfer(ALICE, BOB, 5, ", \"reference\": \"Äpfel\"");
        List<JsonNode> answers = all(20, _ -> caller.perform("once", body));

        assertThat(answers).containsOnly(answers.getFirst());
        assertThat(answers.getFirst().path("outcome").asString()).isEqualTo("done");
        assertThat(caller.perform("\"once\"", body.replace("}", ", \"public\": false }")))
                .isEqualTo(answers.getFirst());
        assertThat(caller.send(caller.to("/v1/operations/once"))).isEqualTo(answers.getFirst());
        assertThat(statusOf(caller.perform("once", body.replace(": 5", ": 6")))).isEqualTo(422);
        assertThat(statusOf(caller.perform("twice", body))).isEqualTo(200);
        assertThat(statusOf(caller.send(caller.to("/v1/operations/never")))).isEqualTo(404);
        assertThat(balanceOf(ALICE)).isEqualTo(before - 10);

        Files.write(network.folder.resolve("once.receipt"), caller.bytesOf(caller.to("/v1/operations/once/receipt")));
        assertThat(network.succeeds("verify @once.receipt")).contains("pays 5 credits", "Äpfel");
        assertThat(caller.perform("much", transfer(ALICE, BOB, 5_000, "")).toString())
                .contains("402", "insufficient-funds");
        assertThatThrownBy(() -> serverOf(client, till)).hasMessageContaining("in use");
    }

    @Test
    void debtsAndLinksArePaidByNameAndOnce() throws IOException, InterruptedException {
        String invoice = linkIn(network.succeeds("claim invoice alice Heating 30 --as steward"));
        network.succeeds("claim accept steward Heating 30 --as alice");
        String request = linkIn(network.succeeds("link request bob 4 --reference Eggs"));
        long before = balanceOf(ALICE);

        assertThat(caller.perform("debt", transfer(ALICE, STEWARD, 10, "")).toString())
                .contains("409", "Heating");
        assertThat(statusOf(caller.perform("debt", transfer(ALICE, STEWARD, 10, ", \"reference\": \"Heating\""))))
                .isEqualTo(200);
        assertThat(statusOf(caller.perform("rest", paying(invoice, 20)))).isEqualTo(200);
        assertThat(statusOf(caller.perform("beyond", paying(invoice, 20)))).isEqualTo(402);
        assertThat(statusOf(caller.perform("eggs", paying(request, 5)))).isEqualTo(400);
        assertThat(statusOf(caller.perform("eggs", paying(request, 4)))).isEqualTo(200);
        assertThat(statusOf(caller.perform("eggs-again", paying(request, 4)))).isEqualTo(402);
        assertThat(balanceOf(ALICE)).isEqualTo(before - 34);
    }

    @Test
    void anotherDeviceThatTakesItsNumbersCostsNoPayment() throws IOException, InterruptedException {
        for (int round = 0; round < 3; round++) {
            assertThat(statusOf(caller.perform("shared" + round, transfer(ALICE, BOB, 1, ""))))
                    .isEqualTo(200);
            network.succeeds("pay bob 1 --as alice --public --reference round" + round);
        }
    }

    @Test
    void strangersBrowsersAndBadInputMoveNothing() throws IOException, InterruptedException {
        long before = balanceOf(ALICE);
        String path = "/v1/operations";
        String good = transfer(ALICE, BOB, 1, "");
        Map<List<String>, Integer> byHeader = Map.of(
                List.of("Authorization", "Bearer " + "0".repeat(64)), 401,
                List.of("Origin", "null"), 403,
                List.of("Sec-Fetch-Site", "same-origin"), 403,
                List.of("Content-Type", "text/plain"), 415,
                List.of("Port-Run", "last"), 400,
                List.of("Idempotency-Key", "a b"), 400);
        for (var bad : byHeader.entrySet()) {
            var request = caller.posting(path, "bad", good)
                    .setHeader(bad.getKey().getFirst(), bad.getKey().getLast());
            assertThat(statusOf(caller.send(request))).as("%s", bad).isEqualTo(bad.getValue());
        }
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            socket.getOutputStream()
                    .write(
                            "GET /v1/operations/once HTTP/1.1\r\nHost: shop.example\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n"
                                    .formatted(caller.token())
                                    .getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 403");
        }
        assertThat(statusOf(caller.perform("bad", transfer(CAROL, BOB, 1, "")))).isEqualTo(403);
        assertThat(statusOf(caller.perform("bad", good + " ".repeat(1 << 20)))).isEqualTo(413);
        assertThat(statusOf(caller.perform("bad", ""))).isEqualTo(400);
        assertThat(caller.perform("bad", transfer(ALICE, BOB, 1, ", \"treasury\": \"2-92\""))
                        .toString())
                .contains("400", "needs a reference");
        assertThat(statusOf(caller.send(caller.posting(path + "?deadline=1", "bad", good))))
                .isEqualTo(400);
        String batch =
                "[{\"key\": \"bad\", \"operation\": %s}, {\"key\": \"worse\", \"operation\": {}}]".formatted(good);
        assertThat(caller.send(caller.posting("/v1/batch", "", batch)).toString())
                .contains("400", "item 2");
        assertThat(statusOf(caller.send(caller.to(path + "/bad")))).isEqualTo(404);
        assertThat(balanceOf(ALICE)).isEqualTo(before);
        assertThat(caller.send(caller.to("/openapi.json")).path("paths").propertyNames())
                .contains(path, "/v1/batch", "/v1/run", "/v1/backup");
    }

    @Test
    void aKeyThatWasAnsweredWithNoStaysUnpaidWhenTheNodesAreBack(@TempDir Path folder)
            throws IOException, InterruptedException {
        long before = balanceOf(ALICE);
        accepted(folder);
        Map<String, FalseNode.Script> liars = Map.of(
                "unsent", _ -> new byte[0],
                "expired", asked -> asked.request() instanceof Request.Submit ? new byte[0] : network.ask(asked));
        for (var liar : liars.entrySet()) {
            String body = transfer(ALICE, BOB, 12, "");
            var script = new AtomicReference<FalseNode.Script>(network::ask);
            try (var node = new FalseNode(asked -> script.get().framesFor(asked));
                    LedgerClient misled = clientOf(node);
                    var first = serverOf(misled, folder)) {
                var program = new PortCaller(folder, first.port());
                awaitItsFence(program, "before-" + liar.getKey());
                script.set(liar.getValue());
                assertThat(program.insist("/v1/operations?deadline=5", liar.getKey(), body)
                                .toString())
                        .contains("402", "\"outcome\":\"" + liar.getKey());
            }
            try (var second = serverOf(client, folder)) {
                assertThat(statusOf(new PortCaller(folder, second.port()).perform(liar.getKey(), body)))
                        .isEqualTo(402);
            }
        }
        assertThat(balanceOf(ALICE)).isEqualTo(before);
    }

    @Test
    void theMirrorIsKilledAmidPaymentsAndNoneIsMadeTwice()
            throws IOException, InterruptedException, ExecutionException {
        int lanes = 30;
        int each = 12;
        int port = LoopbackPorts.firstOf(1);
        var killed = new PortCaller(network.wallet().path(), port);
        String line = "mirror --account carol --pay-as carol --pay-port " + port;
        var answered = new Semaphore(0);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<List<Long>> paying = threads.submit(() -> all(lanes, lane -> {
                long done = 0;
                for (int payment = 0; payment < each; payment++) {
                    Thread.sleep(Duration.ofMillis(7L * lane));
                    JsonNode answer =
                            killed.insist("/v1/operations", lane + "." + payment, transfer(CAROL, BOB, 1, ""));
                    done += statusOf(answer) == 200 ? 1 : 0;
                    answered.release();
                }
                return done;
            }));
            for (int kill = 0; kill < 3; kill++) {
                try (var _ = RunningCommand.start(network, line)) {
                    answered.acquire(2 * lanes + 7 * kill);
                }
            }
            try (var _ = RunningCommand.start(network, line)) {
                assertThat(paying.get()).containsOnly((long) each);
            }
        }
        assertThat(statusOf(caller.perform("after-kills", transfer(ALICE, BOB, 1, ""))))
                .isEqualTo(200);
        assertThat(balanceOf(CAROL)).isEqualTo(1_000 - lanes * each);
    }

    @Test
    void anOldOrLostStorePaysNoKeyAgain(@TempDir Path folder) throws IOException, InterruptedException {
        long before = balanceOf(ALICE);
        Path first = folder.resolve("first");
        Path restored = Files.createDirectory(folder.resolve("restored"));
        Map<String, String> later = Map.of(
                "bare", transfer(ALICE, BOB, 2, ""),
                "sealed", transfer(ALICE, BOB, 3, ", \"reference\": \"Tea\""),
                "plain", transfer(ALICE, BOB, 3, ", \"reference\": \"Jam\", \"public\": true"));
        try (var port = serverOf(client, accepted(first))) {
            var program = new PortCaller(first, port.port());
            assertThat(statusOf(program.perform("early", transfer(ALICE, BOB, 1, ""))))
                    .isEqualTo(200);
            copyStore(first, restored);
            for (var each : later.entrySet()) {
                String path = "/v1/operations" + (each.getKey().equals("bare") ? "?deadline=30" : "");
                assertThat(statusOf(program.insist(path, each.getKey(), each.getValue())))
                        .isEqualTo(200);
            }
        }

        int starts = 0;
        for (Path damaged : List.of(restored, folder.resolve("lost"), restored)) {
            try (var port = serverOf(client, damaged)) {
                var program = new PortCaller(damaged, port.port());
                assertThat(statusOf(program.perform("early", transfer(ALICE, BOB, 1, ""))))
                        .isEqualTo(damaged.equals(restored) ? 200 : 409);
                for (var each : later.entrySet()) {
                    assertThat(program.perform(each.getKey(), each.getValue()).toString())
                            .contains("409", "cannot-tell");
                    assertThat(statusOf(program.send(program.to("/v1/operations/" + each.getKey()))))
                            .isEqualTo(409);
                }
                String other = transfer(ALICE, BOB, 3, ", \"reference\": \"Order " + ++starts + "\"");
                assertThat(statusOf(program.performInThisRun("other" + starts, other)))
                        .isEqualTo(200);
            }
        }
        assertThat(balanceOf(ALICE)).isEqualTo(before - 9 - 3 * starts);
    }

    @Test
    void aKeyThatWasOnItsWayWhenItsWholeFolderWasLostIsNotPaidAgain(@TempDir Path folder)
            throws IOException, InterruptedException {
        long before = balanceOf(ALICE);
        Map<String, String> bodies = Map.of("late", transfer(ALICE, BOB, 7, ""), "early", transfer(ALICE, BOB, 8, ""));
        var held = new ConcurrentHashMap<Long, Request.Tagged>();
        try (var node = new FalseNode(asked -> {
                    if (asked.request() instanceof Request.Submit submit
                            && Action.of(submit.action().bytes()).operation() instanceof Operation.Transfer paid
                            && paid.amount() <= 8) {
                        held.put(paid.amount(), asked);
                        return new byte[0];
                    }
                    return network.ask(asked);
                });
                LedgerClient delayed = clientOf(node);
                var first = serverOf(delayed, accepted(folder.resolve("lost")))) {
            var program = new PortCaller(folder.resolve("lost"), first.port());
            awaitItsFence(program, "first");
            bodies.forEach(
                    (key, body) -> Thread.startVirtualThread(new FutureTask<>(() -> program.perform(key, body))));
            while (held.size() < bodies.size()) {
                Thread.sleep(10);
            }
            // It takes a higher number, so no later action takes one of theirs.
            awaitItsFence(program, "last");
        }
        network.ask(held.get(8L));

        try (var second = serverOf(client, folder)) {
            var program = new PortCaller(folder, second.port());
            for (var each : bodies.entrySet()) {
                assertThat(program.perform(each.getKey(), each.getValue()).toString())
                        .contains("409", "cannot-tell");
            }
            network.ask(held.get(7L));
        }
        assertThat(balanceOf(ALICE)).isEqualTo(before - 8);
    }

    @Test
    void aMirrorThatWasTakenForDeadDoesNotPayWhatItsSuccessorHasPaid(@TempDir Path folder)
            throws IOException, InterruptedException {
        long before = balanceOf(ALICE);
        String body = transfer(ALICE, BOB, 11, "");
        var isFirst = new AtomicBoolean(true);
        try (var node = new FalseNode(asked -> {
                    if (asked.request() instanceof Request.Submit submit
                            && Action.of(submit.action().bytes()).operation() instanceof Operation.Transfer
                            && isFirst.getAndSet(false)) {
                        Path anew = folder.resolve("successor");
                        try (var successor = serverOf(client, accepted(anew))) {
                            new PortCaller(anew, successor.port()).insist("/v1/operations", "held", body);
                        }
                    }
                    return network.ask(asked);
                });
                LedgerClient delayed = clientOf(node);
                var first = serverOf(delayed, accepted(folder))) {
            var program = new PortCaller(folder, first.port());
            for (String key : List.of("held", "held", "later")) {
                assertThat(program.perform(key, body).toString()).contains("503", "another mirror");
            }
        }
        try (var restarted = serverOf(client, folder)) {
            assertThat(new PortCaller(folder, restarted.port())
                            .perform("held", body)
                            .toString())
                    .contains("409", "cannot-tell");
        }
        assertThat(balanceOf(ALICE)).isEqualTo(before - 11);
    }

    @Test
    void anOldStoreDoesNotCallAKeyUnpaidThatWasSignedAnewAndPaid(@TempDir Path folder)
            throws IOException, InterruptedException {
        long before = balanceOf(ALICE);
        String body = transfer(ALICE, BOB, 9, ", \"reference\": \"Anew\"");
        Path restored = Files.createDirectory(folder.resolve("restored"));
        var isFirst = new AtomicBoolean(true);
        try (var node = new FalseNode(asked -> {
                    if (asked.request() instanceof Request.Submit submit
                            && Action.of(submit.action().bytes()).operation() instanceof SealedTransfer
                            && isFirst.getAndSet(false)) {
                        copyStore(folder, restored);
                        takeTheNumberOf(Action.of(submit.action().bytes()));
                    }
                    return network.ask(asked);
                });
                LedgerClient delayed = clientOf(node);
                var first = serverOf(delayed, accepted(folder))) {
            assertThat(statusOf(new PortCaller(folder, first.port()).insist("/v1/operations", "anew", body)))
                    .isEqualTo(200);
        }
        try (var second = serverOf(client, restored)) {
            assertThat(new PortCaller(restored, second.port())
                            .perform("anew", body)
                            .toString())
                    .contains("409", "cannot-tell");
        }
        assertThat(balanceOf(ALICE)).isEqualTo(before - 9);
    }

    @Test
    void aStoreThatLacksAPaidKeyDoesNotCallItUnpaidAtTheDeadline(@TempDir Path folder)
            throws IOException, InterruptedException {
        String body = transfer(ALICE, BOB, 6, "");
        String hurried = "/v1/operations?deadline=5";
        try (var first = serverOf(client, accepted(folder))) {
            assertThat(statusOf(new PortCaller(folder, first.port()).perform("paid", body)))
                    .isEqualTo(200);
        }
        Files.delete(folder.resolve("port.db"));
        Map<Path, FalseNode.Script> slow = Map.of(
                folder,
                _ -> new byte[0],
                folder.resolve("lost in a stall"),
                _ -> new byte[0],
                folder.resolve("wholly lost"),
                asked -> asked.request() instanceof Request.Read(Query.OfEntries<?, ?> _, long _)
                        ? new byte[0]
                        : network.ask(asked));
        for (var each : slow.entrySet()) {
            try (var node = new FalseNode(each.getValue());
                    LedgerClient waiting = clientOf(node);
                    var port = serverOf(waiting, each.getKey())) {
                var program = new PortCaller(each.getKey(), port.port());
                assertThat(statusOf(program.send(program.posting(hurried, "paid", body))))
                        .isEqualTo(503);
            }
            try (var port = serverOf(client, each.getKey())) {
                assertThat(statusOf(new PortCaller(each.getKey(), port.port()).insist(hurried, "paid", body)))
                        .isEqualTo(409);
            }
        }
    }

    @Test
    void aLostStoreDoesNotCallATreasurysPaymentUnpaid(@TempDir Path folder) throws IOException, InterruptedException {
        assertThat(repeatedWithALostStore(paymentOfABookkeeper("shop", 30), folder))
                .contains("409", "cannot-tell");
    }

    @Test
    void norOneThatHasUsedUpTheAllowance(@TempDir Path folder) throws IOException, InterruptedException {
        assertThat(repeatedWithALostStore(paymentOfABookkeeper("hall", 15), folder))
                .contains("409", "cannot-tell");
    }

    /** Of 10 credits, by Alice, from a new treasury. */
    private static String paymentOfABookkeeper(String treasury, long allowance) {
        network.succeeds("key new " + treasury);
        network.succeeds("enrol " + treasury + " --as steward");
        network.succeeds("pay " + treasury + " 30 --as steward");
        network.succeeds("access officers bob steward --quorum 2 --as " + treasury);
        for (String officer : List.of("bob", "steward")) {
            network.succeeds(
                    "mandate allowance Supplies alice %d --for %s --as %s".formatted(allowance, treasury, officer));
        }
        String account = AccountName.of(network.wallet().key(treasury).account().orElseThrow());
        return transfer(ALICE, BOB, 10, ", \"reference\": \"Nails\", \"treasury\": \"" + account + "\"");
    }

    private String repeatedWithALostStore(String body, Path folder) throws IOException, InterruptedException {
        String key = UUID.randomUUID().toString();
        assertThat(statusOf(caller.perform(key, body))).isEqualTo(200);
        try (var second = serverOf(client, folder)) {
            return new PortCaller(folder, second.port()).perform(key, body).toString();
        }
    }

    @Test
    void theStoreOfAnotherNetworkIsRefused(@TempDir Path folder) throws IOException {
        serverOf(client, folder).close();
        try (var silent = new FalseNode(_ -> new byte[0]);
                var other = LedgerClient.of(
                        Hash.of(new Encoder().text("another")),
                        List.of(Endpoint.parse(silent.listen())),
                        Patience.STANDARD)) {
            assertThatThrownBy(() -> serverOf(other, folder).close()).hasMessageContaining("another network");
        }
    }

    /** By a payment that moves nothing. */
    private static void awaitItsFence(PortCaller program, String key) throws IOException, InterruptedException {
        assertThat(program.perform(key, transfer(ALICE, BOB, 5_000, "")).toString())
                .contains("insufficient-funds");
    }

    /** As another device would, by a payment that moves nothing. */
    private static void takeTheNumberOf(Action held) {
        var device = new Member(
                client.verifier().network(),
                ALICE,
                network.wallet().key("alice").secret(),
                held.number(),
                client.clock());
        client.submit(device.sign(new Operation.Transfer(BOB, 5_000, ""))).join();
    }

    /** By another program, since closing a file gives up this one's lock of it. */
    private static void copyStore(Path from, Path to) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("cp", from.resolve("port.db").toString(), to.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    private interface Lane<T> {
        T run(int number) throws IOException, InterruptedException;
    }

    private static <T> List<T> all(int count, Lane<T> lane) throws InterruptedException {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return threads
                    .invokeAll(IntStream.range(0, count)
                            .<Callable<T>>mapToObj(number -> () -> lane.run(number))
                            .toList())
                    .stream()
                    .map(Future::resultNow)
                    .toList();
        }
    }

    private static LedgerClient clientOf(FalseNode node) {
        return LedgerClient.of(client.verifier().network(), List.of(Endpoint.parse(node.listen())), Patience.STANDARD);
    }

    private static PortServer serverOf(LedgerClient nodes, Path folder) throws IOException {
        return new PortServer(
                0,
                nodes,
                new Outbox(nodes, folder),
                Map.of(ALICE, network.wallet().key("alice").secret()),
                ACCEPTED_GAPS,
                _ -> {});
    }

    /** As an operator would, who knows that no program has a key from before. */
    private static Path accepted(Path folder) throws IOException, InterruptedException {
        try (var first =
                new Till(client, folder, ALICE, network.wallet().key("alice").secret(), ACCEPTED_GAPS)) {
            first.gap().ifPresent(ACCEPTED_GAPS::add);
        }
        return folder;
    }

    private static String linkIn(String said) {
        return said.lines()
                .filter(line -> line.contains("#go/"))
                .findFirst()
                .orElseThrow()
                .replaceAll(".*#go/", "#go/");
    }

    private static String paying(String link, long amount) {
        return "{\"kind\": \"payLink\", \"from\": \"0-98\", \"link\": \"%s\", \"amount\": %d}".formatted(link, amount);
    }

    private static int statusOf(JsonNode answer) {
        return answer.path("status").asInt();
    }

    private static long balanceOf(long account) {
        // A node may be a block behind the one that the command has used.
        long askedMillis = System.currentTimeMillis();
        while (true) {
            var reading = client.read(new Query.OfAccount(account)).join();
            if (reading.block().timeMillis() >= askedMillis - 500) {
                return reading.value().orElseThrow().balance();
            }
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
    }
}
