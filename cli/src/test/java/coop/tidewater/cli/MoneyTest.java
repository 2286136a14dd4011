package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Statement;
import coop.tidewater.client.StatementProof;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A private network that counts in euros and cents. */
class MoneyTest {
    @TempDir
    static Path folder;

    private static SmallNetwork network;

    @BeforeAll
    static void found() throws IOException {
        network = new SmallNetwork(folder, true, Unit.named("EUR", 2));
    }

    @AfterAll
    static void stop() {
        network.close();
    }

    @Test
    void centsAreKeptByPaymentsLinksSheetsReceiptsAndStatements() throws IOException {
        assertThat(network.succeeds("pay bob 80,15 --as alice --receipt @paid")).contains("pays 80.15 EUR");
        assertThat(network.succeeds("verify @paid")).contains("pays 80.15 EUR");
        assertThat(network.fails("pay bob 0.125 --as alice")).contains("in steps of 0.01");
        assertThat(network.fails("pay bob 1,000 --as alice")).contains("thousands or decimals");

        String link = network.succeeds("link request bob 0.07").strip();
        assertThat(network.fails("link pay " + link + " 7 --as alice")).contains("is for 0.07 EUR");
        network.succeeds("link pay " + link + " .07 --as alice");

        Files.writeString(
                folder.resolve("may.csv"),
                "account;amount;reference\n1-95;1,5 \u20ac;M\u00fcller\n",
                Charset.forName("windows-1252"));
        assertThat(network.fails("pay @may.csv --as alice")).contains("line 2", "--encoding windows-1252");
        network.succeeds("pay @may.csv --as alice --encoding windows-1252");

        assertThat(network.succeeds("balance bob")).contains("1,081.72 EUR");
        assertThat(network.succeeds("statement alice"))
                .contains("M\u00fcller,-1.50,918.28", ",-0.07,919.78", "opening balance,,,,1000.00");
        assertThat(network.succeeds("statement alice --format ofx"))
                .contains("<CURDEF>EUR<", "<TRNAMT>-80.15<", "<BALAMT>918.28<");
    }

    @Test
    void aSavedStatementIsCheckedOfflineAndNoChangeToItPasses() throws IOException {
        network.succeeds("pay carol 1.01 --as carol --reference long-before");
        network.succeeds("pay carol 1.02 --as carol");
        Instant from;
        try (var client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            client.haveSeen(
                    Long.parseLong(network.succeeds("pay carol 1.03 --as carol").split("[ :]")[1]));
            from = Instant.ofEpochMilli(Statement.of(client, 2, Statement.Period.ALL)
                            .entries()
                            .findFirst()
                            .orElseThrow()
                            .line()
                            .timeMillis()
                    + 1);
        }
        network.succeeds("pay 4-86 20.25 --as carol --reference flour");
        for (String file : List.of("s.ofx", "s.csv")) {
            network.succeeds("statement carol --from " + from + " --out @" + file);
            assertThat(offline("verify @" + file).output())
                    .startsWith("Valid.")
                    .contains("from 1,000.00 EUR to 979.75 EUR");
        }

        String saved = Files.readString(folder.resolve("s.csv"));
        for (String changed : List.of(
                saved.replace("-20.25", "-2.25"),
                saved.replaceAll(".*flour.*\n", ""),
                saved + "9,,paid\n",
                saved.replaceAll(".*opening.*\n", ""))) {
            Files.writeString(folder.resolve("s.csv"), changed);
            assertThat(offline("verify @s.csv").output()).contains("NOT valid");
        }
        Files.writeString(folder.resolve("s.csv"), saved.replace("\n", "\r\n"));
        assertThat(offline("verify @s.csv").exitCode()).isZero();

        byte[] proof = Files.readAllBytes(folder.resolve("s.csv.proof"));
        assertThat(new String(proof, UTF_8)).contains("flour").doesNotContain("long-before");
        var dice = new SplittableRandom(1);
        for (int round = 0; round < 400; round++) {
            byte[] damaged = Arrays.copyOf(proof, round % 8 == 0 ? dice.nextInt(1, proof.length) : proof.length);
            damaged[dice.nextInt(damaged.length)] ^= (byte) (1 << dice.nextInt(Byte.SIZE));
            try {
                // It may name a slightly different period, of which it is as true.
                Statement still = StatementProof.verify(
                                damaged, network.wallet().network().id())
                        .statement();
                assertThat(still.read(entry -> assertThat(entry.line().amount()).isEqualTo(2_025)))
                        .isIn(100_000L, 97_975L);
            } catch (UnprovedException | MalformedException refused) {
                assertThat(refused).hasMessageMatching(".+");
            }
        }
    }

