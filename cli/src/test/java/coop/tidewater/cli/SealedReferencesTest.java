package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.lab.disk.Folders;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Post;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** On a private network. Each device has a folder with only its own key. */
@Timeout(300)
class SealedReferencesTest {
    private SmallNetwork network;
    private Terminal terminal;

    @Test
    void onlyItsPartiesReadAReferenceUntilOneErasesIt(@TempDir Path folder) throws Exception {
        try (var started = new SmallNetwork(folder, true)) {
            network = started;
            terminal = new Terminal(folder);
            String pay = "pay 1-95 5 --reference Oncologist --as alice";
            assertThat(on("alice", pay)).contains("with a sealed reference: done.", "for \"Oncologist\"");
            assertThat(on("bob", "statement 1-95")).contains(",Oncologist,");
            assertThat(on("operator0", "statement 1-95")).contains(",(sealed),");
            for (String repeat : List.of(pay, pay + " --public")) {
                assertThat(terminal.fails("alice", repeat)).contains("--again 1");
            }
            showsItToAnAuditor();
            followsChangedPhonesAndARecovery();

            assertThat(terminal.fails("operator0", "reference erase 1 --as operator0"))
                    .contains("NOT done");
            on("found", "reference erase 1 --as found");
            assertThat(on("alice", "statement 0-98") + on("found", "statement 1-95"))
                    .doesNotContain("Oncologist");
            assertThat(on("carol", "verify @1.receipt")).contains("Oncologist");
            leavesNamesPlainAndSaysSo();
            paysNothingTwice();
        }
        try (Stream<Path> files = Files.walk(folder.resolve("net"))) {
            assertThat(files.filter(Files::isRegularFile)
                            .map(SealedReferencesTest::contentsOf)
                            .flatMap(contents ->
                                    Stream.of("Order9", "Oncologist", "Plumber").filter(contents::contains)))
                    .containsOnly("Order9");
        }
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-92: the ledger compares names by unsalted marks",
            withExceptions = AssertionError.class)
    void aSealedPaymentConfirmsNoGuessAtAPlainName(@TempDir Path folder) throws IOException {
        try (var town = new SmallNetwork(folder, true)) {
            town.succeeds("claim invoice alice Clinic 10 --as bob");
            String signed = town.succeeds("pay bob 5 --reference eggs --sign-only --as alice");
            var sealed = (SealedTransfer)
                    Action.of(HexFormat.of().parseHex(signed.strip())).operation();

            assertThat(sealed.otherNames()).doesNotContain(ClaimKey.markOf("Clinic"));
        }
    }

    /** A limit in the guarantees: nobody can check an envelope but its reader. */
    @Test
    void anEnvelopeThatItsPayeeCannotOpenIsPaidAllTheSame(@TempDir Path folder) throws IOException {
        try (var started = new SmallNetwork(folder);
                var client = started.wallet().clientOf(started.wallet().network(), Patience.STANDARD)) {
            Member alice =
                    client.member(0, started.wallet().key("alice").secret()).join();
            var hollow = new SealedTransfer(
                    5,
                    Opening.of("Settled").commitment(),
                    List.of(),
                    Operation.Publish.of(Post.mailboxOf(1), new byte[99]));
            Action action = alice.sign(hollow);
            Receipt receipt = client.submit(action).join();

            assertThat(receipt.outcome().succeeded()).isTrue();
            assertThat(SealedReferences.open(client, action, receipt)).isEmpty();
        }
    }

    private void showsItToAnAuditor() throws IOException {
        on("bob", "outcome 1 --receipt @1.receipt");
        on("alice", "statement 0-98 --out @all.csv");
        assertThat(on("carol", "verify @1.receipt")).contains("for \"Oncologist\"");
        on("carol", "verify @all.csv");
        for (String name : List.of("1.receipt", "all.csv", "all.csv.proof")) {
            String changed = contentsOf(network.folder.resolve(name)).replace("Oncologist", "Bookseller");
            Files.writeString(network.folder.resolve("false-" + name), changed, StandardCharsets.ISO_8859_1);
        }
        for (String name : List.of("1.receipt", "all.csv")) {
            assertThat(terminal.fails("carol", "verify @false-" + name)).contains("not the one that was sealed");
        }
    }

