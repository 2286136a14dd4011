package coop.tidewater.verifier;

import static coop.tidewater.protocol.crypto.Ed25519Verifier.ONE_BY_ONE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.SignedMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchVerifierTest {
    private static final CheckPrices WIDE = new CheckPrices(8, 49, 175, 200, 8);

    /** Its lanes are slower than the library. */
    private static final CheckPrices NARROW = new CheckPrices(4, 49, 210, 300, 14);

    @BeforeAll
    static void loadVectors() {
        assertThat(VectorModule.load()).isTrue();
    }

    private static BatchVerifier on(VectorUnit unit, CheckPrices prices) {
        unit.setPrices(Optional.of(prices));
        return new BatchVerifier(unit, List.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4, 8, 10, 13, 40, 512, 513, 1030})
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
        assertThat(second.checkedCount() > 0).isEqualTo(count > 2);
    }

    private static VectorUnit alwaysSaying(boolean verdict) {
        return new VectorUnit() {
            @Override
            boolean holdTogether(List<SignedMessage> batch) {
                return verdict;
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

        assertThat(on(unit, WIDE).verify(Signed.good(16))).containsOnly(true);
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

    @Test
    void poisonWastesNoMoreThanBatchesHaveSavedAndIsForgottenOnceItEnds() {
        List<SignedMessage> good = Signed.good(32);
        List<SignedMessage> poisoned = Signed.withForgeries(32, 32);
        var unit = new VectorUnit() {
            long jointEquations;

            @Override
            boolean holdTogether(List<SignedMessage> batch) {
                jointEquations++;
                return batch.equals(good);
            }
        };
        BatchVerifier verifier = on(unit, NARROW);

        repeat(300, () -> verifier.verify(poisoned));
        assertThat(unit.jointEquations * NARROW.together(32)).isBetween(NARROW.byLibrary(1000), NARROW.byLibrary(1100));

        repeat(150, () -> verifier.verify(good));
        unit.jointEquations = 0;
        repeat(10, () -> verifier.verify(good));
        assertThat(unit.jointEquations).isEqualTo(10);
    }

    private static void repeat(int times, Runnable step) {
        for (int time = 0; time < times; time++) {
            step.run();
        }
    }
}
