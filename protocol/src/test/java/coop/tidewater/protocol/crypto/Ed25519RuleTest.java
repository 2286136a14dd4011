package coop.tidewater.protocol.crypto;

import static coop.tidewater.protocol.crypto.SlowCurve.BASE;
import static coop.tidewater.protocol.crypto.SlowCurve.L;
import static coop.tidewater.protocol.crypto.Vectors.hex;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.SlowCurve.Point;
import coop.tidewater.protocol.wire.Encoder;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class Ed25519RuleTest {
    private static final byte[] MESSAGE = {1, 2, 3};
    private static final Point TORSION = SlowCurve.pointOfOrderEight();

    private final Random random = new Random(1);

    @Test
    void givesWycheproofsVerdicts() {
        int cases = 0;
        for (JsonNode group : Vectors.read("ed25519/wycheproof.json").get("testGroups")) {
            for (JsonNode test : group.get("tests")) {
                byte[] signature = hex(test.get("sig"));
                boolean accepted = signature.length == Signature.BYTES
                        && verdict(hex(group.at("/publicKey/pk")), hex(test.get("msg")), signature);
                assertThat(accepted ? "valid" : "invalid")
                        .as(test.toString())
                        .isEqualTo(test.get("result").asString());
                cases++;
            }
        }
        assertThat(cases).isGreaterThan(100);
    }

    @Test
    void acceptsOnlySpeccheckCasesThreeToFive() {
        JsonNode cases = Vectors.read("ed25519/speccheck.json");
        for (int i = 0; i < cases.size(); i++) {
            JsonNode test = cases.get(i);
            assertThat(verdict(hex(test.get("pub_key")), hex(test.get("message")), hex(test.get("signature"))))
                    .as("case %d", i)
                    .isEqualTo(i >= 3 && i <= 5);
        }
    }

    @Test
    void acceptsEveryMixOfTorsionEvenWhereCorrettoDoesNot() {
        int rescued = 0;
        for (int inKey = 0; inKey < 8; inKey++) {
            for (int inCommitment = 0; inCommitment < 8; inCommitment++) {
                BigInteger secret = scalar();
                BigInteger nonce = scalar();
                byte[] key = BASE.times(secret).plus(torsion(inKey)).encode();
                byte[] commitment =
                        BASE.times(nonce).plus(torsion(inCommitment)).encode();
                byte[] signature = sign(secret, key, nonce, commitment);

                assertThat(verdict(key, MESSAGE, signature)).isTrue();
                rescued += Corretto.verifies(key, MESSAGE, signature) ? 0 : 1;
            }
        }
        assertThat(rescued).isPositive();
    }

    @Test
    void rejectsSmallOrderPointsInEverySpellingThoughTheEquationHolds() {
        BigInteger secret = scalar();
        byte[] sound = BASE.times(secret).encode();
        for (byte[] small : spellingsOfSmallPoints()) {
            assertThat(verdict(small, MESSAGE, sign(BigInteger.ZERO, small, secret, sound)))
                    .isFalse();
            assertThat(verdict(sound, MESSAGE, sign(secret, sound, BigInteger.ZERO, small)))
                    .isFalse();
        }
    }

    @Test
    void rejectsAScalarWithTheGroupsOrderAdded() {
        var signer = SigningKey.generate();
        byte[] signature = signer.sign(MESSAGE).bytes();
        BigInteger s = SlowCurve.number(Arrays.copyOfRange(signature, 32, 64));
        for (s = s.add(L); s.bitLength() <= 256; s = s.add(L)) {
            System.arraycopy(SlowCurve.bytes(s), 0, signature, 32, 32);
            assertThat(verdict(signer.publicKey().bytes(), MESSAGE, signature)).isFalse();
        }
    }

    @Test
    void rejectsFlippedBits() {
        var signer = SigningKey.generate();
        for (int i = 0; i < 120; i++) {
            byte[][] parts = {
                signer.publicKey().bytes(),
                MESSAGE.clone(),
                signer.sign(MESSAGE).bytes()
            };
            byte[] spoiled = parts[i % parts.length];
            spoiled[random.nextInt(spoiled.length)] ^= (byte) (1 << random.nextInt(8));
            assertThat(verdict(parts[0], parts[1], parts[2])).isFalse();
        }
    }

    @Test
    void bothLibrariesMakeTheSameSignature() {
        var signer = SigningKey.generate();
        var portable = new byte[Signature.BYTES];
        Ed25519.sign(signer.seed(), 0, MESSAGE, 0, MESSAGE.length, portable, 0);

        assertThat(signer.sign(MESSAGE)).isEqualTo(Signature.of(portable));
        assertThat(verdict(signer.publicKey().bytes(), MESSAGE, portable)).isTrue();
    }

    /** The verdict, once it is seen to be the same with Corretto, without it, and by the rule as written. */
    private static boolean verdict(byte[] key, byte[] message, byte[] signature) {
        boolean verdict = PublicKey.of(key).verifies(message, Signature.of(signature));
        assertThat(Ed25519Rule.isWellFormed(key, signature) && Ed25519Rule.holdsCofactored(key, message, signature))
                .isEqualTo(verdict);
        assertThat(SlowCurve.accepts(key, message, signature)).isEqualTo(verdict);
        return verdict;
    }

    private static List<byte[]> spellingsOfSmallPoints() {
        var spellings = new ArrayList<byte[]>();
        for (int i = 0; i < 8; i++) {
            BigInteger y = SlowCurve.number(torsion(i).encode()).clearBit(255);
            for (; y.bitLength() <= 255; y = y.add(SlowCurve.P)) {
                spellings.add(SlowCurve.bytes(y));
                spellings.add(SlowCurve.bytes(y.setBit(255)));
            }
        }
        return spellings;
    }

    private static byte[] sign(BigInteger secret, byte[] key, BigInteger nonce, byte[] commitment) {
        BigInteger s = nonce.add(SlowCurve.challenge(commitment, key, MESSAGE).multiply(secret));
        return new Encoder().raw(commitment).raw(SlowCurve.bytes(s.mod(L))).toBytes();
    }

    private static Point torsion(int multiple) {
        return TORSION.times(BigInteger.valueOf(multiple));
    }

    private BigInteger scalar() {
        return new BigInteger(250, random);
    }
}
