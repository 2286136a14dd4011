package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Patience;
import coop.tidewater.client.SharedLink;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every payment says what it pays, so the command neither pays twice nor raises a false alarm. */
@Timeout(300)
class NamedPaymentsTest {
    private static final YearMonth NOW = YearMonth.now(ZoneOffset.UTC);

    @TempDir
    Path folder;

    private SmallNetwork network;

    @BeforeEach
    void start() throws IOException {
        network = new SmallNetwork(folder, true);
        var phone = new Wallet(folder.resolve("phone"));
        phone.save(network.wallet().network());
        phone.link(network.wallet().key("alice"), 0);
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @Test
    void aRentThatIsPaidAheadIsNotTakenAgain() throws IOException {
        network.succeeds("mandate monthly Garage bob 20 --as alice");
        network.succeeds("pay bob 20 --reference Garage --as alice");
        String advice = "commons claim pay 1-95 'Garage' --month " + NOW.plusMonths(1);
        assertThat(network.fails("pay bob 19 --reference Garage-next-month --as alice"))
                .contains(advice);
        assertThat(network.fails("pay bob 3 --as alice")).contains(advice, "--beside-debts");
        assertThat(network.fails("claim pay bob Garage --as alice")).contains(advice);
        network.fails("claim pay bob Garage --month " + NOW.plusMonths(2) + " --as alice");

        String part = "claim pay bob Garage 5 --month " + NOW.plusMonths(1) + " --as alice";
        network.succeeds(part);
        assertThat(network.fails(part)).contains("--again");
        assertThat(network.succeeds("claim list alice")).contains("Owed by it: 0", "not owed yet: 1, with 15 credits");
        assertThat(network.succeeds("mandate collect alice --as bob")).contains("Nothing is due.");
        network.succeeds("claim pay bob Garage --month " + NOW.plusMonths(1) + " --as alice");
        network.succeeds("pay bob 3 --reference Eggs --beside-debts --as alice");
        network.skipToNextMonth();

        assertThat(network.succeeds("mandate collect alice --as bob")).contains("Nothing is due.");
        assertThat(network.succeeds("balance bob")).contains("has 1,043 credits");
    }

    @Test
    void eachLinkIsPaidOnceFromWhicheverDevice() {
        String first = paying(request("Eggs", 12, 0), 12);
        network.succeeds(first);
        assertThat(onThePhone(first).output()).contains("paid already");

        String second = paying(request("Eggs", 12, 1), 12);
        assertThat(network.succeeds("link show " + first.split(" ")[2] + " --for alice"))
                .contains("has paid it already");
        assertThat(network.succeeds("link show " + second.split(" ")[2] + " --for alice"))
                .contains("has not paid it");
        String signedOnThePhone = signedOnThePhone(second);
        network.succeeds(second);

        assertThat(sentFromThePhone(signedOnThePhone)).contains("paid already");
        assertThat(network.succeeds("balance bob")).contains("has 1,024 credits");
    }

    @Test
    void aProgramThatSignsItsRequestAgainWithANewTimePaysOnce() throws IOException {
        try (var client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            var verdicts = new ArrayList<Verdict>();
            for (int attempt = 0; attempt < 2; attempt++) {
                var request =
                        new Operation.PayRequest(1, 12, "Eggs", Instant.now().getEpochSecond() + 60 * attempt);
                Sent sent = new Outbox(client, folder.resolve("till" + attempt))
                        .perform(Intention.of(0, network.wallet().key("alice").secret(), request));
                verdicts.add(sent.receipt().outcome().verdict());
            }

            assertThat(verdicts).containsExactly(Verdict.DONE, Verdict.ALREADY_PAID);
        }
    }

    @Test
    void aRequestThatWasPaidByHandIsNotPaidByItsLink() {
        String link = paying(request("Eggs", 12, 0), 12);
        assertThat(onThePhone("pay 1-95 12 --reference Eggs --as alice").exitCode())
                .isZero();

        assertThat(network.fails(link)).contains("your statement shows");
    }

    @Test
    @ExpectedToFail(
            value = "v5-payments-that-name-nothing: n-4, a transfer does not say what its signer has seen",
            withExceptions = AssertionError.class)
    void norIfBothAreSignedAtOnceAndOneDeviceHasSignedSomethingElse() throws IOException {
        String link = paying(request("Eggs", 12, 0), 12);
        Files.writeString(folder.resolve("signed"), signedOnThePhone("pay 1-95 12 --reference Eggs --as alice"));
        network.succeeds(link);
        onThePhone("send @signed");

        assertThat(onThePhone("balance alice").output()).contains("has 988 credits");
    }

    @Test
    void aPartThatTwoDevicesHaveSignedIsPaidOnce() {
        String link = network.succeeds("claim invoice alice No.7 80 --as bob")
                .lines()
                .toList()
                .getLast();
        network.succeeds("claim accept bob No.7 80 --as alice");
        List<String> signedOnThePhone = Stream.of(
                        "claim pay 1-95 No.7 20 --as alice",
                        "pay 1-95 21 --reference No.7 --as alice",
                        paying(link, 22))
                .map(this::signedOnThePhone)
                .toList();
        network.succeeds("claim pay bob No.7 20 --as alice");

        assertThat(signedOnThePhone)
                .allSatisfy(signed -> assertThat(sentFromThePhone(signed)).contains("look at it again"));
        assertThat(onThePhone("claim pay 1-95 No.7 20 --as alice").output()).contains("your statement shows");
        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(onThePhone("claim pay 1-95 No.7 20 --paid 20 --as alice").exitCode())
                    .isEqualTo(repeat);
        }
        assertThat(network.succeeds("claim list alice")).contains("40 credits left of 80");
    }

