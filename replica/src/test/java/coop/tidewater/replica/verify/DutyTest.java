package coop.tidewater.replica.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DutyTest {
    private static final int SEATS = 300;
    private static final int WANTED = 106;

    private final Duty duty = new Duty(SEATS, WANTED);

    @Test
    void itStepsInForAsManyAsHaveDiedAndStepsBackWhenTheyReturn() {
        assertThat(coveredAfter(50, steps -> steps)).isEqualTo(WANTED);
        assertThat(coveredAfter(3, steps -> steps * 2 / 3)).isEqualTo(WANTED * 3 / 2);
        assertThat(coveredAfter(20, steps -> steps)).isEqualTo(WANTED);
    }

    @Test
    void neitherOneBadRoundNorSomeLateCreatorsMoveIt() {
        assertThat(coveredAfter(50, steps -> steps % 10 == 5 ? 1 : steps)).isEqualTo(WANTED);
        assertThat(coveredAfter(1, _ -> 1)).isEqualTo(WANTED);
    }

    @Test
    void withoutVouchersItCoversAll() {
        assertThat(coveredAfter(1, _ -> 1)).isEqualTo(SEATS);
    }

    private long coveredAfter(int rounds, IntUnaryOperator nearerVouchers) {
        for (int round = 0; round < rounds; round++) {
            IntStream.range(1, SEATS).forEach(steps -> duty.cameDue(steps, nearerVouchers.applyAsInt(steps)));
            duty.review();
        }
        return IntStream.range(0, SEATS).filter(duty::covers).count();
    }
}
