package coop.tidewater.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.Item;
import org.junit.jupiter.api.Test;

class ForgerTest {
    /** Seed 10101983. */
    @Test
    void anItemWithoutASignatureIsForgedAsItIs() {
        var empty = new Item(new byte[0]);

        assertThat(Forger.withBadSignature(empty)).isEqualTo(empty);
    }
}
