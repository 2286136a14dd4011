package coop.tidewater.protocol.crypto;

import static org.junit.jupiter.api.Assumptions.abort;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Other projects' test vectors, in the folder that -Dvectors names, or beside the repository. Without them a test is skipped. */
final class Vectors {
    private Vectors() {}

    static JsonNode read(String name) {
        Path file = Path.of("..")
                .resolve(System.getProperty("vectors", "../shared/vectors"))
                .resolve(name);
        if (!Files.exists(file)) {
            String why = "SKIPPED: there are no vectors at "
                    + file.toAbsolutePath().normalize() + ". See 'Test vectors' in lab/README.md.";
            System.err.println(why);
            abort(why);
        }
        return JsonMapper.shared().readTree(file);
    }

    static byte[] hex(JsonNode text) {
        return HexFormat.of().parseHex(text.asString());
    }
}
