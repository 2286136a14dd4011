package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.payments.PublicNames;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.claim.ClaimKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PublicNamesTest {
    @Test
    void manyPlainReferencesDoNotPushOutASettledRent() {
        Collected settled = new Collected(5, List.of((9 + 1L) << 26 | ClaimKey.markOf("Rent") >>> 40));
        List<Long> plain = IntStream.range(0, 100)
                .mapToObj(each -> ClaimKey.markOf("No. " + each))
                .toList();

        List<Long> listed = PublicNames.listed(plain, settled, 9);

        assertThat(listed).hasSize(SealedTransfer.MAX_NAMES);
        assertThat(settled.hasBesides(9, 5, listed)).isFalse();
    }
}