    @Test
    void theNextMonthIsNoRepeatOfTheLast() throws IOException {
        network.succeeds("mandate monthly Rent bob 50 --as alice");
        network.succeeds("mandate monthly Shed bob 7 --as alice");
        for (int month = 0; month < 2; month++) {
            network.succeeds("pay bob 50 --reference Rent --as alice");
            assertThat(network.fails("pay bob 50 --reference Rent --as alice")).contains("nothing was signed");
            assertThat(onThePhone("claim pay 1-95 Shed 7 --as alice" + atNodeZero())
                            .exitCode())
                    .isZero();
            network.skipTo(NOW.plusMonths(month + 1).atDay(10));
        }

        assertThat(network.succeeds("balance bob")).contains("has 1,114 credits");
    }

    @Test
    void aRepeatedCommandDoesNotGoOnToTheNextMonthOwed() throws IOException {
        network.succeeds("mandate monthly Rent bob 50 --as alice");
        network.skipToNextMonth();
        network.succeeds("pay bob 50 --reference Rent --as alice");

        assertThat(network.fails("pay bob 50 --reference Rent --as alice")).contains("--again");
        assertThat(onThePhone("claim pay 1-95 Rent 50 --as alice" + atNodeZero())
                        .output())
                .contains("--again");
        network.succeeds("claim pay bob Rent 50 --month " + NOW.plusMonths(1) + " --as alice");
    }

    @Test
    void stoppingARentLeavesThisMonthOwedAndSaysSo() {
        network.succeeds("mandate monthly Rent bob 50 --as alice");
        assumeTrue(Months.earliestAt(System.currentTimeMillis()) == Months.number(NOW));

        assertThat(network.succeeds("mandate cancel Rent --as alice"))
                .contains("stays owed", "for " + NOW + ": 50 credits");
        assertThat(network.fails("mandate monthly Flat bob 50 --as alice")).contains("takes its place");
        network.succeeds("claim pay bob Rent --as alice");
    }

    @Test
    void refundsAddUpAndAreShown() {
        network.succeeds("claim invoice alice No.7 80 --as bob");
        network.succeeds("claim pay bob No.7 50 --as alice");
        network.succeeds("claim refund alice No.7 20 --as bob");
        network.succeeds("claim pay alice No.7 --as bob");
        network.succeeds("claim pay bob No.7 30 --as alice");

        assertThat(network.fails("claim refund alice No.7 10 --as bob")).contains("give the new total, 30");
        assertThat(network.succeeds("claim refund alice No.7 20 --as bob"))
                .contains("refunded already")
                .doesNotContain("NOT yet");
        network.succeeds("claim refund alice No.7 30 --as bob");
        assertThat(network.succeeds("claim list bob --settled")).contains("the refund \"No.7\": 10 credits left of 30");
    }

