package coop.tidewater.lab.signatures;

import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsPublicKey;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.verifier.BatchVerifier;
import coop.tidewater.verifier.VectorUnit;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times the verifier as a node uses it, in turn with the library. */
final class VerifierTimes {
    private static final int[] BATCH_SIZES = {1, 2, 4, 8, 16, 32, 64, 128, 384, 768};
    private static final int PER_PASS = 1536;
    private static final int SEATS = 300;
    private static final int PASSES = 5;

    private static final int BLS_PASSES = 201;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final String ROW = "%5s" + " %16s".repeat(5) + "%n";

    private VerifierTimes() {}

    static void print(long seed, PrintWriter out) {
        out.println(VectorUnit.OF_THIS_PROCESS.test().join());
        var specimens = new SignatureSpecimens(new SplittableRandom(seed));
        List<SignedMessage> good = Stream.generate(
                        () -> specimens.next(SignatureSpecimens.Kind.PLAIN).getFirst())
                .limit(PER_PASS)
                .toList();
        List<SignedMessage> bySeats = IntStream.range(0, PER_PASS)
                .mapToObj(index -> good.get(index % SEATS))
                .toList();
        var ofSeats = new BatchVerifier(
                good.subList(0, SEATS).stream().map(SignedMessage::key).toList());
        out.printf(
                "Microseconds of processor time a signature, the library's in brackets; medians of %d passes%n",
                PASSES);
        out.printf(ROW, "batch", "all good", "1 in 200 bad", "one bad", "all bad", "300 known keys");
        for (int size : BATCH_SIZES) {
            out.printf(
                    ROW,
                    size,
                    time(new BatchVerifier(), good, size),
                    time(new BatchVerifier(), forged(good, 200), size),
                    time(new BatchVerifier(), forged(good, size), size),
                    time(new BatchVerifier(), forged(good, 1), size),
                    time(ofSeats, bySeats, size));
            out.flush();
        }
        printBls(out);
    }

    private static void printBls(PrintWriter out) {
        List<BlsSecretKey> signers =
                Stream.generate(BlsSecretKey::generate).limit(2 * SEATS / 3 + 1).toList();
        List<BlsPublicKey> keys = signers.stream().map(BlsSecretKey::publicKey).toList();
        List<BlsShare> shares =
                signers.stream().map(signer -> signer.signShare(Hash.ZERO)).toList();
        for (int count : List.of(1, signers.size())) {
            BlsSignature sum = Bls.aggregateShares(shares.subList(0, count)).orElseThrow();
            var nanos = new long[BLS_PASSES];
            for (int pass = 0; pass < BLS_PASSES; pass++) {
                long startNanos = threadNanos();
                if (!Bls.verifies(keys.subList(0, count), Hash.ZERO, sum)) {
                    throw new IllegalStateException("a good BLS signature was refused");
                }
                nanos[pass] = threadNanos() - startNanos;
            }
            Arrays.sort(nanos);
            out.printf("A BLS signature by %d: %d%n", count, nanos[BLS_PASSES / 2] / 1000);
        }
    }

    private static long threadNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    private static List<SignedMessage> forged(List<SignedMessage> good, int oneIn) {
        var all = new ArrayList<>(good);
        for (int index = 0; index < all.size(); index += oneIn) {
            SignedMessage victim = all.get(index);
            byte[] longer = Arrays.copyOf(victim.message(), victim.message().length + 1);
            all.set(index, new SignedMessage(victim.key(), longer, victim.signature()));
        }
        return all;
    }

    private static String time(BatchVerifier verifier, List<SignedMessage> all, int size) {
        List<Ed25519Verifier> verifiers = List.of(verifier, Ed25519Verifier.ONE_BY_ONE);
        var micros = new double[verifiers.size()][PASSES];
        for (int pass = 0; pass < PASSES; pass++) {
            for (int which = 0; which < verifiers.size(); which++) {
                long startNanos = threadNanos();
                for (int first = 0; first < all.size(); first += size) {
                    verifiers.get(which).verify(all.subList(first, first + size));
                }
                micros[which][pass] = (threadNanos() - startNanos) / 1e3 / all.size();
            }
        }
        Arrays.stream(micros).forEach(Arrays::sort);
        return "%.1f (%.1f)".formatted(micros[0][PASSES / 2], micros[1][PASSES / 2]);
    }
}
