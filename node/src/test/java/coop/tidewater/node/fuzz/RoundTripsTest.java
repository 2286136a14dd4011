package coop.tidewater.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every record of the state, entry of a tree and message decodes to what was encoded. A decoder may refuse a value that no rule would
 * make, and say why. It may never take it for another, nor lose its place in the bytes.
 */
class RoundTripsTest {
    private static final int VALUES = 300;
    private static final List<String> LOST_ITS_PLACE = List.of("the input ends too soon", "there are bytes left over");

    @ParameterizedTest
    @MethodSource("coop.tidewater.node.fuzz.WireType#all")
    void whatIsDecodedIsWhatWasEncoded(WireType type) {
        var values = new RandomValues(type.name().hashCode());
        int read = 0;
        for (int left = VALUES; left > 0; left--) {
            var out = new Encoder();
            Object value;
            try {
                value = values.of(type.type());
                type.encode().accept(value, out);
            } catch (RandomValues.Unfit | IllegalArgumentException | MalformedException refused) {
                continue;
            }
            try {
                Object decoded = Decoder.whole(out.toBytes(), type.decode());
                if (!decoded.equals(value)) {
                    assertThat(decoded).usingRecursiveComparison().isEqualTo(value);
                }
                read++;
            } catch (MalformedException refused) {
                assertThat(refused.getMessage()).as("%s", value).isNotIn(LOST_ITS_PLACE);
            }
        }
        assertThat(read).as("values of %s that were read back", type.name()).isPositive();
    }
}
