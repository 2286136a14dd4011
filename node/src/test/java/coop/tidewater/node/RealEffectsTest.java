package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.snapshot.Donor;
import coop.tidewater.node.runtime.RealEffects;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class RealEffectsTest {
    private static final Message.Request REQUEST = new Message.AskChains(Long.MAX_VALUE, 0);

    @Test
    void aRequestThatLeadsAReadOutOfRangeIsRefused() {
        assertThat(RealEffects.answer(1, REQUEST, donorThatThrows(new IndexOutOfBoundsException())))
                .isEmpty();
    }

    @Test
    void aFailingDiskStillHaltsTheNode() {
        var failure = new UncheckedIOException(new IOException("Input/output error"));

        assertThatThrownBy(() -> RealEffects.answer(1, REQUEST, donorThatThrows(failure)))
                .isSameAs(failure);
    }

    private static Donor donorThatThrows(RuntimeException failure) {
        return (Donor) Proxy.newProxyInstance(Donor.class.getClassLoader(), new Class<?>[] {Donor.class}, (_, _, _) -> {
            throw failure;
        });
    }
}
