package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** Keeps the page that other clients are written from in step with the code. */
class ProtocolDocumentTest {
    private final String page;

    ProtocolDocumentTest() throws IOException {
        page = Files.readString(Path.of("../docs/PROTOCOL.md"));
    }

    @Test
    void theExampleIsWhatTheCodeSigns() {
        SigningKey key = SigningKey.fromSeed(HexFormat.of().parseHex("01".repeat(32)));
        Action action = Action.sign(Hash.fromHex("aa".repeat(32)), 7, key, 3, new Operation.Transfer(9, 300));
        assertThat(page).contains(action.id().toString(), AccountName.of(1042));
    }

    @Test
    void everyCodeIsListed() {
        for (Verdict verdict : Verdict.values()) {
            String name = verdict.name().toLowerCase(Locale.ROOT).replace('_', ' ');
            assertThat(page).contains("| " + verdict.code() + " | " + name + " |");
        }
        for (Code code : EnumSet.range(Code.MALFORMED, Code.OUTCOME_UNKNOWN)) {
            assertThat(page).contains("| " + code.ordinal() + " | `" + code.slug() + "` | " + code.httpStatus() + " |");
        }
    }
}
