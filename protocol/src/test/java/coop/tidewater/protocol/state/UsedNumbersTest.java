package coop.tidewater.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HashSet;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UsedNumbersTest {
    @Test
    void equalsAPlainSetInAnyOrder() {
        var random = new Random(1);
        var plain = new HashSet<Long>();
        UsedNumbers used = UsedNumbers.none();
        for (int i = 0; i < 5_000; i++) {
            long number = random.nextInt(500);
            assertThat(used.use(number))
                    .isEqualTo(plain.contains(number) ? UsedNumbers.Use.USED : UsedNumbers.Use.FREE);
            if (plain.add(number)) {
                used.add(number);
                used = throughBytes(used);
            }
        }
        assertThat(used.rangeCount()).isEqualTo(1);
        assertThat(used.next()).isEqualTo(500);
    }

    @Test
    void atTheBoundTheLowestNumbersAreRetiredAndNoneComesFreeAgain() {
        UsedNumbers used = UsedNumbers.none();
        LongStream.range(0, UsedNumbers.MAX_RANGES).forEach(i -> used.add(2 * i + 1));
        assertThat(used.use(0)).isEqualTo(UsedNumbers.Use.FREE);

        used.add(Action.MAX_NUMBER);
        assertThat(used.rangeCount()).isEqualTo(UsedNumbers.MAX_RANGES);
        assertThat(LongStream.range(0, 4).mapToObj(used::use))
                .containsExactly(
                        UsedNumbers.Use.RETIRED, UsedNumbers.Use.RETIRED, UsedNumbers.Use.FREE, UsedNumbers.Use.USED);
        used.add(2);
        assertThat(throughBytes(used)).isEqualTo(used);
    }

    private static UsedNumbers throughBytes(UsedNumbers used) {
        var out = new Encoder();
        used.encode(out);
        return Decoder.whole(out.toBytes(), UsedNumbers::decode);
    }
}
