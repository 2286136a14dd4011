package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class HangUpTest {
    private static final String ONLY_THE_ASKER = "commons_api_connections 1.0";

    @Test
    void aClientThatHangsUpGivesItsPlaceBack() throws Exception {
        try (var node = new ScriptedNode()) {
            for (int host = 1; host <= 20; host++) {
                try (var client = RawClient.from(0, host, node.api.address())) {
                    assertThat(client.get("/v1/status").status()).isEqualTo(200);
                }
            }

            Instant deadline = Instant.now().plus(Duration.ofSeconds(40));
            while (!connectionsOf(node).equals(ONLY_THE_ASKER)) {
                assertThat(Instant.now()).as(connectionsOf(node)).isBefore(deadline);
                Thread.sleep(20);
            }
        }
    }

    private static String connectionsOf(ScriptedNode node) throws IOException {
        var metrics = URI.create("http://127.0.0.1:" + node.api.address().getPort() + "/metrics");
        try (var text = metrics.toURL().openStream()) {
            return new String(text.readAllBytes(), ISO_8859_1)
                    .lines()
                    .filter(line -> line.startsWith("commons_api_connections "))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
