package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A command that is repeated does nothing twice, and an old action does not pass for a new one. */
@Timeout(300)
class RepeatsTest {
    private SmallNetwork network;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @Test
    void aPaymentIsMadeOnceThoughTwoRepeatsOverlap() throws InterruptedException {
        losingItsAnswer("pay bob 100 --as alice");
        // It hangs, so the member tries the other nodes, in another terminal.
        whileARepeatHangs(() -> new Terminal(network.folder).run("net", "pay bob 100 --as alice"));
        assertThat(network.succeeds("balance alice")).contains("has 900 credits");
    }

    @Test
    void andThoughOneOfThemFailsAndIsRepeatedAsItAdvises() throws InterruptedException {
        losingItsAnswer("pay bob 100 --as alice");
        whileARepeatHangs(() -> losingItsAnswer("pay bob 100 --as alice"));

        new Terminal(network.folder).run("net", "pay bob 100 --as alice");

        assertThat(network.succeeds("balance alice")).contains("has 900 credits");
    }

    private void whileARepeatHangs(Runnable meanwhile) throws InterruptedException {
        var isWaiting = new CountDownLatch(1);
        var mayAnswer = new CountDownLatch(1);
        try (var slow = new FalseNode(asked -> {
            if (asked.request() instanceof Request.Submit) {
                isWaiting.countDown();
                mayAnswer.await();
            }
            return network.ask(asked);
        })) {
            var firstRepeat = CompletableFuture.runAsync(() -> new Terminal(network.folder)
                    .run("net", "pay bob 100 --as alice --timeout 120 --node " + slow.listen()));
            isWaiting.await();
            meanwhile.run();
            mayAnswer.countDown();
            firstRepeat.join();
        }
    }

    /** The action is ordered, and the command gets no proof of that: as when it is killed, or the link breaks. */
    private void losingItsAnswer(String command) {
        Terminal.Result result = withoutItsReceipt(command);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains("It may still be done");
    }

    private Terminal.Result withoutItsReceipt(String command) {
        try (var lossy = new FalseNode(asked -> {
            byte[] truth = network.ask(asked);
            var lie = new Encoder();
            new Frame.Reply(asked.tag(), new Problem(Problem.Code.WRONG_KEY, "no")).encode(lie);
            return asked.request() instanceof Request.Submit ? lie.toBytes() : truth;
        })) {
            return new Terminal(network.folder).run("net", command + " --node " + lossy.listen());
        }
    }

    @Test
    void nextMonthsRentIsCollectedThoughLastMonthsAnswerWasLost() throws IOException {
        network.succeeds("mandate monthly Rent bob 300 --as alice");
        // It asks the ledger what is still due, so it succeeds, and leaves the action behind.
        assertThat(withoutItsReceipt("mandate collect alice --as bob").output())
                .contains("It may still be done", "Nothing more is due");
        // The landlord repeats the command, as he is told to.
        assertThat(network.succeeds("mandate collect alice --as bob")).contains("Nothing is due");
        assertThat(network.succeeds("balance alice")).contains("has 700 credits");

        network.skipToNextMonth();
        String said = network.succeeds("mandate collect alice --as bob");

        assertThat(network.succeeds("balance alice")).as("after: %s", said).contains("has 400 credits");
    }

    @Test
    void aHaltLocksTheAccountThoughAnEarlierOnesAnswerWasLost() {
        network.succeeds("access guardians bob carol --as alice");
        losingItsAnswer("access halt --for alice --as bob");
        network.succeeds("access withdraw --for alice --as bob");

        String said = network.succeeds("access halt --for alice --as bob");

        assertThat(network.succeeds("account alice")).as("after: %s", said).contains("locked");
    }

