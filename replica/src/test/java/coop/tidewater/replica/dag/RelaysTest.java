package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.TestNode;
import org.junit.jupiter.api.Test;

class RelaysTest {
    private final TestNode node = new TestNode(4);
    private final Relays relays = new Relays(4, node);

    /** In rounds of 550 ms real nodes had 35 relays a second begun for them, of events that came anyway. */
    @Test
    void aCreatorIsSilentOnlyIfRoundsHavePassedAsWellAsTime() {
        relays.heardFrom(inRound(10));
        assertThat(relays.shouldAskAfter(inRound(13))).isFalse();

        node.pass(SLOW_MILLIS);

        assertThat(relays.shouldAskAfter(inRound(11))).isFalse();
        assertThat(relays.shouldAskAfter(inRound(13))).isTrue();
    }

    @Test
    void aRelayOutlivesItsEpoch() {
        relays.lease(1, 2);
        relays.lease(3, 2);
        var next = new Relays(3, node);

        next.inheritFrom(relays, creator -> creator == 3 ? 2 : -1);

        assertThat(next.listenersOf(1)).isEmpty();
        assertThat(next.listenersOf(2)).containsExactly(2);
        node.pass(SLOW_MILLIS + 1);
        assertThat(next.listenersOf(2)).isEmpty();
    }

    private static EventRef inRound(long round) {
        return new EventRef(new Slot(1, round, 0), Hash.ZERO);
    }
}