    @Test
    void aRegisterBringsItsBalancesOnceHoweverOftenItIsRun() throws IOException {
        String register =
                "Our members\nFirst name;Last name;Balance (EUR);Credit limit;Mail\nJos\u00e9;Vega;1.100,50;;jv@example.org\nAnn;Lee;(200,25);250;=a\nAnn;Lee;-;;\n";
        Path file = Files.writeString(folder.resolve("people.csv"), register + "Total;;900,25;;\n");
        String invite = "link invite @people.csv --as steward";
        assertThat(network.fails(invite)).contains("nothing was sent", "250.00 EUR", "room for 0.00 EUR");
        network.succeeds("roster ceiling 300 --coop 0 --as operator0");
        network.succeeds("roster approve 0 --as operator1");
        network.succeeds("roster approve 0 --as operator2");

        assertThat(network.succeeds(invite)).contains("3 waiting");
        List<String> letters = Files.readAllLines(folder.resolve("people-links.csv"));
        assertThat(letters.get(2)).startsWith("Ann,Lee,\"(200,25)\",250,'=a,");
        network.succeeds("link join " + letters.get(2).replaceAll(".*,", "") + " ann");
        assertThat(network.succeeds("balance ann")).contains("has -200.25 EUR", "limit of 250.00 EUR");
        network.fails("pay 4-86 49.76 --as ann");
        network.succeeds("pay 4-86 49.75 --as ann");

        Files.writeString(file, register.replace("Vega", "Vegas"));
        assertThat(network.fails(invite)).contains("nothing was sent", "could be Jos\u00e9 Vegas");
        Files.writeString(file, register.replace("1.100,50", "5"));
        assertThat(network.fails(invite)).contains("nothing was sent", "opened with 1,100.50 EUR");
        Files.writeString(file, register + "Bo;Sum;0,75;;\n");
        assertThat(network.succeeds(invite)).contains("3 waiting, 1 taken", "opened earlier keeps its credit limit");
        assertThat(Files.readAllLines(folder.resolve("people-links.csv")))
                .hasSize(5)
                .contains(letters.get(1));
        assertThat(network.succeeds("statement steward"))
                .contains("closing balance,,,,99.00")
                .doesNotContain("Lee");

        assertThat(network.succeeds(invite + " --renew")).contains("3 waiting, 1 taken");
        network.fails("link join " + letters.get(1).replaceAll(".*,", "") + " jose");
        network.succeeds("link join "
                + Files.readAllLines(folder.resolve("people-renewed-links.csv"))
                        .get(1)
                        .replaceAll(".*,", "") + " jose");
        assertThat(network.fails("credit limit jose 50.01 --as steward")).contains("ceiling");
        network.succeeds("credit limit ann 0 --as steward");
        assertThat(network.succeeds("credit show steward"))
                .contains("owed 250.00 EUR", "backs 250.00 EUR, of a ceiling of 300.00 EUR");
    }

