package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.sheet.RunFolder;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Pay runs, enrolments and statements, by the commands that a treasurer types. */
@Timeout(600)
class SheetsTest {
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
    void aBadFileIsNamedByItsLinesAndPaysNobody() throws IOException {
        assertThat(refusalOf("account,credits\n1-95,5\n1-59,5\n1-95,1,000\n1-95,0\n1-95,-3\n1-95,2.5\nJan-95,1"))
                .contains("line 3: the account 1-59 is mistyped", "line 4:", "line 5:", "line 6:", "line 7:", "line 8:")
                .doesNotContain("line 2:");
        assertThat(refusalOf("1-95,5\n1-95,5")).contains("line 1: it must name the columns");
        assertThat(refusalOf("account,credits,note\n1-95,5,\"rent\n1-95,6,food"))
                .contains("line 2: a quoted cell");
        assertThat(refusalOf("account,credits\n1-95,5\n" + AccountName.of(1042) + ",5"))
                .contains("line 3: there is no account");
        assertThat(refusalOf("account,credits\n1-95,600\n1-95,400\n1-95,1"))
                .contains("line 4: the credits of alice run out");
        assertThat(refusalOf("account,credits\n")).contains("has no rows");
        assertThat(network.succeeds("balance bob")).contains("1,000 credits");
    }

    private String refusalOf(String rows) throws IOException {
        write("bad.csv", rows);
        return network.fails("pay @bad.csv --as alice");
    }

    @Test
    void aFileIsPaidOnceWhateverBecomesOfItsReceiptsOrItsName() throws IOException {
        String rows = "\uFEFFNote,Credits,Account\r\n\"Smith, Bob\",600,1-95\r\n\r\nagain,400,1-95\r\n";
        write("may.csv", rows);
        assertThat(network.succeeds("pay @may.csv --as alice")).contains("2 of 2 rows done");
        RunFolder run = RunFolder.of(network.wallet(), "may.csv");
        String results = Files.readString(run.resultsFile());

        // The funds are spent by now, and the receipts torn, yet the rerun finds the same answers.
        byte[] receipts = Files.readAllBytes(run.receiptsFile());
        Files.write(run.receiptsFile(), Arrays.copyOf(receipts, receipts.length / 3));
        Files.delete(run.resultsFile());
        assertThat(network.succeeds("pay @may.csv --as alice")).contains("begun before, and has 2 of 2 rows done");
        assertThat(run.resultsFile()).hasContent(results);
        assertThat(network.succeeds("balance bob")).contains("2,000 credits");

        network.succeeds("receipt @may.csv 3 @second.receipt");
        assertThat(network.succeeds("verify @second.receipt"))
                .contains("Valid. Position 3: 0-98 pays 400 credits to 1-95, as row 2 of the run \"may.csv\": done.");
        assertThat(network.succeeds("statement bob")).contains(",400,2000", ",600,1600");
        assertThat(network.succeeds("statement alice")).contains(",paid,#1-95,", ",-400,", ",-600,");

        write("may.csv", rows.replace("400", "399"));
        assertThat(network.fails("pay @may.csv --as alice")).contains("with other rows");
        write("june.csv", rows);
        network.succeeds("pay alice 1000 --as carol");
        assertThat(network.fails("pay @june.csv --as alice")).contains("very same rows");
        network.succeeds("pay @june.csv --as alice --run June");
        assertThat(network.succeeds("balance bob")).contains("3,000 credits");
    }

    @Test
    void aFileMayBeAsAnySpreadsheetWritesIt() throws IOException {
        write("de.csv", "\uFEFF\"Account\";\"Credits\";\"Note\"\r\n1-95;1;Müller, Bob\r\n;;\r\n");
        Files.writeString(
                network.folder.resolve("tabs.csv"),
                "\uFEFFaccount\tcredits\r\n1-95\t20\r\n",
                StandardCharsets.UTF_16LE);
        Files.writeString(
                network.folder.resolve("old.csv"),
                "account,credits,note\r1-95,300,Müller; Bob\r",
                StandardCharsets.ISO_8859_1);
        List.of("de", "tabs", "old").forEach(name -> network.succeeds("pay @" + name + ".csv --as alice"));

        assertThat(refusalOf("account;credits\n1-95;2,50\n1-95;1.00.0\n1-95,5"))
                .contains("line 2:", "line 3:", "line 4:");
        assertThat(network.succeeds("balance bob")).contains("1,321 credits");
    }

