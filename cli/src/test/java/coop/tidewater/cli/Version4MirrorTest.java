package coop.tidewater.cli;

import static coop.tidewater.cli.PortCaller.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What version 4's mirror and port stored. Its store had been lost once, and Alice has paid Bob 3 by hand since, with the same key. */
class Version4MirrorTest extends StoredNetworks {
    private static final PackedFolders FIXTURES = new PackedFolders("mirror-4.tar.xz");

    enum Moment {
        STOPPED
    }

    private record Asked(String key, String body, JsonNode answer) {}

    Version4MirrorTest() {
        super(FIXTURES, Instant.parse("2027-01-12T00:00:00Z"));
    }

    @BeforeEach
    void startTheNodes() throws Exception {
        unpack(Moment.STOPPED);
        start();
    }

    @Test
    void theTablesOpenWholeAndGoOn() {
        var tables = new MirroredTables(wallet.path().resolve("mirror.db").toString());
        List<String> names =
                List.of("lines", "claims", "debts", "rent_offers", "escrows", "roles", "posts", "trial_balance");
        Function<String, List<String>> rows = name -> tables.rows("select * from " + name + " order by 1, 2");
        Map<String, List<String>> before = names.stream().collect(Collectors.toMap(name -> name, rows));

        commons("mirror --coop 0 --as operator0 --once");

        names.forEach(name -> assertThat(rows.apply(name)).as(name).isNotEmpty().isEqualTo(before.get(name)));
        commons("pay carol 15 --reference No.7 --beside-debts --as bob");
        commons("mirror --coop 0 --as operator0 --once");
        assertThat(tables.rows("select balance from accounts where account = 2"))
                .containsExactly("1015");
    }

    @Test
    void everyKeyKeepsItsAnswerAndNewOnesPay() throws IOException, InterruptedException {
        byte[] older = Files.readAllBytes(wallet.path().resolve("expected/older-port.db"));
        try (LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
            for (int start = 0; start < 2; start++) {
                try (Till till = tillOf(client, wallet.path())) {
                    requireAnswers(till, List.of("kept", "later"), List.of("lost"));
                    assertThat(till.pay("new" + start, transfer(0, 1, 7, "")).toString())
                            .contains("\"status\":200");
                }
            }
            // The marks of this release's payments say nothing.
            try (Till till = tillOf(client, Till.putBack(older, folder.resolve("restored")))) {
                requireAnswers(till, List.of("kept"), List.of("lost", "later"));
                assertThat(till.pay("new0", transfer(0, 1, 7, "")).toString()).contains("cannot-tell");
            }
        }
        assertThat(commons("balance bob")).contains("1,032");
    }

    @Test
    void anOlderCopyPaysNoKeyAgainAndStillPaysOthers() throws IOException, InterruptedException {
        Till.putBack(Files.readAllBytes(wallet.path().resolve("expected/older-port.db")), wallet.path());
        try (LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD);
                Till till = tillOf(client, wallet.path())) {
            requireAnswers(till, List.of("kept"), List.of("lost", "later"));
            assertThat(till.pay("same-price", transfer(0, 1, 3, "")).toString()).contains("\"status\":200");
            assertThat(till.gap()).isPresent();
        }
        assertThat(commons("balance bob")).contains("1,021");
    }

    @Test
    void aPaymentByHandBeforeTheLastReceiptIsNoLostKey() throws IOException, InterruptedException {
        // As if it had never been lost, and had paid once more after the payment by hand.
        try (var store = new Database(new DatabaseAddress.Sqlite(Till.storeIn(wallet.path())))) {
            store.run("delete from unfiled");
            store.run("update newest_receipts set time = time + 3600000");
            store.commit();
        }
        try (LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD);
                Till till = tillOf(client, wallet.path())) {
            assertThat(till.gap()).isEmpty();
        }
        assertThat(new MirroredTables(Till.storeIn(wallet.path()).toString()).rows("select * from older_payments"))
                .isEmpty();
    }

    @Test
    void anUpgradeThatWasTakenBackPaysNoKeyAgain() throws IOException, InterruptedException {
        byte[] before = Files.readAllBytes(Till.storeIn(wallet.path()));
        try (LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
            try (Till till = tillOf(client, wallet.path())) {
                assertThat(till.pay("new", transfer(0, 1, 7, "")).toString()).contains("\"status\":200");
            }
            // As version 4's port does at a start.
            SigningKey key = wallet.key("alice").secret();
            long number = Fence.numberAbove(client.member(0, key).join().nextNumber());
            Action fence = new Member(client.verifier().network(), 0, key, number, client.clock()).sign(new Fence());
            assertThat(client.submit(fence).join().outcome().succeeded()).isTrue();

            try (Till till = tillOf(client, Till.putBack(before, wallet.path()))) {
                assertThat(till.pay("new", transfer(0, 1, 7, "")).toString()).contains("cannot-tell");
            }
        }
    }

    private void requireAnswers(Till till, List<String> known, List<String> lacking)
            throws IOException, InterruptedException {
        for (Asked asked : asked(known)) {
            assertThat(till.pay(asked.key, asked.body)).isEqualTo(asked.answer);
            assertThat(till.outcomeOf(asked.key)).isEqualTo(asked.answer);
        }
        for (Asked asked : asked(lacking)) {
            assertThat(Stream.of(till.pay(asked.key, asked.body), till.outcomeOf(asked.key)))
                    .allMatch(answer -> answer.path("status").asInt() == 409);
        }
    }

    private List<Asked> asked(List<String> lists) throws IOException {
        var lines = Stream.<String>builder();
        for (String list : lists) {
            Files.readAllLines(wallet.path().resolve("expected/" + list)).forEach(lines);
        }
        return lines.build()
                .map(line -> line.split("\t"))
                .map(parts -> new Asked(parts[0], parts[1], JsonMapper.shared().readTree(parts[2])))
                .toList();
    }

    private Till tillOf(LedgerClient client, Path place) throws IOException {
        return new Till(client, place, 0, wallet.key("alice").secret(), List.of());
    }
}
