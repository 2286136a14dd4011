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
        // As version 3 noted that "Rent" to account 9 was settled for month 5.
        var settled = new Collected(5, List.of(687_358_249L));
        List<Long> plain = IntStream.range(0, 100)
                .mapToObj(each -> ClaimKey.markOf("No. " + each))
                .toList();

        List<Long> listed = PublicNames.listed(plain, settled, 9);

        assertThat(listed).hasSize(SealedTransfer.MAX_NAMES);
        assertThat(settled.hasBesides(9, 5, listed)).isFalse();
    }
}
