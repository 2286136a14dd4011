package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import coop.tidewater.cli.member.TypedTime;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A newcomer's slips with polls, records and the mirror cost nothing, and the message says what to do. */
@Timeout(300)
class SlipsTest {
    private static final LocalDate SOON = LocalDate.now(ZoneOffset.UTC).plusDays(2);

    @Test
    void eachIsExplained(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("space create Members --as alice");
            network.succeeds("space create Board --as alice");
            assertAll(
                    () -> assertThat(network.fails("poll open 1 Roof? --quorum 2 --as alice --until " + SOON))
                            .contains("nothing was sent", "quorum"),
                    () -> assertThat(network.fails(
                                    "poll open 1 Roof? --quorum 1 --as alice --until " + SOON.plusYears(2)))
                            .contains("nothing was sent", "366 days"),
                    () -> assertThat(network.succeeds("poll list 1")).doesNotContain("Roll"),
                    () -> aReadThatCannotBeEncodedFailsAlone(network),
                    () -> aTallyGoesIntoANewFolder(network),
                    () -> aRecordIsReplacedAndDeleted(network),
                    () -> aMirrorIsToldWhatItsKeyLacks(network, folder));
        }
    }

    @Test
    void aRefusedPollLeavesNoRoll(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("access officers alice bob --as steward");
            network.succeeds("space create Members --as alice");
            String opening = "poll open 1 Roof? --quorum 4 --as alice --until " + SOON;

            assertThat(network.fails(opening + " --coop 0")).contains("Roll 0: 3 voters");
            assertThat(network.succeeds("poll list 1")).doesNotContain("Roll");

            network.succeeds("poll roll 1 --coop 0 --as alice");
            network.fails(opening + " --roll 1");
            assertThat(network.succeeds("poll list 1")).contains("Roll 1");
        }
    }

    @Test
    void aTreasuryPaysAnInvoiceToAnybodyOnce(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("access officers alice carol --as steward");
            String link = network.succeeds("claim invoice anybody No.7 40 --as bob")
                    .replaceFirst("(?s).*(http\\S+#\\S+).*", "$1");

            for (String officer : List.of("alice", "carol")) {
                network.succeeds("link pay " + link + " 40 --from steward --as " + officer);
            }

            assertThat(network.fails("link pay " + link + " 40 --as carol")).contains("paid already");
            network.fails("link pay " + link + " 40 --from steward --as alice");
            assertThat(network.succeeds("balance bob")).contains("has 1,040 credits");
        }
    }

    @Test
    void aPositionBeyondTheOrderIsRefusedAsThat(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("pay bob 5 --reference eggs --as alice");
            assertThat(List.of("reference erase 999 --as alice", "outcome 999"))
                    .allSatisfy(line -> assertThat(network.fails(line)).contains("the order ends at position 1"));
            network.succeeds("reference erase 1 --as alice");
        }
    }

    @Test
    void aNegativeNumberIsRefusedAtOnce(@TempDir Path folder) {
        assertThat(List.of("poll show 1 -1", "poll roll 1 --coop -1 --as alice"))
                .allMatch(
                        line -> new Terminal(folder).run("none", line).output().contains("digits only"));
    }

    @Test
    void nothingIsSavedOverAKey(@TempDir Path folder) throws IOException {
        Path key = Files.writeString(folder.resolve("alice.key"), "secret");
        assertThat(List.of(
                        "pay bob 1 --as alice --receipt ",
                        "statement alice --out ",
                        "member export alice ",
                        "roster export-evidence 3 "))
                .allMatch(line ->
                        new Terminal(folder).run("none", line + key).output().contains("is a key"));
    }

    @Test
    void aFileIsReplacedOnlyByOneOfItsKind(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("space create Members --as alice");
            network.succeeds("poll open 1 Roof? --quorum 1 --as alice --until " + SOON);
            Path register = Files.writeString(folder.resolve("members.csv"), "name\nErin Park\n");
            Map<String, String> commands = Map.of(
                    "receipt", "pay bob 1 --reference TURN --as alice --receipt ",
                    "statement.csv", "statement alice --out ",
                    "statement.ofx", "statement alice --out ",
                    "arrears.csv", "claim arrears alice --out ",
                    "export.zip", "member export alice ",
                    "tally", "poll show 1 1 --out ",
                    "links.csv", "link invite " + register + " --as steward --out ");
            for (Map.Entry<String, String> command : commands.entrySet()) {
                Path file = Files.writeString(folder.resolve(command.getKey()), "account,credits\n");
                String line = command.getValue() + file;
                assertThat(new Terminal(folder).run("net", line).output()).contains("would be lost");
                assertThat(file).hasContent("account,credits");

                Files.writeString(file, "");
                network.succeeds(line);
                network.succeeds(line.replace("TURN", "second"));
            }
        }
    }

    @Test
    void aLinkWithoutAnAmountIsPaidWithASealedReference(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            String link =
                    network.succeeds("link request bob --reference therapy").strip();
            String plain = HexFormat.of().formatHex("therapy".getBytes(UTF_8));
            assertThat(network.succeeds("link pay " + link + " 2 --sign-only --as alice"))
                    .doesNotContain(plain);
            assertThat(network.succeeds("link pay " + link + " 2 --sign-only --public --as alice"))
                    .contains(plain);
            network.succeeds("link pay " + link + " 1 --as alice");
            assertThat(network.succeeds("statement bob")).contains("therapy");
        }
    }

    @Test
    void aSecondFolderDoesNotPayTheSameReferenceAgain(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            Files.createDirectories(folder.resolve("laptop/keys"));
            for (String file : List.of("client.conf", "keys/alice.key")) {
                Files.copy(
                        folder.resolve("net").resolve(file),
                        folder.resolve("laptop").resolve(file));
            }
            var other = new Terminal(folder);
            String pay = "pay 1-95 25 --reference No.7 --as alice --node "
                    + network.config().api();
            network.succeeds(pay);

            assertThat(other.fails("laptop", pay)).contains("nothing was signed", "--again 1");
            other.succeeds("laptop", pay + " --again 1");
            other.fails("laptop", pay + " --again 1");
            assertThat(network.fails(pay + " --again 1")).contains("nothing was signed", "--again 2");
            other.succeeds("laptop", pay.replace("No.7", "No.8"));
            assertThat(other.succeeds("laptop", "balance alice")).contains("has 925 credits");

            String boiler = pay.replace("25 --reference No.7", "30 --reference Boiler");
            String part = pay.replace("pay 1-95 25 --reference No.7", "claim pay 1-95 Roof 20");
            network.succeeds(boiler);
            network.succeeds("reference erase 4 --as bob");
            network.succeeds("claim invoice alice Roof 40 --as bob");
            network.succeeds("claim accept bob Roof 40 --as alice");
            network.succeeds(part);
            assertAll(
                    () -> assertThat(other.fails("laptop", boiler)).contains("cannot read", "--again 4"),
                    () -> assertThat(other.fails("laptop", part)).contains("--again 8"));
            network.succeeds(boiler.replace("Boiler", "Gutter --beside-debts"));
            other.succeeds("laptop", part.replace("Roof 20", "Roof"));
            assertThat(other.succeeds("laptop", "balance alice")).contains("has 825 credits");

            for (String name : List.of("Jam", "Tea")) {
                String link = network.succeeds("link request bob 5 --reference " + name)
                        .strip();
                var ways = new ArrayList<>(List.of(
                        pay.replace("25 --reference No.7", "5 --reference " + name),
                        pay.replace("pay 1-95 25 --reference No.7", "link pay " + link + " 5")));
                network.succeeds(name.equals("Jam") ? ways.removeFirst() : ways.removeLast());
                String refusal = other.fails("laptop", ways.getFirst());
                assertThat(refusal).contains("nothing was signed", "--again");

                String onceMore = ways.getFirst() + refusal.replaceAll("(?s).*( --again \\d+).*", "$1");
                network.succeeds(onceMore);
                other.fails("laptop", onceMore);
            }
        }
    }

    @Test
    void keysThatWereCopiedOnAMacAreListed(@TempDir Path folder) throws IOException {
        var terminal = new Terminal(folder);
        terminal.succeeds("own", "key new dana");
        Files.write(folder.resolve("own/keys/._dana.key"), new byte[] {0, 5, 22, 7});
        assertThat(terminal.succeeds("own", "key list")).containsOnlyOnce("dana");
    }

    @Test
    void aTimeMayFollowItsDayAfterASpace() {
        assertThat(new TypedTime().convert("2027-03-01 18:00")).isEqualTo(new TypedTime().convert("2027-03-01T18:00"));
    }

    private static void aReadThatCannotBeEncodedFailsAlone(SmallNetwork network) throws IOException {
        var nodes = network.wallet().network();
        try (var transport = new Transport(1);
                NodeClient node = transport.connect(nodes.nodes().getFirst(), new Verifier(nodes.id()))) {
            var before = node.read(new Query.OfCard(0), 0);
            var negative = node.read(new Query.OfCard(-1), 0);
            var after = node.read(new Query.OfCard(1), 0);
            assertThat(before.join().value()).isPresent();
            assertThat(after.join().value()).isPresent();
            assertThatThrownBy(negative::join).hasMessageContaining("negative");
        }
    }

    private static void aTallyGoesIntoANewFolder(SmallNetwork network) {
        network.succeeds("poll open 2 Roof? --quorum 1 --as alice --until " + SOON);
        network.succeeds("poll show 2 1 --out @tallies/roof");
        assertThat(network.succeeds("verify @tallies/roof")).contains("Roof?");
    }

    private static void aRecordIsReplacedAndDeleted(SmallNetwork network) {
        network.succeeds("record put 1 hall Choir --as alice");
        assertAll(
                () -> assertThat(network.fails("record put 1 hall Quiz --as alice"))
                        .contains("--expect"),
                () -> assertThat(network.fails("record delete 1 shed --expect 0 --as alice"))
                        .contains("--expect"),
                () -> assertThat(network.succeeds("record delete 1 hall --expect 1 --as alice"))
                        .contains("deletes \"hall\""));
    }

    private static void aMirrorIsToldWhatItsKeyLacks(SmallNetwork network, Path folder) throws IOException {
        new Wallet(folder.resolve("books")).save(network.wallet().network());
        var terminal = new Terminal(folder);
        terminal.succeeds("books", "key new mirror");
        assertThat(terminal.fails("books", "mirror --coop 0 --once --as mirror"))
                .contains("trusted-readers");
        assertThat(terminal.fails("books", "mirror --account 0-98 --once --as mirror --to @one.db"))
                .contains("access reader");
    }
}
