package coop.tidewater.protocol.crypto;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Other projects' test vectors, which lie beside the repository. Without them a test is skipped. */
final class Vectors {
    private Vectors() {}

    static JsonNode read(String name) {
        Path file = Path.of("../../shared/vectors", name);
        assumeTrue(Files.exists(file), "no vectors at " + file);
        return JsonMapper.shared().readTree(file);
    }

    static byte[] hex(JsonNode text) {
        return HexFormat.of().parseHex(text.asString());
    }
}