    @Test
    void officersAreToldOfRowsThatMayBePaidTwice() throws IOException {
        network.succeeds("access officers bob carol --as steward");
        Files.writeString(folder.resolve("wages.csv"), "account,credits\n0-98,30\n1-95,20\n");
        Files.writeString(folder.resolve("twice.csv"), "account,credits\n2-92,5\n1-95,6\n2-92,5\n");
        asOfficers("mandate run @wages.csv --run Jan --for steward");
        network.succeeds("pay @wages.csv --run Jan --as steward");

        assertThat(network.fails("mandate run @wages.csv --run January --for steward --as bob"))
                .contains("paid lately: 2.", "line 2: 30 credits was paid to 0-98", "\"Jan\"", "--as-well");
        assertThat(network.fails("mandate run @twice.csv --for steward --as carol"))
                .contains("line 4 is the same as line 2");
        network.succeeds("mandate run @twice.csv --for steward --as-well --as carol");
        network.skipTo(LocalDate.now(ZoneOffset.UTC).plusDays(28));
        asOfficers("mandate run @wages.csv --run Feb --for steward");
    }

    @Test
    void officersPayEachMonthAndPartOnceHoweverTheyAsk() throws IOException {
        network.succeeds("access officers alice bob carol --quorum 2 --as steward");
        asOfficers("mandate monthly Shop alice 10 --for steward");
        network.succeeds("pay alice 10 --reference Shop --from steward --as bob");
        assertThat(network.succeeds("claim pay alice Shop --for steward --as carol"))
                .contains(": done");
        network.skipToNextMonth();
        asOfficers("pay alice 10 --reference Shop --from steward");
        assertThat(network.fails("pay alice 10 --reference Other --from steward --as bob"))
                .contains("--month");

        String link = network.succeeds("claim invoice steward Seed 30 --as alice")
                .lines()
                .toList()
                .getLast();
        network.succeeds("link pay " + link + " 10 --from steward --as bob");
        network.succeeds("claim pay alice Seed 10 --for steward --as carol");
        for (String late : List.of("alice", "bob")) {
            network.fails("claim pay alice Seed 10 --for steward --as " + late);
        }
        asOfficers("claim pay alice Seed 10 --paid 10 --for steward");
        assertThat(network.succeeds("balance alice")).contains("has 1,040 credits");
    }

    @Test
    void aSealedReferenceStillPassesAfterAnInvoiceIsForgiven() {
        network.succeeds("claim invoice alice No.7 80 --as bob");
        network.succeeds("claim forgive alice No.7 --as bob");

        assertThat(network.succeeds("pay bob 5 --reference Eggs --as alice")).doesNotContain("operators can read");
        network.fails("pay bob 80 --reference No.7 --as alice");
    }

    private void asOfficers(String line) {
        for (String officer : List.of("bob", "carol")) {
            network.succeeds(line + " --as " + officer);
        }
    }

    /** The nodes have other ports once they have been started again. */
    private String atNodeZero() {
        return " --node " + network.config().api();
    }

    private Terminal.Result onThePhone(String line) {
        return new Terminal(folder).run("phone", line);
    }

    /** The first that it signs has the number that the other device will take. */
    private String signedOnThePhone(String line) {
        onThePhone("space post 0 Unsent --sign-only --as alice");
        return onThePhone(line + " --sign-only").output().lines().toList().getLast();
    }

    private String sentFromThePhone(String signed) {
        try {
            Files.writeString(folder.resolve("signed"), signed);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Terminal(folder).fails("phone", "send @signed");
    }

    private String request(String reference, long amount, long secondsFromNow) {
        return new SharedLink.PaymentRequest(
                        SharedLink.PaymentRequest.tagOf(
                                network.wallet().network().id()),
                        1,
                        Optional.empty(),
                        amount,
                        reference,
                        Instant.now().getEpochSecond() + secondsFromNow)
                .format("http://page.test/");
    }

    private static String paying(String link, long amount) {
        return "link pay " + link + " " + amount + " --as alice";
    }
}