    @Test
    void andThoughANodeThatLagsCallsThatOneOpen() throws IOException, InterruptedException {
        network.succeeds("access guardians bob carol --as alice");
        var isFree = new Query.OfNumber(1, 0);
        var oldAnswers = new ArrayList<byte[]>();
        for (int tag = 0; tag < 10; tag++) {
            oldAnswers.add(network.ask(new Request.Tagged(tag, new Request.Read(isFree, 0))));
        }
        losingItsAnswer("access halt --for alice --as bob");
        var elsewhere = new Wallet(network.folder.resolve("elsewhere"));
        elsewhere.save(network.wallet().network());
        elsewhere.link(network.wallet().key("bob"), 1);
        new Terminal(network.folder)
                .succeeds(
                        "elsewhere",
                        "access withdraw --for 0-98 --as bob --node "
                                + network.config().api());

        var isFirst = new AtomicBoolean(true);
        try (var lagging = new FalseNode(asked ->
                asked.request() instanceof Request.Read read && read.query().equals(isFree) && isFirst.getAndSet(false)
                        ? oldAnswers.get((int) asked.tag())
                        : network.ask(asked))) {
            assertThat(network.succeeds("access halt --for alice --as bob --timeout 120 --node " + lagging.listen()))
                    .contains("locked");
        }
        assertThat(isFirst).isFalse();
    }

    @Test
    void lastMonthsPaymentNeitherPassesForThisMonthsNorIsMadeAgainUnasked() throws IOException {
        losingItsAnswer("pay bob 100 --as alice");
        Path named = pendingFile();
        network.skipToNextMonth();

        for (int retry = 0; retry < 3; retry++) {
            assertThat(network.fails("pay bob 100 --as alice")).contains("nothing new was done", "--again 1");
            assertThat(network.succeeds("outcome " + named)).contains(": done.");
        }
        assertThat(network.fails("pay bob 100 --as alice --sign-only")).contains("nothing was signed");
        assertThat(network.succeeds("balance alice")).contains("has 900 credits");

        losingItsAnswer("pay bob 100 --as alice --again 1");
        isTakenForARepeatOf(2, "pay bob 100 --as alice --again 1");
        isTakenForARepeatOf(2, "pay bob 100 --as alice");
        assertThat(network.succeeds("balance alice")).contains("has 800 credits");
        network.succeeds("pay bob 100 --as alice --again 2");
        assertThat(network.succeeds("balance alice")).contains("has 700 credits");
    }

    /** A command that is killed at its very end leaves what one that succeeds leaves. */
    @Test
    void whatHasSucceededIsNotDoneAgainUnasked() throws IOException {
        assertThat(network.fails("pay bob 100 --as alice --again 1")).contains("leave out --again");
        long position = 0;
        for (String command : List.of(
                "pay bob 100 --as alice",
                "roster issue bob 5 --as operator0",
                "space post 0 hello --as alice",
                "space create Garden --as alice")) {
            network.succeeds(command);
            isTakenForARepeatOf(++position, command);
            isTakenForARepeatOf(position, command + " --sign-only");
            String onceMore = command + " --again " + position;
            if (!command.startsWith("space create")) {
                network.succeeds(onceMore);
                isTakenForARepeatOf(++position, onceMore);
            }
        }
        Files.writeString(network.folder.resolve("once"), network.succeeds("pay bob 7 --as alice --sign-only"));
        network.succeeds("send @once");
        isTakenForARepeatOf(++position, "pay bob 7 --as alice --sign-only");

        new Terminal(network.folder).succeeds("dana", "key new dana");
        String code = NewKey.forEnrolment(
                        new Wallet(network.folder.resolve("dana")).key("dana").secret())
                .code();
        network.succeeds("enrol " + code + " --as steward");
        assertThat(network.succeeds("enrol " + code + " --as steward")).contains("Position " + ++position + ":");

        assertThat(network.succeeds("balance alice")).contains("has 793 credits");
        // All that a later command has to look through.
        assertThat(network.wallet().path().resolve("pending")).isEmptyDirectory();
    }

    @Test
    void aPaymentIsKnownThoughNoNodeHasItsReceiptAnyMore() throws IOException {
        losingItsAnswer("pay bob 100 --as alice");
        sendByHand();
        try (var forgetful =
                new FalseNode(asked -> asked.request() instanceof Request.Submit ? new byte[0] : network.ask(asked))) {
            isTakenForARepeatOf(1, "pay bob 100 --as alice --timeout 1 --node " + forgetful.listen());
        }
    }

