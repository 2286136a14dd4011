package coop.tidewater.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import supranational.blst.BLST_ERROR;
import supranational.blst.P1;
import supranational.blst.P2_Affine;

class BlsTest {
    private static final Hash BLOCK = Hash.of(new byte[] {1});

    private final List<BlsSecretKey> signers =
            Stream.generate(BlsSecretKey::generate).limit(4).toList();
    private final List<BlsPublicKey> keys =
            signers.stream().map(BlsSecretKey::publicKey).toList();
    private final BlsSignature sum = Bls.aggregate(
                    signers.stream().map(signer -> signer.sign(BLOCK)).toList())
            .orElseThrow();

    @Test
    void aSumVerifiesForExactlyItsSignersAndMessage() {
        assertThat(Bls.verifies(keys, BLOCK, sum)).isTrue();
        assertThat(Bls.verifies(keys, Hash.ZERO, sum)).isFalse();
        assertThat(Bls.verifies(keys.subList(0, 3), BLOCK, sum)).isFalse();
    }

    @Test
    void sharesAddUpToTheSameSumUnlessABitIsWrong() {
        List<BlsShare> shares =
                signers.stream().map(signer -> signer.signShare(BLOCK)).toList();
        assertThat(Bls.aggregateShares(shares)).contains(sum);

        for (int bit = 0; bit < Byte.SIZE * BlsShare.BYTES; bit++) {
            byte[] spoiled = shares.getFirst().bytes();
            spoiled[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(Bls.aggregateShares(List.of(BlsShare.of(spoiled)))
                            .filter(it -> Bls.verifies(keys.subList(0, 1), BLOCK, it)))
                    .isEmpty();
        }
    }

    /** A point of the cofactor's group changes no pairing. If it were let in, a ticket's signer could choose among many lots. */
    @Test
    void everyVerdictIsThatOfTheLibrarysOwnCheckAlsoOutsideTheGroup() {
        var random = new Random(1);
        var key = new P2_Affine(keys.getFirst().bytes());
        var genuine = new P1(signers.getFirst().sign(BLOCK).bytes());
        var points = new ArrayList<>(
                List.of(genuine, genuine.dup().neg(), genuine.dup().dbl(), new P1()));
        while (points.size() < 40) {
            var bytes = new byte[BlsSignature.BYTES];
            random.nextBytes(bytes);
            bytes[0] = (byte) (0x80 | (bytes[0] & 0x0f));
            if (Bls.aggregate(List.of(BlsSignature.of(bytes))).isPresent()) {
                points.add(outsideTheGroup(new P1(bytes)).add(genuine));
            }
        }

        assertThat(points)
                .filteredOn(point -> {
                    boolean verdict = Bls.verifies(keys.subList(0, 1), BLOCK, BlsSignature.of(point.compress()));
                    BLST_ERROR own = point.to_affine().core_verify(key, true, BLOCK.bytes(), Bls.SIGNATURE_SUITE);
                    assertThat(verdict).isEqualTo(own == BLST_ERROR.BLST_SUCCESS);
                    return verdict;
                })
                .containsExactly(genuine);
    }

    /** Times the group's order, by doubling and adding: the library's own product is only for points of the group. */
    private static P1 outsideTheGroup(P1 point) {
        var order = new BigInteger("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16);
        var product = new P1();
        for (int bit = order.bitLength() - 1; bit >= 0; bit--) {
            product = order.testBit(bit) ? product.dbl().add(point) : product.dbl();
        }
        return product;
    }

    @Test
    void aProofOfPossessionHoldsOnlyForItsKey() {
        assertThat(Bls.isPossessed(keys.get(0), signers.get(0).provePossession()))
                .isTrue();
        assertThat(Bls.isPossessed(keys.get(1), signers.get(0).provePossession()))
                .isFalse();
    }

    @Test
    void thePointAtInfinitySignsNothing() {
        var nobody = BlsPublicKey.fromHex("c0" + "00".repeat(95));
        var nothing = BlsSignature.fromHex("c0" + "00".repeat(47));

        assertThat(Bls.aggregate(List.of())).isEmpty();
        assertThat(Bls.verifies(List.of(), BLOCK, nothing)).isFalse();
        assertThat(Bls.verifies(List.of(nobody), BLOCK, nothing)).isFalse();
        assertThat(Bls.verifies(keys, BLOCK, nothing)).isFalse();
        assertThat(Bls.isPossessed(nobody, nothing)).isFalse();
    }

    @Test
    void randomBytesAreRefusedWithoutAnException() {
        var random = new Random(1);
        var key = new byte[BlsPublicKey.BYTES];
        var share = new byte[BlsSignature.BYTES];
        for (int i = 0; i < 500; i++) {
            random.nextBytes(key);
            random.nextBytes(share);
            assertThat(Bls.verifies(List.of(BlsPublicKey.of(key)), BLOCK, sum)).isFalse();
            assertThat(Bls.aggregate(List.of(sum, BlsSignature.of(share))).filter(it -> Bls.verifies(keys, BLOCK, it)))
                    .isEmpty();
        }
    }
}
