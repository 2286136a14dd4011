package coop.tidewater.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Spans.Span;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SpansTest {
    @Test
    void quantilesAreOfWhatCameSinceAnEarlierCopy() {
        var spans = new Spans();
        LongStream.of(-5, 0, 100_000).forEach(millis -> spans.add(Span.ROUND, millis));
        var since = new Spans();
        since.add(spans, -1);
        LongStream.rangeClosed(1, 1_000).forEach(millis -> spans.add(Span.ROUND, millis));
        since.add(spans, 1);

        assertThat(since.millisAt(Span.ROUND, 0.5)).isEqualTo(500);
        assertThat(since.millisAt(Span.ROUND, 0.9)).isEqualTo(900);
        assertThat(since.sumMillisOf(Span.ROUND)).isEqualTo(500_500);
        assertThat(since.millisAt(Span.PUSHED, 0.99)).isZero();
    }
}
