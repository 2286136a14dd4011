package coop.tidewater.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Half of the members have devices, so all of it runs over TLS, and newcomers must find room too. An abuser gets 12 s, as two cores need 5 for its thousand handshakes. */
@Tag("long")
class AbusersTest {
    @Test
    void everyAbuserDoesItsWorkAndNoNodeStops(@TempDir Path folder) throws IOException {
        JsonNode report = BenchRun.succeeds(
                        folder,
                        "src/test/resources/every-abuser.json",
                        "--nodes=4",
                        "--wan",
                        "--client=library",
                        "--dir=" + folder)
                .report();

        assertThat(report.at("/promises/P7").asBoolean()).isTrue();
        assertThat(report.at("/promises/P8").asBoolean()).isTrue();
        assertThat(report.get("given_up").asLong()).isZero();
        assertThat(report.get("refused_for_quota").asLong()).isZero();
        assertThat(report.at("/node_mbit_out_to_clients/max").asDouble()).isPositive();
        assertThat(report.at("/counts/devices' requests to real nodes").asLong())
                .isPositive();
        assertThat(report.get("connections_opened").asLong()).isGreaterThan(100);
        Map<String, JsonNode> achieved = new HashMap<>();
        report.get("abusers").forEach(abuser -> achieved.put(abuser.get("do").asString(), abuser.get("achieved")));
        Map.of(
                        "unread", "requests",
                        "bad_signatures", "problem: bad-signature",
                        "downloads", "answers",
                        "connections", "connections_held",
                        "posts", "actions_succeeded",
                        "actions", "actions_ordered",
                        "bloat", "actions_succeeded")
                .forEach((attack, deed) -> assertThat(
                                achieved.get(attack).path(deed).asLong(0))
                        .as("%s: %s", attack, achieved.get(attack))
                        .isPositive());
        assertThat(achieved.get("bad_signatures").has("actions_ordered")).isFalse();
        long twelveSecondsAtTheCap = 12 * 20_000_000 / Byte.SIZE;
        assertThat(achieved.get("posts").get("bytes_sent").asLong()).isLessThan(twelveSecondsAtTheCap * 5 / 4);
    }
}
