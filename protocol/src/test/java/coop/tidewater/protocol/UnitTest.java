package coop.tidewater.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The forms that people write are in web/test/sheets/cases.json, which both languages read. */
class UnitTest {
    private static final Unit EUROS = Unit.named("EUR", 2);

    @Test
    void printsEveryDigit() {
        assertThat(EUROS.format(180_150)).isEqualTo("1,801.50 EUR");
        assertThat(EUROS.format(Long.MAX_VALUE)).isEqualTo("92,233,720,368,547,758.07 EUR");
        assertThat(EUROS.plain(-5)).isEqualTo("-0.05");
        assertThat(Unit.CREDITS.format(1)).isEqualTo("1 credit");
        assertThat(Unit.named("hour/hours", 0).format(2_000)).isEqualTo("2,000 hours");
    }

    @Test
    void readsBackWhatItWritesToFiles() {
        var dice = new SplittableRandom(1);
        for (int round = 0; round < 5_000; round++) {
            Unit unit = Unit.named("tide/tides", dice.nextInt(Unit.MAX_DECIMALS + 1));
            long amount = dice.nextLong() >> dice.nextInt(Long.SIZE);
            assertThat(unit.parse(unit.plain(amount))).isEqualTo(amount);
        }
    }

    @Test
    void whateverItReadsKeepsEveryDigit() {
        var dice = new SplittableRandom(2);
        String letters = "0001123599..,,' -()\u20ac$e";
        int read = 0;
        for (int round = 0; round < 30_000; round++) {
            String text = dice.ints(dice.nextInt(12), 0, letters.length())
                    .mapToObj(at -> letters.substring(at, at + 1))
                    .collect(Collectors.joining());
            try {
                assertThat(significantDigits(EUROS.plain(EUROS.parse(text))))
                        .as(text)
                        .isEqualTo(significantDigits(text));
                read++;
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageStartingWith("'");
            }
        }
        assertThat(read).isGreaterThan(1_000);
    }

    @Test
    void refusesWhatDoesNotFit() {
        assertThatThrownBy(() -> EUROS.parse("92233720368547758.08")).hasMessageContaining("too large");
    }

    private static String significantDigits(String text) {
        return text.replaceAll("\\D", "").replaceAll("^0+|0+$", "");
    }
}
