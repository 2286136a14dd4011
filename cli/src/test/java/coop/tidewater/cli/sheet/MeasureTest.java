package coop.tidewater.cli.sheet;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MeasureTest {
    private static final List<String> PIECES = List.of(
            "0", "7", "30", "250", ".", ",", ":", " ", "\u00a0", "-", "\u2212", "(", ")", "/", "%", "$", "\u20ac",
            "\u00a2", "h", "m", "ft", "Rs", "hours", "k", "e", "\u00b2", "\u00bd", "\u0663", "\n", "\ud83d");

    /** What is taken for the label holds no digit but an area's or a volume's, and no sign. */
    @Test
    void noPartOfANumberIsDropped() {
        var random = new SplittableRandom(1);
        int labelled = 0;
        for (int left = 200_000; left > 0; left--) {
            String written = Stream.generate(() -> PIECES.get(random.nextInt(PIECES.size())))
                    .limit(random.nextInt(1, 7))
                    .collect(joining());
            Measure measure = Measure.of(written);
            if (!measure.label().equals("h:mm")) {
                assertThat(digitsAndSigns(written))
                        .as(written)
                        .isEqualTo(digitsAndSigns(measure.number()) + exponentOf(written, measure));
                labelled += measure.label().isEmpty() ? 0 : 1;
            }
        }
        assertThat(labelled).isGreaterThan(10_000);
    }

    private static String digitsAndSigns(String text) {
        return text.replaceAll("[^\\p{N}\\-\u2212()]", "");
    }

    private static String exponentOf(String written, Measure measure) {
        return measure.label().matches(".*(m|ft)[23]") ? written.substring(written.length() - 1) : "";
    }
}