    @Test
    void eachPayeeSeesTheReferenceOfTheirOwnRow() throws IOException {
        write("suppliers.csv", "account,credits,reference\n2-92,5,INV-7\n1-95,6,-8\n1-95,7,\n");
        network.succeeds("pay @suppliers.csv --as alice --run May");
        assertThat(network.succeeds("statement carol")).contains(",INV-7,5,").doesNotContain("May");
        assertThat(network.succeeds("statement bob")).contains(",'-8,6,", ",May,7,");
        assertThat(network.succeeds("receipt May 3 @row.receipt")).contains("6 credits to 1-95 for \"-8\", as row 2");
    }

    @Test
    void aStatementHasTheDaysOfTheMachinesTimeZone() throws Exception {
        network.succeeds("pay bob 4 --as alice");
        var paid = OffsetDateTime.parse(
                network.succeeds("statement alice").lines().toList().get(2).split(",", -1)[1]);
        // At any moment, one of them has another day than UTC.
        for (String offset : List.of("-12:00", "+14:00")) {
            LocalDate day = paid.withOffsetSameInstant(ZoneOffset.of(offset)).toLocalDate();
            String command = "statement alice --out @day.csv --from " + day + " --to " + day;
            assertThat(network.process(command, "-Duser.timezone=GMT" + offset)
                            .start()
                            .waitFor())
                    .isZero();
            assertThat(network.folder.resolve("day.csv"))
                    .content()
                    .containsPattern(day + "T.{8}" + Pattern.quote(offset) + ",paid,");
        }
    }

    @Test
    void twoTreasurersOnTwoMachinesPayARunOnce() throws Exception {
        int rows = 900;
        write("wages.csv", "account,credits\n" + "1-95,1\n".repeat(rows));
        Terminal terminal = copyWalletTo("other", "alice");
        CompletableFuture<Terminal.Result> other =
                CompletableFuture.supplyAsync(() -> terminal.run("other", "pay @wages.csv --as alice"));

        assertThat(List.of(terminal.run("net", "pay @wages.csv --as alice"), other.join()))
                .allMatch(result -> result.output().contains("900 of 900 rows done"))
                .anyMatch(result -> result.exitCode() == 0);
        assertThat(network.succeeds("balance bob")).contains("1,900 credits");
        assertThat(network.folder.resolve("other/runs/wages.csv/results.csv"))
                .hasSameTextualContentAs(
                        RunFolder.of(network.wallet(), "wages.csv").resultsFile());
    }

    /** Only the network and one key. */
    private Terminal copyWalletTo(String name, String keyName) throws IOException {
        var other = new Wallet(network.folder.resolve(name));
        other.save(network.wallet().network());
        Wallet.Key key = network.wallet().key(keyName);
        other.link(key, key.account().orElseThrow());
        return new Terminal(network.folder);
    }

    @Test
    void aMonthlyJobIsToldThatItPaidNobodyUntilItNamesANewRun() throws IOException {
        write("wages.csv", "account,credits\n1-95,10");
        network.succeeds("pay @wages.csv --as alice");
        assertThat(network.fails("pay @wages.csv --as alice")).contains("nothing new was done", "--run");

        network.succeeds("pay @wages.csv --as alice --run wages,June");
        assertThat(network.fails("pay @wages.csv --as alice --run wages,June")).contains("finished already");
        assertThat(network.fails("pay @wages.csv --as alice --run ../keys")).contains("no slash");
        network.succeeds("receipt wages,June 4 @june.receipt");
        assertThat(network.succeeds("balance bob")).contains("1,020 credits");
    }

    @Test
    void aRunThatIsKilledTwicePaysEachRowOnce() throws Exception {
        int rows = 90_000;
        network.succeeds("roster issue alice 99000 --as operator0");
        network.succeeds("roster approve 0 --as operator1");
        network.succeeds("roster approve 0 --as operator2");
        write("big.csv", "account,credits\n" + "1-95,1\n".repeat(rows));

        killOnceReceiptsExceed(1);
        write("other.csv", "account,credits\n1-95,1");
        assertThat(network.fails("pay @other.csv --as alice")).contains("\"big.csv\" is unfinished");
        network.succeeds("pay carol 7 --as alice");
        killOnceReceiptsExceed(100_000);

        Terminal.Result elsewhere =
                copyWalletTo("other", "alice").run("other", "pay @big.csv --as alice --timeout 300");
        assertThat(elsewhere.output()).contains("begun before", "90,000 of 90,000 rows done");
        assertThat(Files.readAllLines(network.folder.resolve("other/runs/big.csv/results.csv")).stream()
                        .map(line -> line.split(",", -1)[4])
                        .distinct())
                .as("a position for each row")
                .hasSize(1 + rows);
        assertThat(network.succeeds("balance bob")).contains("91,000 credits");
        assertThat(network.succeeds("balance alice")).contains("9,993 credits");
    }

