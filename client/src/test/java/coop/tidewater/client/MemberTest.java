package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemberTest {
    /** If two were one action, both would get its receipt, and one payment would be made. */
    @Test
    void equalPaymentsThatAreSignedAtOnceWithOneNumberAreNotOneAction() {
        SigningKey key = SigningKey.generate();
        var payment = new Operation.Transfer(2, 1);

        assertThat(Stream.generate(() -> new Member(Hash.ZERO, 1, key, 7).sign(payment))
                        .limit(1_000)
                        .parallel()
                        .map(Action::id))
                .doesNotHaveDuplicates();
    }
}
