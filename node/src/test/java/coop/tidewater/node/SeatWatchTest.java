package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.SeatHealth;
import coop.tidewater.node.metrics.SeatWatch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SeatWatchTest {
    private long nowMillis;
    private final SeatWatch watch = new SeatWatch(0, () -> nowMillis);

    /** A block a second, which each seat signs that long into the second. */
    private List<SeatHealth> findingsWhen(Map<Integer, Integer> signsAfterMillis) {
        watch.follow(List.of(0, 1, 2, 3));
        for (long height = 1; height < 30; height++) {
            for (var signer : signsAfterMillis.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .toList()) {
                nowMillis = 1_000 * height + signer.getValue();
                watch.signed(signer.getKey(), height);
            }
            watch.certified(height);
        }
        return watch.findings();
    }

    @Test
    void slowSeatsAreNamedEvenIfEveryCertificateWaitsForThem() {
        assertThat(findingsWhen(Map.of(0, 0, 1, 10, 2, 610, 3, 810)))
                .filteredOn(SeatHealth::isSlow)
                .containsExactly(new SeatHealth(3, 800, 0), new SeatHealth(2, 600, 0));
    }

    @Test
    void aSeatThatDoesNotSignComesFirst() {
        assertThat(findingsWhen(Map.of(0, 0, 2, 10, 3, 900))).first().isEqualTo(new SeatHealth(1, 0, 1));
    }

    @Test
    void aLiarThatSignsEarlyMakesNobodyLate() {
        assertThat(findingsWhen(Map.of(3, 0, 0, 900, 1, 910, 2, 920)))
                .hasSize(4)
                .noneMatch(SeatHealth::isSlow);
    }
}