    private void killOnceReceiptsExceed(long bytes) throws Exception {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Commons.class.getName()));
        command.addAll(network.arguments("pay @big.csv --as alice --timeout 300"));
        Process run = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        Path receipts = RunFolder.of(network.wallet(), "big.csv").receiptsFile();
        while (run.isAlive() && receipts.toFile().length() <= bytes) {
            Thread.sleep(5);
        }
        assertThat(run.isAlive()).isTrue();
        run.destroyForcibly().waitFor();
    }

    @Test
    void membersAreEnrolledOnce() throws IOException {
        List<String> keys = Stream.generate(
                        () -> NewKey.forEnrolment(SigningKey.generate()).code())
                .limit(45)
                .toList();
        write("twice.csv", "code\n" + keys.get(0) + "\n" + keys.get(0));
        assertThat(network.fails("enrol @twice.csv --as steward")).contains("line 3: an earlier row has the same key");
        write("new.csv", "code\n" + String.join("\n", keys));
        assertThat(network.fails("enrol @new.csv --as alice")).contains("only a steward");
        network.succeeds("enrol @new.csv --as steward");
        RunFolder run = RunFolder.of(network.wallet(), "new.csv");
        Files.delete(run.receiptsFile());
        Files.delete(run.resultsFile());
        network.succeeds("enrol @new.csv --as steward");

        String account = Files.readAllLines(run.resultsFile()).getLast().split(",", -1)[1];
        assertThat(network.succeeds("account " + account))
                .contains(keys.getLast().substring(0, 64));
    }

    @Test
    void aListThatHasGrownOpensNoSecondAccountsFromAnyFolder() throws IOException {
        List<String> codes = Stream.generate(
                        () -> NewKey.forEnrolment(SigningKey.generate()).code() + "\n")
                .limit(3)
                .toList();
        write("list.csv", "code\n" + codes.get(0));
        network.succeeds("enrol @list.csv --as steward");
        write("list.csv", "code\n" + codes.get(0) + codes.get(1));
        assertThat(network.succeeds("enrol @list.csv --as steward --run second"))
                .contains("2 of 2 rows done (1 had an account");
        write("list.csv", "code\n" + String.join("", codes));
        assertThat(copyWalletTo("other", "steward").succeeds("other", "enrol @list.csv --as steward"))
                .contains("3 of 3 rows done (2 had an account");
        List<String> accounts = accountsIn("other/runs/list.csv");
        assertThat(accounts).hasSize(3).doesNotHaveDuplicates();
        assertThat(accountsIn("net/runs/list.csv")).isEqualTo(accounts.subList(0, 1));
        assertThat(accountsIn("net/runs/second")).isEqualTo(accounts.subList(0, 2));
    }

    private List<String> accountsIn(String run) throws IOException {
        return Files.readAllLines(network.folder.resolve(run).resolve("results.csv")).stream()
                .skip(1)
                .map(line -> line.split(",", -1)[1])
                .toList();
    }

    /** Safari signs with a random nonce, so it shows another code at each reload. */
    @Test
    void twoCodesOfOneKeyOpenOneAccount() {
        List<String> accounts = Stream.of(
                        "1e4f2bcddc5a709c039cedf7138fa03f0ea14251d1dde2350cfee20afb6b770b87798f7b15849dc793043d87468d695dc04e"
                                + "3e90ac69cafb831481833b4f1e9b12b8c81e70f71834bbc8196311911e7f0aca6c900660932e22a2159b30c5b006b9a81d97",
                        "1e4f2bcddc5a709c039cedf7138fa03f0ea14251d1dde2350cfee20afb6b770b17fc9584334378acfea57b399f9f24e28091"
                                + "88f369b800345ba11e0aceb44a6fc21d3cfeb3a7ec3bb3a2d670627517c0853577d5d93c19d6af80352bb8e58902791bb009")
                .map(code -> network.succeeds("enrol " + code + " --as steward"))
                .map(said -> Pattern.compile(" (\\d+-\\d\\d)\\b")
                        .matcher(said)
                        .results()
                        .toList()
                        .getLast()
                        .group(1))
                .toList();
        assertThat(accounts.getLast()).isEqualTo(accounts.getFirst());
        assertThat(network.fails("account " + AccountName.of(AccountName.parse(accounts.getFirst()) + 1)))
                .contains("there is no account");
    }

    @Test
    void aRunIsTheSameUnderAnotherSpellingOrWithReferencesAdded() throws IOException {
        write("wages.csv", "account,credits\n1-95,10\n");
        network.succeeds("pay @wages.csv --as alice --run Wages,May");
        assertThat(copyWalletTo("other", "alice").fails("other", "pay @wages.csv --as alice --run wages,may"))
                .contains("finished already");
        write("wages.csv", "account,credits,reference\n1-95,10,INV-7\n");
        assertThat(network.fails("pay @wages.csv --as alice --run WAGES,MAY")).contains("finished already");
        assertThat(network.succeeds("balance bob")).contains("1,010 credits");
    }

    @Test
    void aRequestIsPaidOnceFromAnyFolderUnlessOneMoreIsAskedFor() throws IOException {
        String pay = "link pay "
                + network.succeeds("link request bob 10 --reference eggs").strip() + " 10 --as alice";
        network.succeeds(pay);
        assertThat(copyWalletTo("other", "alice").fails("other", pay)).contains("paid already");
        assertThat(network.fails(pay)).contains("--again 1");
        network.succeeds(pay + " --again 1");
        network.fails(pay + " --again 1");
        String milk = network.succeeds("link request bob 5 --reference milk").strip();
        network.succeeds("pay bob 5 --reference milk --as alice");
        network.fails("link pay " + milk + " 5 --as alice");
        assertThat(copyWalletTo("third", "alice").fails("third", "link pay " + milk + " 5 --as alice"))
                .contains("--again");
        assertThat(network.succeeds("balance bob")).contains("1,025 credits");
    }

    @Test
    void aStatementIsSavedAsCsvOrOfxAndLeadsToItsReceipts() throws IOException {
        network.succeeds("pay alice 30 --as bob --reference =SUM(A1),<b>&");
        network.fails("pay bob 5000 --as alice");
        network.succeeds("pay bob 4 --as alice --reference eggs");

        assertThat(network.succeeds("statement alice")
                        .replaceAll(",[-0-9T:]+Z", ",TIME")
                        .lines())
                .containsExactly(
                        "position,time,what,counterparty,reference,change,balance",
                        ",TIME,closing balance,,,,1026",
                        "3,TIME,paid,#1-95,eggs,-4,1026",
                        "2,TIME,refused: insufficient funds,#1-95,,0,1030",
                        "1,TIME,received,#1-95,\"'=SUM(A1),<b>&\",30,1030",
                        ",TIME,opening balance,,,,1000");
        assertThat(network.fails("statement alice --month 2020-02"))
                .contains("before the network was founded")
                .doesNotContain("1000");
        assertThat(network.fails("statement alice --out @jan.xlsx")).contains("saved as .csv");
        assertThat(network.fails("link invite @register.csv --as steward")).contains("there is no file");
        assertThat(network.fails("statement alice --from 2020-02-30")).contains("neither a day");

        network.succeeds("statement alice --from 2020-01-01 --out @alice.ofx");
        assertThat(Files.readString(network.folder.resolve("alice.ofx")))
                .contains(
                        "<TRNAMT>-4</TRNAMT><FITID>3</FITID>", "<MEMO>=SUM(A1),&lt;b&gt;&amp;</MEMO>", "<BALAMT>1026<")
                .doesNotContain("<FITID>2<");

        assertThat(network.succeeds("outcome 2 --receipt @bounced.receipt")).contains("NOT done");
        assertThat(network.succeeds("verify @bounced.receipt")).contains("pays 5,000 credits");
    }

    @Test
    void aStatementHasIssuedCreditsAndAddsUpToTheBalance() {
        network.succeeds("key new dana");
        network.succeeds("enrol dana --as steward");
        network.succeeds("roster issue dana 500 --as operator0");
        network.fails("roster enact 0 --as operator0");
        network.succeeds("roster approve 0 --as operator1");
        network.succeeds("roster approve 0 --as operator2");
        network.succeeds("pay bob 30 --as dana");

        assertThat(changesOf("dana")).containsExactly("", "-30", "500", "");
        assertThat(changesOf("bob")).containsExactly("", "30", "");
    }

    private Stream<String> changesOf(String name) {
        return network.succeeds("statement " + name).lines().skip(1).map(line -> line.split(",", -1)[5]);
    }

    private void write(String name, String text) throws IOException {
        Files.writeString(network.folder.resolve(name), text);
    }
}
