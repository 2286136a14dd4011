package coop.tidewater.migrate.v3.protocol.access;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrozenCollectedTest {
    private static final PublicKey KEY = PublicKey.of(new byte[PublicKey.BYTES]);
    private static final long MONTH = 684;

    @Test
    void toVersion2AMonthThatVersion1PaidStaysPaidUnderAnotherSpelling() {
        long spelt = Hash.of(new Encoder().text("Rent").varint(9)).first() >>> 40;
        var collected = new Collected(MONTH, List.of(spelt));
        Access ended = Access.of(KEY);
        Access standing = ended.carrying(new Motion.Grant(monthly("Rent")));

        assertThat(collected.mayHaveInVersion2(monthly("rent"), MONTH, ended)).isTrue();
        assertThat(collected.mayHaveInVersion2(monthly("rent"), MONTH, standing))
                .isTrue();
        assertThat(collected.mayHaveInVersion2(monthly("Gas"), MONTH, standing)).isFalse();
        assertThat(collected.mayHaveInVersion2(monthly("rent"), MONTH + 1, ended))
                .isFalse();
    }

    private static Mandate.Monthly monthly(String name) {
        return new Mandate.Monthly(KEY, name, 9, 30, MONTH);
    }
}
