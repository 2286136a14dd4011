package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Records by the command, and both records and polls over HTTP. */
@Timeout(300)
class RecordCommandsTest {
    @Test
    void aBookingIsPaidOnceAndShownToPrograms(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder)) {
            network.succeeds("space create Rooms --as alice");
            network.succeeds("space join 1 --as bob");
            String booking = "record put 1 hall/9 Choir hall/10 Choir --pay carol 40 --until 2999-01-01 --as ";
            assertThat(network.succeeds(booking + "bob")).contains("pays 40 credits", "as version 1");
            assertThat(network.fails(booking + "alice")).contains("another version");
            network.succeeds("record put 1 hall/9 Quiz kitchen/9 Soup --expect 1,0 --as bob");
            assertThat(network.fails("record put 1 old/1 Gone --pay carol 5 --until 2020-01-01 --as bob"))
                    .contains("has passed");
            assertThat(network.succeeds("record list 1 hall/ --as alice"))
                    .contains("40 credits to 2-92 for 2: hall/10 = Choir", "1-95: hall/9 = Quiz", "That is all 2");
            assertThat(network.fails("record get 1 old/1 --as alice")).contains("no such record");
            assertThat(get(network, "records?from=hall/&limit=1"))
                    .contains("\"key\":\"hall/10\"", "\"paid\":40", "\"next\":\"hall/9\"");

            network.succeeds("record delete 1 hall/9 hall/10 --expect 2,1 --as alice");
            assertThat(network.fails(booking + "bob")).contains("--again");
            assertThat(network.succeeds("statement carol"))
                    .contains("received,#1-95,,40,1040", "closing balance,,,,1040");
            assertThat(network.fails("record put 1 a b c --as bob")).contains("needs a value");

            for (int poll : List.of(1, 3)) {
                network.succeeds("poll open 1 Roof" + poll + " --quorum 1 --as alice --until "
                        + LocalDate.now(ZoneOffset.UTC).plusDays(2));
                network.succeeds("poll vote 1 " + poll + (poll == 1 ? " no --as bob" : " yes --as alice"));
            }
            assertThat(get(network, "polls?limit=1"))
                    .contains("\"question\":\"Roof1\"", "\"votes\":[0,1]", "\"next\":\"3\"");
            assertThat(get(network, "ballots?poll=1"))
                    .containsPattern(
                            "\"entries\":\\[\\{\"account\":\"1-95\",\"mark\":\"[0-9a-f]{16}\",\"choices\":\\[1]}]");
            assertThat(get(network, "voters?roll=0")).contains("\"entries\":[{\"accounts\":[\"0-98\",\"1-95\"]}]");
            assertThat(get(network, "rolls")).contains("\"stage\":\"fixed\"");
            repeatsASealedPut(network);

            LocalDate tomorrow = LocalDate.now(ZoneOffset.UTC).plusDays(1);
            network.succeeds("record put 1 a 1 b 1 c 1 d 1 --as bob");
            network.succeeds("record put 1 e 1 --as bob --until " + tomorrow);
            network.skipTo(tomorrow.plusDays(3));
            assertThat(network.fails("record get 1 e --as alice")).contains("no such record");
            assertThat(get(network, "records")).contains("\"key\":\"d\"").doesNotContain("\"key\":\"e\"");
            assertThat(network.succeeds("record sweep 1 --as alice")).contains("1 are deleted");
        }
    }

    /** The folder is left as by a command that was killed before it sent its action. */
    private static void repeatsASealedPut(SmallNetwork network) throws IOException {
        network.succeeds("space create Board --closed --as alice");
        network.succeeds("record put 2 first keys --as alice");
        for (String key : List.of("same", "other")) {
            String hex = network.succeeds("record put 2 " + key + " Choir --sign-only --as alice")
                    .strip();
            String id = Action.of(HexFormat.of().parseHex(hex)).id().toString();
            Files.writeString(network.wallet().path().resolve("pending/" + id.substring(0, 16) + ".action"), hex);
        }

        assertThat(network.succeeds("record put 2 same Choir --as alice")).contains("as version 2");
        assertThat(network.fails("record put 2 other Band --as alice")).contains("another version");
        network.succeeds("record put 2 paid Choir --pay bob 1 --as alice");
        assertThat(network.fails("record put 2 paid Band --pay bob 1 --as alice"))
                .contains("may differ from yours");
    }

    private static String get(SmallNetwork network, String list) throws IOException {
        network.succeeds("balance bob --node " + network.config().api());
        try (var body = URI.create("http://" + network.config().api() + "/v1/spaces/1/" + list)
                .toURL()
                .openStream()) {
            return new String(body.readAllBytes(), UTF_8).replaceAll("\\s", "");
        }
    }
}
