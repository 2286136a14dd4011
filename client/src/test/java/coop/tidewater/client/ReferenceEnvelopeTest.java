package coop.tidewater.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.payments.Hpke;
import coop.tidewater.client.payments.ReferenceEnvelope;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReferenceEnvelopeTest {
    private static final SigningKey DEVICE = SigningKey.fromSeed(new byte[32]);
    private static final Hpke.KeyPair PAIR = Hpke.KeyPair.of(DEVICE);
    private static final Hash CONTEXT = ReferenceEnvelope.contextOf(Hash.ZERO, 7, 9);

    private final byte[] sealed =
            ReferenceEnvelope.seal(CONTEXT, List.of(DEVICE.publicKey()), "Clinic".getBytes(UTF_8));

    @Test
    void aCopyInAnothersPaymentDoesNotOpen() {
        assertThat(open(sealed, CONTEXT)).contains("Clinic");
        assertThat(open(sealed, ReferenceEnvelope.contextOf(Hash.ZERO, 8, 9))).isEmpty();
    }

    @Test
    void aDamagedOneOpensToNothingElseAndThrowsNothing() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 5_000; round++) {
            byte[] damaged =
                    Arrays.copyOf(sealed, random.nextBoolean() ? sealed.length : random.nextInt(1, 2 * sealed.length));
            int start = random.nextInt(damaged.length);
            Arrays.fill(
                    damaged, start, Math.min(damaged.length, start + random.nextInt(40)), (byte) random.nextInt(-1, 3));
            assertThat(open(damaged, CONTEXT).orElse("Clinic")).isEqualTo("Clinic");
        }
    }

    private static Optional<String> open(byte[] bytes, Hash context) {
        return ReferenceEnvelope.of(bytes)
                .flatMap(envelope -> envelope.secretFor(context, DEVICE.publicKey(), PAIR)
                        .flatMap(secret -> envelope.open(context, secret)))
                .map(plain -> new String(plain, UTF_8));
    }
}
