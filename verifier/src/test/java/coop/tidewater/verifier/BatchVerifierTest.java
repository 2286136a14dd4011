package coop.tidewater.verifier;

import static coop.tidewater.protocol.crypto.Ed25519Verifier.ONE_BY_ONE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.verifier.CheckPrices.Price;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchVerifierTest {
    private static final CheckPrices WIDE =
            new CheckPrices(8, 49, new Price(175, 0), new Price(25, 8), new Price(95, 80), new Price(200, 8));

    /** Its lanes are slower than the library. */
    private static final CheckPrices NARROW =
            new CheckPrices(4, 49, new Price(210, 0), new Price(40, 20), new Price(100, 110), new Price(300, 14));

    @BeforeAll
    static void loadVectors() {
        assertThat(VectorModule.load()).isTrue();
    }

    private static BatchVerifier on(VectorUnit unit, CheckPrices prices) {
        unit.setPrices(Optional.of(prices));
        return new BatchVerifier(unit, List.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4, 8, 10, 13, 40, 129, 1024, 1025})
    void everyWayGivesTheLibrarysVerdicts(int count) {
        var unit = new VectorUnit();
        var second = new VectorUnit();
        second.setPrices(Optional.of(WIDE));
        for (int oneIn : new int[] {7, Math.max(1, count), Integer.MAX_VALUE}) {
            List<SignedMessage> batch = Signed.withForgeries(count, oneIn);

            assertThat(on(unit, WIDE).verify(batch))
                    .isEqualTo(ONE_BY_ONE.verify(batch))
                    .isEqualTo(new BatchVerifier(second, Signed.keysOf(batch.subList(0, count - count / 8)))
                            .verify(batch))
                    .isEqualTo(on(unit, NARROW).verify(batch));
        }
        assertThat(unit.hasBeenWrong() || second.hasBeenWrong()).isFalse();
        assertThat(unit.checkedCount() > 0).isEqualTo(count > 3);
        assertThat(second.checkedCount() > 0).isEqualTo(count > 0);
    }

    private static VectorUnit alwaysSaying(boolean verdict) {
        return new VectorUnit() {
            @Override
            boolean holdTogether(List<SignedMessage> batch) {
                return verdict;
            }

            @Override
            boolean[] holdByLane(List<SignedMessage> batch) {
                return holdEach(batch);
            }

            @Override
            boolean[] holdEach(List<SignedMessage> batch) {
                var verdicts = new boolean[batch.size()];
                Arrays.fill(verdicts, verdict);
                return verdicts;
            }
        };
    }

    @Test
    void vectorsThatRefuseWronglyAreOverruledAndNotUsedAgain() {
        VectorUnit unit = alwaysSaying(false);

        assertThat(on(unit, WIDE).verify(Signed.good(40))).containsOnly(true);
        assertThat(unit.hasBeenWrong()).isTrue();
        assertThat(on(unit, WIDE).goodBatchSize()).isOne();
    }

    @Test
    void soAreThoseThatThrow() {
        var unit = new VectorUnit() {
            @Override
            boolean holdTogether(List<SignedMessage> batch) {
                throw new IndexOutOfBoundsException();
            }
        };

        assertThat(on(unit, WIDE).verify(Signed.good(128))).containsOnly(true);
        assertThat(unit.hasBeenWrong()).isTrue();
    }

    @Test
    void thoseThatAcceptWronglyAreFoundByTheSample() {
        BatchVerifier verifier = on(alwaysSaying(true), WIDE);
        List<SignedMessage> forged = Signed.withForgeries(100, 1);
        int batches = 0;
        while (batches < 100 && verifier.verify(forged)[0]) {
            batches++;
        }

        assertThat(verifier.verify(forged)).containsOnly(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andBothByTheSelfTest(boolean verdict) {
        VectorUnit unit = alwaysSaying(verdict);

        assertThat(unit.test().join()).contains("one by one", "wrong");
        assertThat(unit.lanes()).isZero();
    }

    /** Adds up the prices of what it is asked. */
    private static final class Metered extends VectorUnit {
        long nanos;

        @Override
        boolean holdTogether(List<SignedMessage> batch) {
            nanos += WIDE.together(batch.size());
            return batch.stream().allMatch(Metered::isGood);
        }

        @Override
        boolean[] holdByLane(List<SignedMessage> batch) {
            nanos += WIDE.byLane(batch.size(), 0);
            int deal = Equations.MAX_ROWS * WIDE.lanes();
            return verdictsBy(batch, index -> index / deal * deal + index % WIDE.lanes());
        }

        @Override
        boolean[] holdEach(List<SignedMessage> batch) {
            nanos += WIDE.apart(batch.size());
            return verdictsBy(batch, index -> index);
        }

        private static boolean[] verdictsBy(List<SignedMessage> batch, IntUnaryOperator sumOf) {
            var spoilt = new BitSet();
            IntStream.range(0, batch.size())
                    .filter(index -> !isGood(batch.get(index)))
                    .map(sumOf)
                    .forEach(spoilt::set);
            var verdicts = new boolean[batch.size()];
            IntStream.range(0, batch.size()).forEach(index -> verdicts[index] = !spoilt.get(sumOf.applyAsInt(index)));
            return verdicts;
        }

        private static boolean isGood(SignedMessage signed) {
            return signed.message().length > 1;
        }

        long nanosEach(BatchVerifier verifier, List<SignedMessage> batch) {
            int batches = 100;
            nanos = 0;
            repeat(batches, () -> verifier.verify(batch));
            return nanos / batches;
        }
    }

    @Test
    void poisonWastesLittleAndIsForgottenOnceItEnds() {
        var unit = new Metered();
        BatchVerifier verifier = on(unit, WIDE);
        List<SignedMessage> good = Signed.good(128);

        assertThat(unit.nanosEach(verifier, good)).isEqualTo(WIDE.together(128));
        assertThat(unit.nanosEach(verifier, Signed.withForgeries(128, 128))).isLessThan(WIDE.together(128) * 3 / 2);
        assertThat(unit.nanosEach(verifier, Signed.withForgeries(128, 7))).isLessThan(WIDE.apart(128) * 21 / 20);

        unit.nanosEach(verifier, good);
        assertThat(unit.nanosEach(verifier, good)).isEqualTo(WIDE.together(128));
        assertThat(unit.hasBeenWrong()).isFalse();
    }

    private static void repeat(int times, Runnable step) {
        for (int time = 0; time < times; time++) {
            step.run();
        }
    }
}
