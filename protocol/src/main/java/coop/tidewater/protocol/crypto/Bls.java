package coop.tidewater.protocol.crypto;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import supranational.blst.P1;
import supranational.blst.P1_Affine;
import supranational.blst.P2;
import supranational.blst.P2_Affine;
import supranational.blst.Pairing;

/** BLS12-381 signatures in G1, under the standard proof-of-possession ciphersuite. */
public final class Bls {
    public static final String SIGNATURE_SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
    public static final String POSSESSION_SUITE = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

    private static final int MAX_CACHED_KEYS = 8192;

    /** Parsing a key costs a hundred times as much as adding it to a sum, and a roster's keys come up in every block. */
    private static final Map<BlsPublicKey, Optional<P2_Affine>> PARSED_KEYS = new ConcurrentHashMap<>();

    private static final P2_Affine MINUS_GENERATOR = P2.generator().neg().to_affine();

    private Bls() {}

    /** The sum, or empty if there is nothing to add or a share is not on the curve. It is not yet known to be valid. */
    public static Optional<BlsSignature> aggregate(List<BlsSignature> signatures) {
        return sumOf(signatures);
    }

    public static Optional<BlsSignature> aggregateShares(List<BlsShare> shares) {
        return sumOf(shares);
    }

    private static Optional<BlsSignature> sumOf(List<? extends FixedBytes> shares) {
        var sum = new P1();
        for (FixedBytes share : shares) {
            Optional<P1_Affine> point = parse(() -> new P1_Affine(share.bytes));
            if (point.isEmpty()) {
                return Optional.empty();
            }
            // Whether the point is in the group is checked once, on the sum, when that is verified.
            sum.add(point.get());
        }
        return shares.isEmpty()
                ? Optional.empty()
                : Optional.of(SignatureMemo.summed(BlsSignature.of(sum.compress()), shares));
    }

    /** Whether all these keys signed the message. Sound only for keys whose possession has been proved. */
    public static boolean verifies(List<BlsPublicKey> keys, Hash message, BlsSignature aggregate) {
        if (SignatureMemo.knows(aggregate, keys, message.bytes())) {
            return true;
        }
        var sum = new P2();
        for (BlsPublicKey key : keys) {
            Optional<P2_Affine> point = parsed(key);
            if (point.isEmpty()) {
                return false;
            }
            sum.add(point.get());
        }
        return !sum.is_inf() && holds(sum.to_affine(), message.bytes(), aggregate, SIGNATURE_SUITE);
    }

    public static boolean isPossessed(BlsPublicKey key, BlsSignature proof) {
        return parsed(key)
                .filter(point -> holds(point, key.bytes, proof, POSSESSION_SUITE))
                .isPresent();
    }

    /** @param key is known to be in the group, and not at infinity */
    private static boolean holds(P2_Affine key, byte[] message, BlsSignature signature, String suite) {
        return parse(() -> new P1_Affine(signature.bytes))
                .filter(point -> point.in_group() && !point.is_inf())
                .filter(point ->
                        pairsAlike(key, new P1().hash_to(message, suite).to_affine(), point))
                .isPresent();
    }

    /** The library's core_verify takes a fifth longer: it checks the key's group each time, and runs the two Miller loops apart. */
    private static boolean pairsAlike(P2_Affine key, P1_Affine message, P1_Affine signature) {
        var product = new Pairing(true, SIGNATURE_SUITE);
        product.raw_aggregate(key, message);
        product.raw_aggregate(MINUS_GENERATOR, signature);
        return product.as_fp12().final_exp().is_one();
    }

    private static Optional<P2_Affine> parsed(BlsPublicKey key) {
        if (PARSED_KEYS.size() >= MAX_CACHED_KEYS) {
            PARSED_KEYS.clear();
        }
        return PARSED_KEYS.computeIfAbsent(
                key, _ -> parse(() -> new P2_Affine(key.bytes)).filter(point -> point.in_group() && !point.is_inf()));
    }

    /** The library reports a bad encoding by a bare RuntimeException. */
    private static <T> Optional<T> parse(Supplier<T> parser) {
        try {
            return Optional.of(parser.get());
        } catch (RuntimeException badEncoding) {
            return Optional.empty();
        }
    }
}