    @Test
    void noProofPassesThatEndsTooSoonAtEitherEnd() throws IOException {
        network.fails("pay 6-80 0.01 --as operator1 --reference hidden");
        long position =
                Long.parseLong(network.fails("pay 6-80 0.02 --as operator1").split("[ :]")[1]);
        try (var client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            client.haveSeen(position);
            Hash id = client.verifier().network();
            Answer busy = client.answer(new Query.OfAccount(5)).join();
            Answer idle = client.answer(new Query.OfAccount(7)).join();
            long idleMillis = idle.anchor().header().timeMillis();
            assertThat(StatementProof.verify(
                                    headOfProof(client, 7, idleMillis + 1, idle).toBytes(), id)
                            .statement()
                            .entries())
                    .isEmpty();
            assertThatThrownBy(() -> StatementProof.verify(
                            headOfProof(client, 7, idleMillis + 2, idle).toBytes(), id))
                    .hasMessageContaining("before the period's end");

            Encoder withoutLines = headOfProof(client, 5, busy.anchor().header().timeMillis(), busy)
                    .flag(true);
            busy.anchor().encode(withoutLines);
            assertThatThrownBy(() -> StatementProof.verify(withoutLines.toBytes(), id))
                    .hasMessageContaining("left out");
        }
    }

    private static Encoder headOfProof(LedgerClient client, long account, long untilMillis, Answer end) {
        var out = new Encoder().text("commons/statement/1");
        client.verifier().genesis().orElseThrow().encode(out);
        end.encode(out.varint(0).varint(account).varint(0).varint(untilMillis).text("UTC"));
        return out;
    }

    @Test
    void twoRunsOfARegisterAtOnceLeaveTheStewardAbleToFinish() throws IOException {
        network.succeeds("key new second");
        network.succeeds("roster appoint-steward second --as operator2");
        Files.write(
                folder.resolve("many.csv"),
                IntStream.rangeClosed(0, 200)
                        .mapToObj(row -> row == 0 ? "name" : "Member " + row)
                        .toList());
        String invite = "link invite @many.csv --as second";
        Runnable run = () -> new Terminal(folder).run("net", invite);
        CompletableFuture.allOf(
                        CompletableFuture.runAsync(run, Thread::startVirtualThread),
                        CompletableFuture.runAsync(run, Thread::startVirtualThread))
                .join();

        assertThat(network.succeeds(invite)).contains("200 waiting");
        assertThat(network.succeeds("list accounts 2")).contains("all 202 of");
        assertThat(network.succeeds("status --account second")).containsPattern("failures [^(]*\\([01]%\\)");
    }

    @Test
    void namesakesKeepTheirLinksWhenTheRegisterIsSortedOrGrows() throws IOException {
        network.succeeds("key new third");
        network.succeeds("roster appoint-steward third --as operator3");
        String invite = "link invite @smiths.csv --as third";
        Path file = folder.resolve("smiths.csv");
        Path links = folder.resolve("smiths-links.csv");
        Files.writeString(file, "name,email\nJohn Smith,zed\nAnn Lee,mid\nJohn Smith,abe\n");
        network.succeeds(invite);
        List<String> letters = Files.readAllLines(links);
        assertThat(network.fails(invite + " --register Renamed")).contains("nothing was sent", "all 3 people");

        Files.writeString(file, "name,email\nJohn Smith,new\nJohn Smith,abe\nAnn Lee,mid\nJohn Smith,zed\n");
        assertThat(network.succeeds(invite)).contains("4 waiting");
        assertThat(Files.readAllLines(links)).containsAll(letters);

        Files.writeString(file, "Ann Lee,new\n", StandardOpenOption.APPEND);
        assertThat(network.fails(invite)).contains("nothing was sent", "namesake", "could be Ann Lee");
        Files.writeString(file, Files.readString(file).replace("Ann Lee,new", "Ann Lee,"));
        assertThat(network.fails(invite)).contains("nothing was sent", "could be Ann Lee");
    }

    /** From a folder that knows no node. */
    private static Terminal.Result offline(String line) {
        return new Terminal(folder)
                .run(
                        "auditor",
                        line + " --network " + network.wallet().network().id());
    }
}
