package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.cli.sheet.Dialect;
import coop.tidewater.cli.sheet.RunFolder;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.RunPayer;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a treasurer is told of a run, and what the wallet remembers of it. */
@Timeout(300)
class RunsTest {
    private SmallNetwork network;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
    }

    @AfterEach
    void stop() {
        network.close();
    }

    /** The first 256 of 300 rows are paid, from elsewhere. */
    private void payTheFirstBatch() throws IOException {
        Path file =
                Files.writeString(network.folder.resolve("wages.csv"), "account,credits\n" + "1-95,3\n".repeat(300));
        Wallet.Network known = network.wallet().network();
        try (var client = LedgerClient.of(known.id(), known.nodes(), Patience.STANDARD)) {
            Member alice =
                    client.member(0, network.wallet().key("alice").secret()).join();
            Operation batch = Sheet.ofPayments(file, Dialect.of(Unit.CREDITS))
                    .asRun("May")
                    .batch(0);
            assertThat(client.submit(alice.sign(batch)).join().outcome().succeeded())
                    .isTrue();
        }
    }

    @Test
    void aRunThatRanOutOfFundsSaysHowMuchOfItIsPaid() throws IOException {
        payTheFirstBatch();
        network.succeeds("pay carol 200 --as alice");

        assertThat(network.fails("pay @wages.csv --as alice --run May")).contains("256 of 300");
    }

    @Test
    void aMendedFileIsNotSentOnToANewNameWithoutAWordOfWhatIsPaid() throws IOException {
        payTheFirstBatch();
        Files.writeString(network.folder.resolve("wages.csv"), "account,credits\n" + "1-95,3\n".repeat(299));

        assertThat(network.fails("pay @wages.csv --as alice --run May")).contains("256");
    }

    @Test
    void aPayerThatIsCalledAgainTakesNoReplyOfTheCallThatFailed() throws Exception {
        network.succeeds("roster issue alice 9000 --as operator0");
        network.succeeds("roster approve 0 --as operator1");
        network.succeeds("roster approve 0 --as operator2");
        // Enough for two batches in flight.
        var run = new PaymentRun("May", Collections.nCopies(20 * RunId.BATCH_ROWS, new Operation.Transfer(1, 1)));
        Wallet.Network known = network.wallet().network();
        try (var client = LedgerClient.of(known.id(), known.nodes(), Patience.STANDARD)) {
            client.haveSeen(4);
            var payer = new RunPayer(client, 0, network.wallet().key("alice").secret(), run);
            assertThatThrownBy(() -> payer.pay(new RunPayer.Listener() {
                        @Override
                        public void paid(int batch, Action action, Receipt receipt) throws IOException {
                            throw new IOException("the disk is full");
                        }
                    }))
                    .hasMessage("the disk is full");

            var numbers = new ArrayList<Long>();
            payer.pay(new RunPayer.Listener() {
                @Override
                public void paid(int batch, Action action, Receipt receipt) {
                    numbers.add(action.number());
                }
            });
            assertThat(numbers).isNotEmpty().allMatch(number -> number >= 20);
        }
    }

    @Test
    void aFinishedRunIsNeitherCalledPaidAgainNorApproved() throws Exception {
        Path file = Files.writeString(network.folder.resolve("wages.csv"), "account,credits\n1-95,3\n");
        Wallet.Network known = network.wallet().network();
        try (var client = LedgerClient.of(known.id(), known.nodes(), Patience.STANDARD)) {
            var payer = new RunPayer(
                    client,
                    0,
                    network.wallet().key("alice").secret(),
                    Sheet.ofPayments(file, Dialect.of(Unit.CREDITS)).asRun("May"));
            assertThat(payer.pay(new RunPayer.Listener() {})).isTrue();
            assertThat(payer.pay(new RunPayer.Listener() {})).isFalse();
        }
        network.succeeds("access officers bob carol steward --as alice");
        assertThat(network.fails("mandate run @wages.csv --run May --for alice --as bob"))
                .contains("paid 1 of its 1 rows");
    }

    @Test
    void aTreasuryPaysASheetThatWasApprovedWhileItsReferencesWereIgnored() throws IOException {
        write("wages.csv", "account,credits,note\n1-95,3,May");
        network.succeeds("access officers bob carol --as alice");
        network.succeeds("mandate run @wages.csv --run May --for alice --as bob");
        network.succeeds("mandate run @wages.csv --run May --for alice --as carol");

        write("wages.csv", "account,credits,reference\n1-95,3,May");

        assertThat(network.succeeds("pay @wages.csv --as alice --run May")).contains("1 of 1 rows done");
    }

    @Test
    void votesOnOneSheetAddUpThoughOnlyOneSawItsReferences() throws IOException {
        write("wages.csv", "account,credits,note\n1-95,3,May");
        network.succeeds("access officers bob carol --as alice");
        network.succeeds("mandate run @wages.csv --run May --for alice --as bob");

        write("wages.csv", "account,credits,reference\n1-95,3,May");
        network.succeeds("mandate run @wages.csv --run May --for alice --as carol");

        assertThat(network.succeeds("pay @wages.csv --as alice --run May")).contains("1 of 1 rows done");
    }

    @Test
    void officersApproveTheRestOfARunThatWasBegunWithoutItsReferences() throws IOException {
        write("wages.csv", "account,credits,reference" + "\n1-95,1,May".repeat(300));
        var begun = Sheet.ofPayments(network.folder.resolve("wages.csv"), Dialect.of(Unit.CREDITS))
                .asRun("May")
                .withoutReferences();
        try (var client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            var alice = client.member(0, network.wallet().key("alice").secret()).join();
            client.submit(alice.sign(begun.batch(0))).join();
        }
        network.succeeds("access officers bob carol --as alice");

        network.succeeds("mandate run @wages.csv --run May --for alice --as bob");
        network.succeeds("mandate run @wages.csv --run May --for alice --as carol");

        assertThat(network.succeeds("pay @wages.csv --as alice --run May"))
                .contains("was begun before", "300 of 300 rows done");
    }

    @Test
    void aPayRunDoesNotWipeOutAnEnrolmentOfTheSameName() throws IOException {
        write("new.csv", "code\n" + NewKey.forEnrolment(SigningKey.generate()).code());
        network.succeeds("enrol @new.csv --as steward --run May");
        Path results = RunFolder.of(network.wallet(), "May").resultsFile();
        String accountsOfTheNewMembers = Files.readString(results);

        write("wages.csv", "account,credits\n1-95,10");
        new Terminal(network.folder).run("net", "pay @wages.csv --as steward --run May");

        assertThat(results).hasContent(accountsOfTheNewMembers);
    }

    @Test
    void anotherPayersRunDoesNotLiftTheGuardAgainstARenamedFile() throws IOException {
        write("wages.csv", "account,credits\n1-95,10");
        network.succeeds("pay @wages.csv --as alice");
        write("wages-copy.csv", "account,credits\n1-95,10");
        assertThat(network.fails("pay @wages-copy.csv --as alice")).contains("very same rows");

        // The same bookkeeper pays a second co-op's wages, from a file of the same name in another folder.
        Files.createDirectory(network.folder.resolve("other"));
        write("other/wages.csv", "account,credits\n3-89,7");
        network.succeeds("pay @other/wages.csv --as carol");

        new Terminal(network.folder).run("net", "pay @wages-copy.csv --as alice");
        assertThat(network.succeeds("balance bob")).contains("has 1,010 credits");

        write("other/copy.csv", "account,credits\n3-89,7");
        assertThat(network.fails("pay @other/copy.csv --as carol")).contains("very same rows");
        assertThat(network.succeeds("receipt wages.csv 4 @row.receipt")).contains("7 credits to 3-89");
    }

    private void write(String name, String text) throws IOException {
        Files.writeString(network.folder.resolve(name), text);
    }

    @Test
    void aRunThatWasFinishedLongAgoUnknownToItsFolderDoesNotPassForANewOne() throws IOException {
        write("wages.csv", "account,credits\n1-95,10");
        network.succeeds("pay @wages.csv --as alice");
        RunFolder folder = RunFolder.of(network.wallet(), "wages.csv");
        // As if the command had been killed just before its end.
        Files.delete(folder.resultsFile());
        network.succeeds("pay @wages.csv --as alice");

        Files.delete(folder.resultsFile());
        Files.setLastModifiedTime(
                folder.path().resolve("plan"), FileTime.from(Instant.now().minus(Duration.ofDays(1))));
        assertThat(network.fails("pay @wages.csv --as alice")).contains("nothing new was done");
    }

    @Test
    void anEnrolmentGoesOnThoughAnotherDeviceHasUsedOneOfItsNumbers() throws IOException {
        write(
                "new.csv",
                "code\n" + NewKey.forEnrolment(SigningKey.generate()).code() + "\n"
                        + NewKey.forEnrolment(SigningKey.generate()).code());
        try (var refusing = new FalseNode(asked -> {
            var no = new Encoder();
            new Frame.Reply(asked.tag(), new Problem(Problem.Code.WRONG_KEY, "no")).encode(no);
            return asked.request() instanceof Request.Submit ? no.toBytes() : network.ask(asked);
        })) {
            network.fails("enrol @new.csv --as steward --node " + refusing.listen());
        }
        Wallet.Network known = network.wallet().network();
        Wallet.Key steward = network.wallet().key("steward");
        try (var client = LedgerClient.of(known.id(), known.nodes(), Patience.STANDARD)) {
            Member elsewhere = client.member(steward.account().orElseThrow(), steward.secret())
                    .join();
            client.submit(elsewhere.sign(new Operation.Transfer(1, 1))).join();
        }

        assertThat(network.succeeds("enrol @new.csv --as steward")).contains("2 of 2 rows done");
        RunFolder folder = RunFolder.of(network.wallet(), "new.csv");
        String results = Files.readString(folder.resultsFile());
        Files.delete(folder.receiptsFile());
        assertThat(network.fails("enrol @new.csv --as steward")).contains("nothing new was done");
        assertThat(folder.resultsFile()).hasContent(results);
    }

    @Test
    void anEnrolmentKnowsItsOwnRowsThoughTheStewardHasChangedKeys() throws IOException {
        write("new.csv", "code\n" + NewKey.forEnrolment(SigningKey.generate()).code());
        network.succeeds("enrol @new.csv --as steward");
        RunFolder folder = RunFolder.of(network.wallet(), "new.csv");
        String results = Files.readString(folder.resultsFile());
        // As if it had been killed before the answer came.
        Files.delete(folder.resultsFile());
        Files.delete(folder.receiptsFile());
        network.succeeds("key new phone");
        network.succeeds("key rotate phone --as steward");

        assertThat(network.succeeds("enrol @new.csv --as phone")).contains("1 of 1 rows done");
        assertThat(folder.resultsFile()).hasContent(results);
    }

    @Test
    void aRunThatWasFinishedLongAgoDoesNotPassForANewOneAfterAKill() throws IOException {
        write("wages.csv", "account,credits\n1-95,10");
        network.succeeds("pay @wages.csv --as alice");
        RunFolder folder = RunFolder.of(network.wallet(), "wages.csv");
        // As if another machine had paid it.
        Files.delete(folder.path().resolve("plan"));
        for (int retry = 0; retry < 3; retry++) {
            // As if the command before had been killed just before its end.
            Files.delete(folder.resultsFile());
            assertThat(network.fails("pay @wages.csv --as alice")).contains("nothing new was done");
        }
    }
}