    @Test
    void butNotInAnotherNetwork() throws IOException {
        network.succeeds("pay bob 100 --as alice");
        Path closed = network.wallet().path().resolve("closed");
        network.close();
        network = new SmallNetwork(network.folder.resolve("real"));
        Files.move(closed, network.wallet().path().resolve("closed"));

        network.succeeds("pay bob 100 --as alice");
    }

    @Test
    void aRemovalThatIsRepeatedSucceedsOnlyWithTheBanLifted() {
        network.succeeds("space create Garden --as bob");
        network.succeeds("space join 1 --as alice");
        network.succeeds("space role 1 alice moderator --as bob");
        List.of("carol", "steward", "4-86").forEach(guest -> network.succeeds("space invite 1 " + guest + " --as bob"));
        losingItsAnswer("space remove 1 carol --as alice");
        losingItsAnswer("space remove 1 steward --as alice");
        losingItsAnswer("space remove 1 4-86 --as alice");
        network.succeeds("space ban 1 carol --as bob");
        network.succeeds("space invite 1 4-86 --as bob");
        network.succeeds("space role 1 alice member --as bob");

        network.succeeds("space remove 1 steward --as alice");
        assertThat(network.fails("space remove 1 carol --as alice")).contains("NOT done");
        assertThat(network.fails("space remove 1 4-86 --as alice"))
                .as("with a new invitation")
                .contains("NOT done");
    }

    @Test
    void onlyARepeatThatSignsNoSecondIsSaidToSendTheSame() {
        assertThat(withoutItsReceipt("pay bob 100 --as alice").output()).contains("sends this same action again");
        assertThat(withoutItsReceipt("mandate monthly Rent bob 300 --as alice").output())
                .doesNotContain("sends this same action again")
                .contains("even if somebody has undone it");
    }

    @Test
    void aVoteThatIsRepeatedSucceedsIfTheFirstDid() {
        for (String vote :
                List.of("mandate monthly Rent bob 300", "mandate cancel Rent", "access officers bob carol steward")) {
            losingItsAnswer(vote + " --as alice");
            network.succeeds(vote + " --as alice");
        }
        losingItsAnswer("access guardians carol steward --as bob");
        assertThat(network.succeeds("access guardians carol steward --as bob"))
                .doesNotContain("unless the votes change");
    }

    @Test
    void andThoughTheAnswerToTheRepeatWasLostToo() {
        losingItsAnswer("mandate monthly Rent bob 300 --as alice");
        assertThat(network.succeeds("mandate monthly Rent bob 300 --as alice")).doesNotContain("NOT done");

        losingItsAnswer("mandate cancel Rent --as alice");
        losingItsAnswer("mandate cancel Rent --as alice");
        assertThat(network.succeeds("mandate cancel Rent --as alice")).doesNotContain("NOT done");
    }

    @Test
    void andThoughTheRentIsCollectedOrTheKeyGoneByThen() {
        losingItsAnswer("mandate monthly Rent bob 300 --as alice");
        network.succeeds("mandate collect alice --as bob");
        var terminal = new Terminal(network.folder);
        Terminal.Result rent = terminal.run("net", "mandate monthly Rent bob 300 --as alice");

        network.succeeds("key new laptop");
        network.succeeds("key add laptop --as carol");
        String resign =
                "access revoke " + network.wallet().key("laptop").secret().publicKey() + " --as laptop";
        losingItsAnswer(resign);

        assertThat(List.of(rent, terminal.run("net", resign))).allMatch(result -> result.exitCode() == 0);
    }

    @Test
    void butNotIfWhatItDidHasBeenUndone() {
        network.succeeds("space create Garden --as bob");
        losingItsAnswer("space join 1 --as alice");
        network.succeeds("space join 1 --as alice");
        losingItsAnswer("space join 1 --as carol");
        network.succeeds("space ban 1 carol --as bob");
        assertThat(network.fails("space join 1 --as carol")).contains("banned");
    }

