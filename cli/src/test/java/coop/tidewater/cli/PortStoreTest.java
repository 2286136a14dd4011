package coop.tidewater.cli;

import static coop.tidewater.cli.PortCaller.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.ShareReferences;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.UsedNumbers;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** When a port believes its store, and when not. Each test has an account of its own. */
@Tag("long")
@Timeout(300)
class PortStoreTest {
    private static final long BOB = 1;
    private static final String HURRIED = "?deadline=4";
    private static final AtomicInteger NAMES = new AtomicInteger();

    private static SmallNetwork network;
    private static LedgerClient client;

    @TempDir
    Path folder;

    private String name;
    private long account;
    private SigningKey key;

    @BeforeAll
    static void start(@TempDir Path place) throws IOException {
        network = new SmallNetwork(place);
        network.succeeds("pay steward 900 --as carol");
        client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD);
    }

    @AfterAll
    static void stop() {
        client.close();
        network.close();
    }

    @BeforeEach
    void enrol() {
        name = newKey();
        network.succeeds("enrol " + name + " --as steward");
        network.succeeds("pay " + name + " 50 --as steward");
        account = network.wallet().account(name);
        key = network.wallet().key(name).secret();
    }

    @Test
    void aSoundStoreGoesOnAfterKillsOtherDevicesAndNewKeys() throws IOException, InterruptedException {
        for (int start = 0; start < 4; start++) {
            byte[] killed;
            try (Till till = open(folder)) {
                assertThat(statusOf(till.pay("order" + start, body(1)))).isEqualTo(200);
                assertThat(statusOf(till.outcomeOf("unknown"))).isEqualTo(404);
                network.succeeds("pay bob 1 --reference hand" + start + " --as " + name);
                killed = till.snapshot();
            }
            if (start < 2) {
                Till.putBack(killed, folder);
            }
            if (start > 0) {
                changeTheKey(start == 1 ? "rotate" : "add");
            }
        }
    }

    @Test
    void aNewSigningKeyDoesNotPayAgainWhatALostOrOlderStoreLacks() throws IOException, InterruptedException {
        byte[] older;
        try (Till till = open(folder)) {
            assertThat(statusOf(till.pay("first", body(1)))).isEqualTo(200);
        }
        older = Files.readAllBytes(Till.storeIn(folder));
        changeTheKey("rotate");
        try (Till till = open(folder)) {
            assertThat(statusOf(till.pay("second", body(1)))).isEqualTo(200);
        }
        for (Path next : List.of(Till.putBack(older, folder.resolve("older")), folder.resolve("lost"))) {
            changeTheKey("rotate");
            try (Till till = open(next)) {
                assertThat(till.pay("second", body(1)).toString()).contains("409", "cannot-tell");
                assertThat(statusOf(till.outcomeOf("second"))).isEqualTo(409);
            }
        }
    }

    @Test
    void aSecondTillWithAKeyOfItsOwnDisturbsNoOther() throws IOException, InterruptedException {
        SigningKey first = key;
        try (Till till = open(folder)) {
            assertThat(statusOf(till.pay("first", body(1)))).isEqualTo(200);
            changeTheKey("add");
            String gap;
            try (Till second = open(folder.resolve("second"))) {
                gap = second.gap().orElseThrow();
            }
            try (var second = new Till(client, folder.resolve("second"), account, key, List.of(gap))) {
                assertThat(statusOf(second.pay("second", body(1)))).isEqualTo(200);
            }
            assertThat(statusOf(till.pay("third", body(1)))).isEqualTo(200);
        }
        key = first;
        try (Till till = open(folder)) {
            assertThat(statusOf(till.pay("fourth", body(1)))).isEqualTo(200);
        }
    }

    @Test
    void aBackupHasEveryKeySoFarAndAnswersForNoOther() throws IOException, InterruptedException {
        byte[] backup;
        JsonNode paid;
        String firstRun;
        try (Till till = open(folder)) {
            firstRun = till.run();
            paid = till.pay("before", body(1));
            backup = till.backup();
            assertThat(statusOf(till.pay("after", body(1), Optional.of(firstRun), "")))
                    .isEqualTo(200);
        }
        String gap;
        try (Till till = open(Till.putBack(backup, folder))) {
            assertThat(till.pay("before", body(1))).isEqualTo(paid);
            assertThat(statusOf(till.pay("after", body(1)))).isEqualTo(409);
            assertThat(statusOf(till.pay("new", body(1), Optional.of(till.run()), "")))
                    .isEqualTo(200);
            gap = till.gap().orElseThrow();
        }
        try (var till = new Till(client, folder, account, key, List.of(gap))) {
            assertThat(statusOf(till.pay("newer", body(1)))).isEqualTo(200);
            assertThat(statusOf(till.pay("after", body(1), Optional.of(firstRun), "")))
                    .isEqualTo(409);
            assertThat(till.pay("late", body(1), Optional.of(gap), "").toString())
                    .contains("402", "unsent");
        }
        // The option has stayed on the command line.
        try (var till = new Till(client, Till.putBack(backup, folder), account, key, List.of(gap))) {
            assertThat(statusOf(till.pay("newer", body(1)))).isEqualTo(409);
        }
    }

    @Test
    void aMixOfTwoCopiesPagesIsRefusedOrHasEveryKey() throws IOException, InterruptedException {
        byte[] early;
        byte[] late;
        try (Till till = open(folder)) {
            payMany(till, "early");
            early = till.snapshot();
            payMany(till, "late");
            late = till.snapshot();
        }
        int refused = 0;
        for (int page = 0; page < early.length; page += 4_096) {
            byte[] torn = late.clone();
            System.arraycopy(early, page, torn, page, 4_096);
            if (!Arrays.equals(torn, late) && page > 0) {
                Path copy = Till.putBack(torn, folder.resolve("torn" + page));
                try (Till till = open(copy)) {
                    // The two pages differ only in bytes that are not in use.
                    for (int each = 0; each < 20; each++) {
                        assertThat(List.of(till.outcomeOf("early" + each), till.outcomeOf("late" + each)))
                                .allMatch(answer -> statusOf(answer) == 200);
                    }
                } catch (IOException refusal) {
                    assertThat(refusal).hasMessageMatching(".*(damaged|malformed).*");
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThanOrEqualTo(3);
    }

    private void payMany(Till till, String prefix) throws IOException, InterruptedException {
        String batch = IntStream.range(0, 20)
                .mapToObj(each -> "{\"key\": \"%s%d\", \"operation\": %s}".formatted(prefix, each, body(1)))
                .collect(Collectors.joining(",", "[", "]"));
        assertThat(till.caller.send(till.caller.posting("/v1/batch", "", batch)))
                .allMatch(answer -> statusOf(answer) == 200);
    }

    @Test
    void aKeyThatGot402DoesNotPayOnceTheStoreIsLostOrOlder() throws IOException, InterruptedException {
        byte[] older = refusedInAStall(Optional.empty(), true);
        for (Path next : List.of(Till.putBack(older, folder), folder.resolve("lost"))) {
            try (Till till = open(next)) {
                assertThat(statusOf(till.pay("refused", body(1)))).isEqualTo(409);
            }
        }
    }

    @Test
    void norIfItNamesItsRunAndTheMirrorDiesInThatStall() throws IOException, InterruptedException {
        var run = new StringBuilder();
        try (Till till = open(Till.putBack(refusedInAStall(Optional.of(run), false), folder))) {
            assertThat(statusOf(till.pay("refused", body(1), Optional.of(run.toString()), "")))
                    .isEqualTo(402);
        }
    }

    @Test
    @ExpectedToFail(
            value = "v5-n-3-a-refused-key-counted-as-new: such a copy and the ledger are the same as after a kill",
            withExceptions = AssertionError.class)
    void norIfItNamesNoRun() throws IOException, InterruptedException {
        try (Till till = open(Till.putBack(refusedInAStall(Optional.empty(), false), folder))) {
            assertThat(statusOf(till.pay("refused", body(1)))).isNotEqualTo(200);
        }
    }

    @Test
    void aRunThatIsResumedFromASnapshotOfItsMemoryPaysNoKeyAgain() throws IOException, InterruptedException {
        try (Till till = open(folder)) {
            long number = numberOf(till.pay("first", body(1)));
            // What the run went on to do after the snapshot.
            var later = new Member(client.verifier().network(), account, key, number + 1, client.clock());
            client.submit(later.sign(new Operation.Transfer(BOB, 2))).join();

            JsonNode repeat = till.caller.insist("/v1/operations", "second", body(2));

            assertThat(statusOf(repeat)).isNotEqualTo(200);
        }
    }

    /** The first life's payment has a later number than the resumed run would give it, so nothing displaces that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneWhoseNumberIsStillFreeAndTheNextRunFindsAGap(boolean namesRun) throws IOException, InterruptedException {
        Optional<String> run;
        try (Till till = open(folder)) {
            run = namesRun ? Optional.of(till.run()) : Optional.empty();
            JsonNode first = till.pay("first", body(1), run, "");
            payWithTheNumber(numberOf(first) + 2, 2);

            assertThat(till.pay("second", body(2), run, "").toString()).contains("409", "restarted");
            assertThat(statusOf(till.outcomeOf("second"))).isEqualTo(409);
            assertThat(till.pay("first", body(1), run, "")).isEqualTo(first);
        }
        try (Till till = open(folder)) {
            assertThat(statusOf(till.pay("second", body(2), run, ""))).isEqualTo(409);
            assertThat(statusOf(till.pay("new", body(3), Optional.of(till.run()), "")))
                    .isEqualTo(200);
        }
    }

    @Test
    void norDoesItCallSuchAKeyUnknown() throws IOException, InterruptedException {
        try (Till till = open(folder)) {
            payWithTheNumber(numberOf(till.pay("first", body(1))) + 1, 2);

            assertThat(statusOf(till.caller.send(
                            till.caller.to("/v1/operations/second").header("Port-Run", till.run()))))
                    .isEqualTo(409);
        }
    }

    /** As if the node that it asked had lagged. */
    @Test
    void norPayItIfItsFirstLifesPaymentShowsOnlyByTakingTheNumber() throws IOException, InterruptedException {
        var isFirst = new AtomicBoolean(true);
        try (var node = new FalseNode(asked -> {
                    if (asked.request() instanceof Request.Submit submit
                            && Action.of(submit.action().bytes()).credit().isPresent()
                            && isFirst.getAndSet(false)) {
                        payWithTheNumber(Action.of(submit.action().bytes()).number(), 2);
                    }
                    return network.ask(asked);
                });
                LedgerClient delayed = clientOf(node);
                var till = new Till(delayed, folder, account, key, List.of())) {
            assertThat(statusOf(till.pay("second", body(2), Optional.empty(), "?deadline=60")))
                    .isEqualTo(409);
            assertThat(statusOf(till.pay("second", body(2)))).isEqualTo(409);
        }
        try (Till till = open(folder)) {
            assertThat(statusOf(till.pay("second", body(2)))).isEqualTo(409);
        }
    }

    /** The snapshot is from after both had looked at the ledger, and before either had its number. */
    @Test
    @ExpectedToFail(
            value = "v5-what-is-left-at-the-port: each rival has other terms, and no higher number is used",
            withExceptions = AssertionError.class)
    void norTwoKeysThatItsFirstLifeNumberedTheOtherWayRound() throws Exception {
        var held = new LinkedHashMap<Action, Request.Tagged>();
        try (var node = new FalseNode(asked -> {
                    if (!(asked.request() instanceof Request.Submit submit
                            && Action.of(submit.action().bytes()).credit().isPresent()
                            && held.size() < 2)) {
                        return network.ask(asked);
                    }
                    Action action = Action.of(submit.action().bytes());
                    held.keySet().removeIf(earlier -> earlier.id().equals(action.id()));
                    held.put(action, asked);
                    var frames = new Encoder();
                    if (held.size() == 2) {
                        held.keySet()
                                .forEach(each -> payWithTheNumber(
                                        each.number(),
                                        3 - each.credit().orElseThrow().amount()));
                        for (Request.Tagged each : held.values()) {
                            frames.raw(network.ask(each));
                        }
                    }
                    return frames.toBytes();
                });
                LedgerClient delayed = clientOf(node);
                var till = new Till(delayed, folder, account, key, List.of());
                var calls = Executors.newVirtualThreadPerTaskExecutor()) {
            calls.invokeAll(List.<Callable<JsonNode>>of(
                    () -> till.pay("one", body(1), Optional.empty(), "?deadline=60"),
                    () -> till.pay("two", body(2), Optional.empty(), "?deadline=60")));
        }

        assertThat(Statement.unopened(client, account).filter(line -> line.change() < 0))
                .hasSize(2);
    }

    @Test
    void a402ThatNamesItsRunLeavesATraceForSuchARunToo() throws IOException, InterruptedException {
        var isStalled = new AtomicBoolean();
        try (var node = new FalseNode(asked -> isStalled.get() && !(asked.request() instanceof Request.Submit)
                        ? new byte[0]
                        : network.ask(asked));
                LedgerClient stalled = clientOf(node);
                var till = new Till(stalled, folder, account, key, List.of())) {
            long next = numberOf(till.pay("paid", body(1))) + 1;
            isStalled.set(true);
            assertThat(statusOf(till.pay("refused", body(1), Optional.of(till.run()), HURRIED)))
                    .isEqualTo(402);
            isStalled.set(false);

            for (int tries = 0; tries < 600 && !isUsed(next); tries++) {
                Thread.sleep(100);
            }
            assertThat(isUsed(next)).isTrue();
        }
    }

    @Test
    void aReferenceReachesAPayeeWhoRotatesWhileItIsOnItsWay() throws IOException, InterruptedException {
        long payer = account;
        SigningKey payersKey = key;
        enrol();
        long payee = account;
        var isFirst = new AtomicBoolean(true);
        try (var node = new FalseNode(asked -> {
                    if (asked.request() instanceof Request.Submit submit
                            && Action.of(submit.action().bytes()).credit().isPresent()
                            && isFirst.getAndSet(false)) {
                        changeTheKey("rotate");
                    }
                    return network.ask(asked);
                });
                LedgerClient delayed = clientOf(node);
                var till = new Till(delayed, folder, payer, payersKey, List.of())) {
            assertThat(statusOf(till.pay("late", transfer(payer, payee, 1, ", \"reference\": \"Tea\""))))
                    .isEqualTo(200);

            var shares = new Query.OfEntry<>(Sorts.SHARED_REFERENCES, payee, payer);
            for (int tries = 0;
                    tries < 600 && client.read(shares).join().value().isEmpty();
                    tries++) {
                Thread.sleep(100);
            }
        }
        try (var node = new FalseNode(network::ask);
                LedgerClient phone = clientOf(node)) {
            phone.readAs(payee, key);
            phone.haveSeen(client.read(new Query.OfAccount(payee)).join().position());
            assertThat(Statement.unopened(phone, payee)
                            .flatMap(line -> new SealedReferences(phone, payee).open(line).stream()))
                    .extracting(Opening::text)
                    .containsExactly("Tea");
        }
    }

    /** A reader looks at only 256 shares of one sender, so one for each payment would lock the rest of a large batch. */
    @Test
    void soDoThoseOfABatchInAFewShares() throws Exception {
        long payer = account;
        SigningKey payersKey = key;
        enrol();
        long payee = account;
        List<String> orders = IntStream.range(0, 24).mapToObj(i -> "order" + i).toList();
        var held = new LinkedHashMap<Hash, Request.Tagged>();
        var shares = ConcurrentHashMap.<Hash>newKeySet();
        try (var node = new FalseNode(asked -> {
                    if (!(asked.request() instanceof Request.Submit submit)) {
                        return network.ask(asked);
                    }
                    Action action = Action.of(submit.action().bytes());
                    if (action.operation() instanceof ShareReferences) {
                        shares.add(action.id());
                    }
                    if (action.credit().isEmpty() || held.size() == orders.size()) {
                        return network.ask(asked);
                    }
                    held.put(action.id(), asked);
                    var frames = new Encoder();
                    if (held.size() == orders.size()) {
                        changeTheKey("rotate");
                        for (Request.Tagged each : held.values()) {
                            frames.raw(network.ask(each));
                        }
                    }
                    return frames.toBytes();
                });
                LedgerClient delayed = clientOf(node);
                var till = new Till(delayed, folder, payer, payersKey, List.of());
                var calls = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<JsonNode> paid : calls.invokeAll(orders.stream()
                    .<Callable<JsonNode>>map(order ->
                            () -> till.pay(order, transfer(payer, payee, 1, ", \"reference\": \"" + order + "\"")))
                    .toList())) {
                assertThat(statusOf(paid.get())).isEqualTo(200);
            }
            for (int tries = 0; tries < 300 && !referencesOf(payee).containsAll(orders); tries++) {
                Thread.sleep(200);
            }
        }

        assertThat(referencesOf(payee)).containsAll(orders);
        assertThat(shares).hasSizeLessThan(orders.size() / 2);
    }

    /** As a device reads them that has only the newest key. */
    private List<String> referencesOf(long payee) {
        try (var node = new FalseNode(network::ask);
                LedgerClient phone = clientOf(node)) {
            phone.readAs(payee, key);
            var references = new SealedReferences(phone, payee);
            return Statement.unopened(phone, payee)
                    .flatMap(line -> references.open(line).stream())
                    .map(Opening::text)
                    .toList();
        }
    }

    private void payWithTheNumber(long number, long amount) {
        var firstLife = new Member(client.verifier().network(), account, key, number, client.clock());
        client.submit(firstLife.sign(new Operation.Transfer(BOB, amount))).join();
    }

    @Test
    void theEarlierMirrorDoesNotCallAKeyUnpaidByWhichItsSuccessorHasEmptiedAnAccountThatIsNowClosed()
            throws IOException, InterruptedException {
        try (Till first = open(folder)) {
            assertThat(statusOf(first.pay("first", body(1)))).isEqualTo(200);
            long rest = client.read(new Query.OfAccount(account))
                    .join()
                    .value()
                    .orElseThrow()
                    .balance();
            try (Till second = open(Till.putBack(first.snapshot(), folder.resolve("second")))) {
                assertThat(statusOf(second.pay("rest", body(rest)))).isEqualTo(200);
            }
            var wish = new Operation.Vote(
                    account, new Motion.Grant(new Mandate.Departure(key.publicKey(), OptionalInt.empty())));
            for (Operation step : List.of(wish, new Depart(account, OptionalInt.empty()))) {
                Action action = client.member(account, key).join().sign(step);
                assertThat(client.submit(action).join().outcome().verdict()).isEqualTo(Verdict.DONE);
            }

            assertThat(first.pay("rest", body(rest)).toString()).contains("503", "another mirror");
            assertThat(statusOf(first.outcomeOf("rest"))).isEqualTo(503);
        }
    }

    @Test
    @ExpectedToFail(
            value =
                    "v5-what-is-left-at-the-port: it sees just what a till sees that is cut off, which is promised a 402",
            withExceptions = AssertionError.class)
    void norIfItReachesNoNodeAtAll() throws IOException, InterruptedException {
        var isCutOff = new AtomicBoolean();
        try (var node = new FalseNode(asked -> isCutOff.get() ? new byte[0] : network.ask(asked));
                LedgerClient cutOff = clientOf(node);
                var first = new Till(cutOff, folder, account, key, List.of())) {
            first.pay("first", body(1));
            isCutOff.set(true);
            try (Till second = open(Till.putBack(first.snapshot(), folder.resolve("second")))) {
                second.pay("second", body(1));
            }

            assertThat(statusOf(first.pay("second", body(1), Optional.empty(), HURRIED)))
                    .isNotEqualTo(402);
        }
    }

    @Test
    void aGapOutlastsTheAccountsPlaceAmongThePayers() throws IOException, InterruptedException {
        try (Till till = open(folder)) {
            assertThat(statusOf(till.pay("paid", body(1)))).isEqualTo(200);
        }
        try (Till till = open(folder.resolve("lost"))) {
            assertThat(till.gap()).isPresent();
        }
        enrol();

        try (Till till = open(folder.resolve("lost"))) {
            assertThat(statusOf(till.outcomeOf("paid"))).isEqualTo(409);
            assertThat(statusOf(till.pay("new", body(1)))).isEqualTo(200);
        }
    }

    /** It cannot know of any other. */
    @Test
    void aNewStoreSaysForWhichAccountsAKeyIsUnknown() throws IOException, InterruptedException {
        try (Till till = open(folder)) {
            assertThat(till.outcomeOf("paid").toString()).contains("404", "to pay from " + AccountName.of(account));
        }
    }

    /** Gives a copy of the running mirror's file from just before. */
    private byte[] refusedInAStall(Optional<StringBuilder> run, boolean outlivesIt)
            throws IOException, InterruptedException {
        var isStalled = new AtomicBoolean();
        try (var node = new FalseNode(asked -> isStalled.get() ? new byte[0] : network.ask(asked));
                LedgerClient cutOff = clientOf(node);
                var till = new Till(cutOff, folder, account, key, List.of())) {
            long number = numberOf(till.pay("paid", body(1)));
            byte[] older = till.snapshot();
            String own = till.run();
            run.ifPresent(wanted -> wanted.append(own));
            isStalled.set(true);
            assertThat(till.pay("refused", body(1), run.map(_ -> own), HURRIED).toString())
                    .contains("402", "unsent");
            isStalled.set(!outlivesIt);
            for (int tries = 0; outlivesIt && tries < 600 && !isUsed(number + 1); tries++) {
                Thread.sleep(100);
            }
            return older;
        }
    }

    private boolean isUsed(long number) {
        var read = client.read(new Query.OfNumber(account, number)).join();
        return read.value().orElseThrow().use() == UsedNumbers.Use.USED;
    }

    @Test
    void theEarlierMirrorCallsNoKeyUnpaidInAStallThatItsSuccessorHasPaid() throws IOException, InterruptedException {
        var isStalled = new AtomicBoolean();
        // It shows fences, and no new block to sign by.
        try (var node = new FalseNode(asked ->
                        isStalled.get() && !(asked.request() instanceof Request.Read(Query.OfEntry<?, ?> _, long _))
                                ? new byte[0]
                                : network.ask(asked));
                LedgerClient stalled = clientOf(node);
                var first = new Till(stalled, folder, account, key, List.of())) {
            assertThat(statusOf(first.pay("first", body(1)))).isEqualTo(200);
            try (Till second = open(Till.putBack(first.snapshot(), folder.resolve("second")))) {
                assertThat(statusOf(second.pay("second", body(1)))).isEqualTo(200);
            }
            isStalled.set(true);
            assertThat(first.pay("second", body(1), Optional.empty(), HURRIED).toString())
                    .contains("503", "another mirror");
            assertThat(statusOf(first.outcomeOf("second"))).isEqualTo(503);
        }
        try (Till restarted = open(folder)) {
            assertThat(statusOf(restarted.pay("second", body(1)))).isEqualTo(409);
        }
    }

    @Test
    void anActionThatAnOlderStoreLacksCannotFollowItsRepeat() throws IOException, InterruptedException {
        var held = new CompletableFuture<Request.Tagged>();
        byte[] older;
        try (var node = new FalseNode(asked -> {
                    if (asked.request() instanceof Request.Submit submit
                            && Action.of(submit.action().bytes()).credit().isPresent()) {
                        held.complete(asked);
                        return new byte[0];
                    }
                    return network.ask(asked);
                });
                LedgerClient delayed = clientOf(node);
                var till = new Till(delayed, folder, account, key, List.of())) {
            assertThat(till.gap()).isEmpty();
            older = till.snapshot();
            Thread.startVirtualThread(new FutureTask<>(() -> till.pay("held", body(7))));
            held.join();
        }
        try (Till till = open(Till.putBack(older, folder))) {
            assertThat(statusOf(till.pay("held", body(7)))).isEqualTo(200);
        }
        Action late =
                Action.of(((Request.Submit) held.join().request()).action().bytes());
        assertThat(client.submit(late).join().outcome().verdict()).isEqualTo(Verdict.FENCED);
    }

    @Test
    void anOlderStoreIsFoundOutThoughItsNumbersLieInAPage() throws IOException, InterruptedException {
        byte[] older;
        try (Till till = open(folder)) {
            assertThat(statusOf(till.pay("first", body(1)))).isEqualTo(200);
            older = till.snapshot();
            assertThat(statusOf(till.pay("second", body(1)))).isEqualTo(200);
        }
        long next = client.member(account, key).join().nextNumber();
        IntStream.rangeClosed(1, 12)
                .mapToObj(gap -> new Member(client.verifier().network(), account, key, next + 2L * gap, client.clock()))
                .map(device -> client.submit(device.sign(new Operation.Transfer(BOB, 1))))
                .toList()
                .forEach(receipt ->
                        assertThat(receipt.join().outcome().succeeded()).isTrue());

        try (Till till = open(Till.putBack(older, folder))) {
            assertThat(statusOf(till.pay("second", body(1)))).isEqualTo(409);
        }
    }

    @Test
    void aFenceCostsAPaymentNoReadsAndANewDebtIsStillSeen() throws IOException, InterruptedException {
        var lists = new AtomicInteger();
        String sealed = transfer(account, BOB, 1, ", \"reference\": \"Tea\"");
        try (var node = new FalseNode(asked -> {
                    if (asked.request() instanceof Request.Read(Query.OfEntries<?, ?> _, long _)) {
                        lists.incrementAndGet();
                    }
                    return network.ask(asked);
                });
                LedgerClient counted = clientOf(node);
                var till = new Till(counted, folder, account, key, List.of())) {
            assertThat(statusOf(till.pay("first", sealed))).isEqualTo(200);
            lists.set(0);
            assertThat(statusOf(till.pay("second", sealed))).isEqualTo(200);
            assertThat(statusOf(till.pay("third", transfer(account, 2, 1, "")))).isEqualTo(200);
            assertThat(lists).hasValue(0);

            network.succeeds("claim invoice " + name + " Heating 5 --as bob");
            network.succeeds("claim accept bob Heating 5 --as " + name + " --node "
                    + network.config().api());
            assertThat(till.pay("fourth", sealed).toString()).contains("409", "Heating");
        }
    }

    private static long numberOf(JsonNode answer) {
        return Action.of(HexFormat.of().parseHex(answer.path("action").asString()))
                .number();
    }

    private void changeTheKey(String how) {
        String next = newKey();
        network.succeeds("key " + how + " " + next + " --as " + name);
        name = next;
        key = network.wallet().key(next).secret();
    }

    private static String newKey() {
        String next = "till" + NAMES.incrementAndGet();
        network.succeeds("key new " + next);
        return next;
    }

    private Till open(Path place) throws IOException {
        return new Till(client, place, account, key, List.of());
    }

    private String body(long amount) {
        return transfer(account, BOB, amount, "");
    }

    private static LedgerClient clientOf(FalseNode node) {
        return LedgerClient.of(client.verifier().network(), List.of(Endpoint.parse(node.listen())), Patience.STANDARD);
    }

    private static int statusOf(JsonNode answer) {
        return answer.path("status").asInt();
    }
}
