package coop.tidewater.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.wire.Decoder;
import org.junit.jupiter.api.Test;

class CommonSuffixTest {
    private static final int BYTES = 40;

    @Test
    void endsAtTheLastDifferenceOrAtTheShorterInputsBeginning() {
        for (int length = 0; length <= BYTES; length++) {
            for (int alike = 0; alike < BYTES; alike++) {
                var changed = new byte[BYTES + 3];
                changed[BYTES - 1 - alike] = (byte) (1 << alike % Byte.SIZE);

                assertThat(new Decoder(new byte[BYTES + 1], 1, length).commonSuffix(new Decoder(changed, 0, BYTES)))
                        .isEqualTo(Math.min(length, alike));
            }
        }
    }
}