    private void followsChangedPhonesAndARecovery() throws Exception {
        on("carol", "pay 1-95 6 --reference Plumber --as carol");
        network.succeeds("key new phone");
        on("bob", "key rotate " + network.succeeds("key code phone --for 1-95").strip() + " --as bob");
        network.wallet().link(network.wallet().key("phone"), 1);
        assertThat(on("phone", "statement 1-95")).contains(",Oncologist,", ",Plumber,");

        on("phone", "access guardians 0-98 2-92 --delay 1 --as phone");
        network.succeeds("key new found");
        for (String guardian : List.of("alice", "carol")) {
            on(
                    guardian,
                    "access recover "
                            + network.succeeds("key code found --for 1-95").strip() + " --for 1-95 --as " + guardian);
        }
        network.wallet().link(network.wallet().key("found"), 1);
        while (terminal.run(folderOf("found"), "balance 1-95" + atOneNode()).exitCode() != 0) {
            Thread.sleep(100);
        }
        assertThat(on("found", "statement 1-95")).doesNotContain("Oncologist", "Plumber");
        on("alice", "pay 2-92 1 --reference Other --as alice");
        assertThat(on("alice", "reference share 1-95 --as alice")).contains("1-95: 1.");
        assertThat(on("found", "statement 1-95")).contains(",Oncologist,").doesNotContain("Plumber");
    }

    private void leavesNamesPlainAndSaysSo() throws IOException {
        on("alice", "mandate monthly Rent 2-92 100 --as alice");
        assertThat(on("alice", "pay 2-92 100 --reference rent --as alice")).contains("operators can read this");
        assertThat(on("alice", "claim list 0-98")).doesNotContain("Rent");

        on("carol", "claim invoice 0-98 No.7 50 --as carol");
        String invoice = "pay 2-92 50 --reference no.7 --as alice";
        assertThat(on("alice", invoice)).contains("operators can read this");
        // This folder remembers nothing of it.
        String refusal = network.fails(invoice + atOneNode()).strip();
        assertThat(refusal).contains("paid already");
        assertThat(network.fails(
                        invoice + " --beside-debts" + atOneNode() + refusal.substring(refusal.lastIndexOf(" --again"))))
                .contains("paid already", "NOT done");

        on("alice", "pay 2-92 3 --reference Order9 --beside-debts --public --as alice");
        on("alice", "pay 2-92 4 --reference sealed:0:" + "0".repeat(40) + " --beside-debts --public --as alice");
        assertThat(on("carol", "statement 2-92")).contains(",Order9,", ",(sealed),", ",Other,");
    }

    private void paysNothingTwice() throws IOException {
        // None of Alice's lines shows this name.
        on("found", "claim invoice 0-98 No.8 20 --as found");
        on("found", "claim forgive 0-98 No.8 --as found");
        String settled = "pay 1-95 20 --reference No.8 --as alice" + atOneNode();
        assertThat(terminal.fails("alice", settled)).contains("paid already");
        assertThat(terminal.fails("alice", settled + " --public")).contains("paid already");
        assertThat(on("alice", "pay 2-92 2 --reference Plumber --beside-debts --as alice"))
                .contains("with a sealed reference: done.");

        on("carol", "pay 0-98 30 --reference Garage --as carol");
        String grant = "mandate monthly Garage 0-98 40 --as carol";
        assertThat(terminal.fails("carol", grant + atOneNode())).contains("has been paid for");
        on("carol", grant + " --beside-rent");
        on("carol", "mandate monthly Shed 0-98 9 --as carol");
        on("alice", "mandate collect --new --as alice");
        assertThat(on("carol", "claim list 2-92")).doesNotContain("Garage", "Shed");

        String unsent = "pay 1-95 11 --reference Later --as carol";
        Files.writeString(network.folder.resolve("later.action"), on("carol", unsent + " --sign-only"));
        Folders.delete(network.folder.resolve("carol"));
        String deadNode = " --timeout 1 --node " + Terminal.freePorts(1).api().getFirst();
        terminal.fails(folderOf("carol"), "send @later.action" + deadNode);
        assertThat(terminal.fails("carol", unsent + atOneNode())).contains("signed the same");
        on("carol", "send @later.action");
        assertThat(on("carol", "statement 2-92")).containsOnlyOnce(",Later,");
    }

    private String on(String device, String line) throws IOException {
        return terminal.succeeds(folderOf(device), line + (line.startsWith("verify") ? "" : atOneNode()));
    }

    /** So that each folder sees what the others have done. */
    private String atOneNode() {
        return " --node " + network.config().api();
    }

    private String folderOf(String device) throws IOException {
        var wallet = new Wallet(network.folder.resolve(device));
        if (!wallet.hasKey(device)) {
            wallet.save(network.wallet().network());
            String file = "keys/" + device + ".key";
            WholeFile.write(
                    wallet.path().resolve(file),
                    Files.readString(network.wallet().path().resolve(file)));
        }
        return device;
    }

    private static String contentsOf(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