    @Test
    void norIfAnApprovalThatWasWithdrawnHasBeenGivenAgain() {
        network.succeeds("roster issue bob 5000 --as operator0");
        network.succeeds("roster approve 0 --as operator1");
        losingItsAnswer("roster withdraw 0 --as operator1");
        network.succeeds("roster approve 0 --as operator1");
        network.succeeds("roster approve 0 --as operator2");

        assertThat(network.fails("roster withdraw 0 --as operator1")).contains("NOT done");
    }

    @Test
    void aRotationThatIsRepeatedSucceedsOnlyWithTheOldKeyGone() throws IOException {
        network.succeeds("key new spare");
        losingItsAnswer("key rotate spare --as alice");
        sendByHand();
        network.succeeds("key link spare alice");
        network.succeeds("key rotate alice --as spare");

        network.succeeds("key rotate spare --as alice");
        network.fails("pay bob 1 --as alice");

        network.succeeds("key new phone");
        losingItsAnswer("key rotate phone --as spare");
        network.skipToNextMonth();
        network.succeeds("key rotate phone --as spare");
        network.succeeds("pay bob 1 --as phone");
    }

    @Test
    void aCollectionThatItsRepeatFinishesIsShown() {
        network.succeeds("mandate monthly Rent bob 300 --as alice");
        try (var deaf = new FalseNode(asked -> {
            var refusal = new Encoder();
            new Frame.Reply(asked.tag(), new Problem(Problem.Code.WRONG_KEY, "no")).encode(refusal);
            return asked.request() instanceof Request.Submit ? refusal.toBytes() : network.ask(asked);
        })) {
            network.fails("mandate collect alice --as bob --node " + deaf.listen());
        }

        assertThat(network.succeeds("mandate collect alice --as bob"))
                .contains(": done.")
                .doesNotContain("NOT done");
    }

    @Test
    void aCollectionAsksAtItsEndWhatIsDue() {
        network.succeeds("mandate monthly Rent bob 300 --as alice");
        var isFirst = new AtomicBoolean(true);
        try (var behind = new FalseNode(asked -> {
            if (asked.request() instanceof Request.Submit && isFirst.getAndSet(false)) {
                network.succeeds("mandate monthly Gas bob 10 --as alice");
            }
            return network.ask(asked);
        })) {
            assertThat(network.fails("mandate collect alice --as bob --timeout 120 --node " + behind.listen()))
                    .contains("not proved to be made");
        }
    }

    @Test
    void aRentThatIsSetUpAgainIsNotCollectedTwiceInOneMonth() throws IOException {
        // Far from the turn of a month.
        network.skipToNextMonth();
        network.succeeds("mandate monthly Rent bob 300 --as alice");
        network.succeeds("mandate collect alice --as bob");
        network.succeeds("key new phone");
        network.succeeds("key rotate phone --as alice");
        network.succeeds("mandate cancel Rent --as phone");

        assertThat(network.fails("mandate monthly Rent bob 300 --as phone")).contains("already", "--from");
        assertThat(network.fails("mandate monthly Rent bob 300 --as phone --from 2020-01"))
                .contains("already", "--from");
        assertThat(network.fails("mandate collect alice --as bob")).contains("no monthly payment");
        assertThat(network.succeeds("balance alice")).contains("has 700 credits");
    }

    @Test
    void norIfTheOldOneEndsWhileTheCommandRuns() {
        network.succeeds("mandate monthly Rent bob 300 --as alice");
        network.succeeds("mandate collect alice --as bob");
        var isFirst = new AtomicBoolean(true);
        try (var behind = new FalseNode(asked -> {
            if (asked.request() instanceof Request.Submit && isFirst.getAndSet(false)) {
                network.succeeds("mandate cancel Rent --as alice");
            }
            return network.ask(asked);
        })) {
            assertThat(network.fails("mandate monthly Rent bob 300 --as alice --timeout 120 --node " + behind.listen()))
                    .contains("nothing was sent");
        }
    }

