package coop.tidewater.client.closed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.payments.Hpke;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.wire.Decoder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What the TypeScript library has sealed, and forgeries of it. */
class SealedPostVectorsTest {
    private static final JsonNode VECTORS = new JsonMapper().readTree(Path.of("../docs/vectors.json"));

    @ParameterizedTest
    @CsvSource({"sealedPosts, 5", "sealedRecords, 3"})
    void eachOpensAsItDoesThere(String section, int tooFew) {
        assertThat(VECTORS.get(section).valueStream())
                .hasSizeGreaterThan(tooFew)
                .allSatisfy(vector -> assertThat(opened(vector))
                        .as(vector.get("name").asString())
                        .isEqualTo(vector.get("result").asString()));
    }

    @Test
    void nothingIsSealedForAKeyThatNobodyHolds() {
        var identity = new byte[PublicKey.BYTES];
        identity[0] = 1;

        assertThat(List.of(new byte[PublicKey.BYTES], identity))
                .allMatch(key -> Hpke.seal(Hpke.recipientOf(PublicKey.of(key)), Hash.ZERO, new byte[1])
                        .isEmpty());
    }

    /** {@code key-log.test.ts} demands the same bytes of the TypeScript library. */
    @Test
    void aGrantFollowsFromItsSecretsAlone() {
        var envelopes = new Envelopes(Hash.ZERO, 1);
        var secrets = new TreeMap<>(Map.of(9L, new byte[KeyNote.SECRET_BYTES]));

        KeyNote.Grant grant =
                envelopes.newGrant(SigningKey.fromSeed(new byte[32]).publicKey(), secrets);

        assertThat(HexFormat.of().formatHex(grant.secrets()))
                .isEqualTo(
                        "b8662fab077be2bceb7d21e35e9de90c0fa0cb0cbe477e4ca4907fe587ffd028e2856fbd45aa7f7bfa108678fce582e0a1f1fdfccf5b9e0422d0af09fc3e8a30");
        assertThat(envelopes.isGrantOf(grant, secrets)).isTrue();
        assertThat(envelopes.isGrantOf(grant, Map.of(9L, Arrays.copyOf(new byte[] {1}, KeyNote.SECRET_BYTES))))
                .isFalse();
    }

    private static String opened(JsonNode vector) {
        var in = new Decoder(bytes(vector.get("given")));
        var envelopes = new Envelopes(Hash.ZERO, in.varint());
        var own = Hpke.KeyPair.of(SigningKey.fromSeed(bytes(VECTORS.get("seed"))));
        var group = (KeyNote.Group) KeyNote.decode(in);
        var epoch = (KeyNote.KeyEpoch) KeyNote.decode(in);
        var grant = (KeyNote.Grant) KeyNote.decode(in);
        var ask = (KeyNote.Ask) KeyNote.decode(in);
        Optional<byte[]> ofGroup = envelopes.unwrap(group, 1, own);
        Optional<byte[]> secret =
                ofGroup.flatMap(found -> envelopes.unwrap(epoch, epoch.placeOf(7), envelopes.pairOf(found)));
        if (secret.isEmpty()) {
            return ofGroup.isEmpty() ? "no group" : "no epoch";
        }
        if (!envelopes.isSigned(group) || !envelopes.isSignedFor(epoch, in.varint())) {
            return "unsigned";
        }
        String secrets = Stream.of(
                        envelopes.openSecrets(epoch, epoch.past(), epoch.pastSecrets(), envelopes.pairOf(secret.get())),
                        envelopes.openSecrets(grant, grant.epochs(), grant.secrets(), own))
                .flatMap(found -> found.entrySet().stream())
                .map(each -> each.getKey() + "=" + HexFormat.of().formatHex(each.getValue()))
                .collect(Collectors.joining(" "));
        long author = in.varint();
        Hash context = vector.has("recordKey")
                ? envelopes.recordContext(author, vector.get("recordKey").asString())
                : envelopes.textContext(author);
        return envelopes
                .openText(secret.get(), context, Envelopes.SealedText.decode(in))
                .map(text -> new String(text, UTF_8) + " " + secrets + " "
                        + ask.epochs().getFirst())
                .orElse("no text");
    }

    private static byte[] bytes(JsonNode hex) {
        return HexFormat.of().parseHex(hex.asString());
    }
}
