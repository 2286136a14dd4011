package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.relay.Relay;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelayShareTest {
    private static final int LIAR = 1;
    private static final int LAGGING = 2;
    private static final int RELAYED_PER_SECOND = 100;

    @Test
    void aLiarThatUsesUpTheShareLeavesALaggingPeerItsPart() throws IOException {
        try (var node = new ScriptedNode()) {
            var door = new OneThreadDoor(node, 10L * RELAYED_PER_SECOND * Relay.EXCHANGE_BYTES);
            for (int tenth = 0; tenth < 50; tenth++) {
                door.nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
                door.relay(LIAR, payments(node, LIAR, 30));
                door.relay(LAGGING, payments(node, LAGGING, 2));
                door.runUntilIdle();
            }

            assertThat(node.submitted.stream()
                            .filter(item -> Action.of(item.bytes()).signer() == LAGGING)
                            .count())
                    .isEqualTo(100);
            assertThat(node.submitted.size()).isBetween(4 * RELAYED_PER_SECOND, 5 * RELAYED_PER_SECOND);
        }
    }

    private static List<Request> payments(ScriptedNode node, long signer, int count) {
        return Stream.<Request>generate(
                        () -> new Request.Submit(node.payment(signer).toItem()))
                .limit(count)
                .toList();
    }
}
