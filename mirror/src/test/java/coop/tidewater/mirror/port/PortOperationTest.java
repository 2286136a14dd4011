package coop.tidewater.mirror.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import coop.tidewater.client.SharedLink;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class PortOperationTest {
    private static final String TRANSFER =
            "{\"kind\":\"transfer\",\"from\":\"0-98\",\"to\":\"1-95\",\"amount\":25,\"reference\":\"Eggs\",\"public\":true}";
    private static final String OF_LINK =
            "{\"kind\":\"payLink\",\"from\":\"0-98\",\"treasury\":\"2-92\",\"amount\":25,\"link\":\"%s\"}"
                    .formatted(new SharedLink.PaymentRequest(7, 1, Optional.empty(), 25, "Eggs", 1_800_000_000)
                            .format(""));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            25      | 25.0                 | whole number
            25      | 2e1                  | whole number
            25      | "25"                 | whole number
            25      | 0                    | whole number
            25      | -25                  | whole number
            25      | 18446744073709551641 | whole number
            25      | 25,"amount":26       | Duplicate
            "1-95"  | "1-59"               | mistyped
            "1-95"  | 1                    | as a string
            "to"    | "To"                 | no field
            "Eggs"  | null                 | as a string
            "Eggs"  | "\\ud800"            | half of a character
            "Eggs"  | "äääääääääääääääääääääääääääääääää" | 64 bytes
            "Eggs"  | [[[[[1]]]]]          | depth
            true    | "false"              | true or false
            true}   | true}{}              | Trailing
            transfer | addKey              | kind is
            """)
    void whatCouldBeReadInTwoWaysIsRefused(String good, String bad, String why) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parse(TRANSFER.replace(good, bad).getBytes(UTF_8)))
                .withMessageContaining(why);
    }

    @Test
    void aByteOrderMarkMakesNoDifferenceAndStoredKeysKeepTheirDigests() {
        assertThat(parse(("\ufeff" + TRANSFER + "\r\n").getBytes(UTF_8))
                        .digest()
                        .toString())
                .isEqualTo("cab63d4fe1616f33dac2b2e191c1f6db71f8fdd17fa3d02c4e256eb46417cca0");
    }

    /** It fails on any other exception. {@code -Drounds} makes it a longer search. */
    @Test
    void changedBytesAreRefusedOrHaveADigestOfTheirOwn() {
        var dice = new Random(1);
        var byDigest = new HashMap<Hash, PortOperation>();
        for (int round = Integer.getInteger("rounds", 50_000); round > 0; round--) {
            byte[] bytes = (dice.nextBoolean() ? TRANSFER : OF_LINK).getBytes(UTF_8);
            for (int changes = 1 + dice.nextInt(3); changes > 0; changes--) {
                bytes[dice.nextInt(bytes.length)] =
                        dice.nextBoolean() ? (byte) dice.nextInt() : bytes[dice.nextInt(bytes.length)];
            }
            try {
                PortOperation parsed = parse(bytes);
                assertThat(byDigest.computeIfAbsent(parsed.digest(), _ -> parsed))
                        .isEqualTo(parsed);
            } catch (IllegalArgumentException refused) {
                assertThat(refused.getMessage()).isNotBlank();
            }
        }
        assertThat(byDigest).hasSizeGreaterThan(100);
    }

    @Test
    void theDescriptionHasEveryField() throws IOException {
        var fields = new HashSet<String>();
        List.of(PortOperation.OF_TRANSFER, PortOperation.OF_LINK).forEach(fields::addAll);
        try (InputStream in = PortServer.class.getResourceAsStream("openapi.json")) {
            assertThat(JsonMapper.shared()
                            .readTree(in)
                            .at("/components/schemas/Operation/properties")
                            .propertyNames())
                    .containsExactlyInAnyOrderElementsOf(fields);
        }
    }

    private static PortOperation parse(byte[] body) {
        return PortOperation.of(PortOperation.treeOf(body));
    }
}