    @Test
    void norByARepeatThatFirstAsksANodeWhichLags() throws IOException, InterruptedException {
        var payer = new Query.OfAccount(0);
        var oldAnswers = new ArrayList<byte[]>();
        for (int tag = 0; tag < 10; tag++) {
            oldAnswers.add(network.ask(new Request.Tagged(tag, new Request.Read(payer, 0))));
        }
        String grant = "mandate monthly Rent bob 300 --as alice";
        losingItsAnswer(grant);
        var elsewhere = new Wallet(network.folder.resolve("elsewhere"));
        elsewhere.save(network.wallet().network());
        elsewhere.link(network.wallet().key("alice"), 0);
        for (String command : List.of("mandate collect alice", "mandate cancel Rent")) {
            new Terminal(network.folder)
                    .succeeds(
                            "elsewhere",
                            command + " --as alice --node " + network.config().api());
        }

        var lags = new AtomicBoolean(true);
        try (var lagging = new FalseNode(asked -> {
            if (asked.request() instanceof Request.Read read && read.query() instanceof Query.OfNumber) {
                lags.set(false);
            }
            return lags.get()
                            && asked.request() instanceof Request.Read read
                            && read.query().equals(payer)
                    ? oldAnswers.get((int) asked.tag())
                    : network.ask(asked);
        })) {
            assertThat(network.fails(grant + " --timeout 120 --node " + lagging.listen()))
                    .contains("has ended");
        }
        assertThat(network.fails(grant)).contains("--from");
    }

    @Test
    void norThroughANodeThatHasNotSeenWhatAnotherFolderDid() throws IOException, InterruptedException {
        network.skipToNextMonth();
        var payer = new Query.OfAccount(0);
        var oldAnswers = new ArrayList<byte[]>();
        for (int tag = 0; tag < 10; tag++) {
            oldAnswers.add(network.ask(new Request.Tagged(tag, new Request.Read(payer, 0))));
        }
        var elsewhere = new Wallet(network.folder.resolve("elsewhere"));
        elsewhere.save(network.wallet().network());
        elsewhere.link(network.wallet().key("alice"), 0);
        for (String command :
                List.of("mandate monthly Rent 1-95 300", "mandate collect alice", "mandate cancel Rent")) {
            new Terminal(network.folder)
                    .succeeds(
                            "elsewhere",
                            command + " --as alice --node " + network.config().api());
        }

        // It catches up after the check of the month, and before the command asks for a number.
        var reads = new AtomicInteger();
        try (var lagging = new FalseNode(asked -> asked.request() instanceof Request.Read read
                        && read.query().equals(payer)
                        && reads.incrementAndGet() <= 2
                ? oldAnswers.get((int) asked.tag())
                : network.ask(asked))) {
            assertThat(network.fails(
                            "mandate monthly Rent bob 300 --as alice --timeout 120 --node " + lagging.listen()))
                    .contains("not due in this month");
        }
        assertThat(network.fails("mandate collect alice --as bob")).contains("no monthly payment");
        assertThat(network.succeeds("balance alice")).contains("has 700 credits");
    }

    @Test
    void aPaymentIsMadeOnceThoughAnotherOfTheAccountsKeysRepeatsIt() throws IOException {
        network.succeeds("key new laptop");
        network.succeeds("key add laptop --as alice");
        losingItsAnswer("pay bob 100 --as alice");
        isTakenForARepeatOf(2, "pay bob 100 --as laptop");
        assertThat(network.succeeds("balance alice")).contains("has 900 credits");

        losingItsAnswer("pay bob 10 --as alice");
        losingItsAnswer("pay bob 1 --as alice");
        Files.writeString(network.folder.resolve("unsent"), network.succeeds("pay bob 200 --as alice --sign-only"));
        network.succeeds("key new phone");
        network.succeeds("key rotate phone --as alice");
        isTakenForARepeatOf(3, "pay bob 10 --as phone");
        assertThat(network.succeeds("balance alice")).contains("has 889 credits");
        // The key is gone, so this one stays behind, and is never applied.
        network.fails("send @unsent --timeout 2");

        network.skipToNextMonth();
        assertThat(network.fails("pay bob 1 --as phone")).contains("nothing new was done");
        network.succeeds("pay bob 200 --as phone");
        assertThat(network.succeeds("balance alice")).contains("has 689 credits");
    }

