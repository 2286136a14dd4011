package coop.tidewater.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** A round trip passes when the encoder and the decoder change together. Bytes that a release has written must keep their meaning too. */
class PinnedEncodingsTest {
    @TestFactory
    Stream<DynamicTest> whatAReleaseWroteMeansTheSameAndIsWrittenTheSame() throws IOException {
        Map<String, PinnedEncoding> pins = PinnedEncoding.read();
        List<WireType> pinned =
                WireType.all().filter(type -> pins.containsKey(type.name())).toList();

        // The few others have left the live code, and only the frozen rules read them.
        assertThat(pinned).hasSizeGreaterThan(pins.size() * 9 / 10);
        return pinned.stream().map(type -> dynamicTest(type.name(), () -> check(type, pins.get(type.name()))));
    }

    private static void check(WireType type, PinnedEncoding pin) {
        for (String sample : pin.samples()) {
            assertThat(PinnedEncoding.encoded(type, PinnedEncoding.decoded(type, sample)))
                    .isEqualTo(sample);
        }
        assertThat(PinnedEncoding.meaningOf(type, pin.samples()))
                .as("the meaning of %s. If a field was only renamed, put this hash into encodings.tsv", type.name())
                .isEqualTo(pin.meaning());
    }
}