    @Test
    void aJobThatRetriesPaysOnceThoughItsActionWasSentByHand() throws IOException {
        losingItsAnswer("pay bob 100 --as alice");
        sendByHand();
        isTakenForARepeatOf(1, "pay bob 100 --as alice");
        assertThat(network.succeeds("balance alice")).contains("has 900 credits");
    }

    @Test
    void andThoughASecondPaymentIsMadeBeforeItRetries() throws IOException {
        losingItsAnswer("pay bob 100 --as alice");
        sendByHand();
        network.succeeds("pay bob 100 --as alice --again 1");

        new Terminal(network.folder).run("net", "pay bob 100 --as alice");

        assertThat(network.succeeds("balance alice")).contains("has 800 credits");
    }

    @Test
    void aNewPaymentThatSucceedsIsMadeThoughAnEqualOneWasSentByHand() throws IOException {
        Files.writeString(network.folder.resolve("once"), network.succeeds("pay bob 100 --as alice --sign-only"));
        losingItsAnswer("send @once");
        sendByHand();

        int exitCode = new Terminal(network.folder)
                .run("net", "pay bob 100 --as alice")
                .exitCode();

        assertThat(network.succeeds("balance alice")).contains(exitCode == 0 ? "has 800 credits" : "has 900 credits");
    }

    private void isTakenForARepeatOf(long position, String command) {
        assertThat(network.fails(command))
                .containsPattern("Position " + position + ": .*: done")
                .contains("commons send", "--again " + position);
    }

    @Test
    void aPaymentWhoseReceiptCannotBeSavedIsNotForgotten() throws IOException {
        Files.writeString(network.folder.resolve("file"), "");
        network.fails("pay bob 100 --as alice --receipt @file/receipt");
        isTakenForARepeatOf(1, "pay bob 100 --as alice");
    }

    private void sendByHand() throws IOException {
        network.succeeds("send " + pendingFile());
    }

    private Path pendingFile() throws IOException {
        try (Stream<Path> pending = Files.list(network.wallet().path().resolve("pending"))) {
            return pending.findFirst().orElseThrow();
        }
    }

    @Test
    void anInvitationWhoseAnswerWasLostIsNotLost() {
        isShownByItsRepeat("steward", () -> {});
    }

    @Test
    void norIsItAfterAChangeOfKey() {
        isShownByItsRepeat("phone", () -> {
            network.succeeds("key new phone");
            network.succeeds("key rotate phone --as steward");
        });
    }

    private void isShownByItsRepeat(String key, Runnable meanwhile) {
        assertThat(withoutItsReceipt("link invite Dana --as steward").exitCode())
                .isEqualTo(1);
        String opened = "gets account " + AccountName.of(newestAccount());

        assertThat(network.succeeds("link invite Emil --as steward")).doesNotContain(opened);
        meanwhile.run();
        String said = network.succeeds("link invite Dana --as " + key);
        assertThat(said).contains(opened);
        new Terminal(network.folder)
                .succeeds("dana", "link join " + said.lines().toList().getLast() + " dana");
        assertThat(network.succeeds("link invite Dana --as " + key)).doesNotContain(opened);
        assertThat(network.wallet().path().resolve("invitations")).isEmptyDirectory();
    }

    private long newestAccount() {
        long account = 0;
        while (new Terminal(network.folder)
                        .run(
                                "net",
                                "account " + AccountName.of(account + 1) + " --node "
                                        + network.config().api())
                        .exitCode()
                == 0) {
            account++;
        }
        return account;
    }
}
