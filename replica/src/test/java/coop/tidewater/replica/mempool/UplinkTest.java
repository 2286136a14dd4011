package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.Tempo;
import coop.tidewater.replica.wire.EventLimits;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A third of 300 seats are down, and rounds have grown long. */
class UplinkTest {
    private static final int SEATS = 300;
    private static final int PEERS = 200;
    private static final int ROUND_MILLIS = 250;

    private final Tempo tempo = new Tempo();
    private final TestNode node = new TestNode(SEATS);
    private final Uplink uplink;

    UplinkTest() {
        tempo.keep(Pace.standard(SEATS), SEATS);
        tempo.sawRoundLast(ROUND_MILLIS);
        uplink = new Uplink(node.sendQueue, tempo, node);
        uplink.pushesTo(PEERS, PEERS);
    }

    @Test
    void noEventTakesAThirdOfSuchARoundToUpload() {
        long keptBytes = uplink.roomBytes() / 2;
        uplink.holds(keptBytes, false);

        assertThat(millisToUpload(uplink.roomBytes())).isBetween(50L, ROUND_MILLIS / 3L);
        assertThat(millisToUpload(keptBytes + uplink.hospitableBytes())).isBetween(50L, ROUND_MILLIS / 3L);
    }

    @Test
    void butABacklogGetsMostOfTheLink() {
        uplink.holds(0, true);

        assertThat(millisToUpload(uplink.roomBytes())).isGreaterThan(ROUND_MILLIS / 2);
    }

    @Test
    void aRoundThatDragsOnMakesRoomForTheActionsThatItBrings() {
        uplink.spend(0);
        long usualBytes = uplink.hospitableBytes();

        node.pass(2 * ROUND_MILLIS);

        assertThat(uplink.hospitableBytes()).isCloseTo(2 * usualBytes, withinPercentage(1));
    }

    @Test
    void aNodeThatHoldsUpTheRoundsCarriesLittle() {
        long usualBytes = uplink.roomBytes();

        tempo.sawOwnEventLate(ROUND_MILLIS / 2);

        assertThat(uplink.roomBytes()).isBetween(1L, usualBytes / 4);
        assertThat(uplink.hospitableBytes()).isLessThan(usualBytes / 4);
        assertThat(uplink.comfortableBytes()).isLessThan(uplink.comfortableBytesOfPeer() / 4);
    }

    @Test
    void soDoesOneWhoseLinkLagsUnlessItsPeersHaveNoRoomEither() {
        long usualBytes = uplink.roomBytes();

        node.pass(SLOW_MILLIS);

        assertThat(uplink.roomBytes()).isBetween(1L, usualBytes / 3);
        uplink.holds(0, true);
        assertThat(uplink.roomBytes()).isGreaterThan(usualBytes);
    }

    @Test
    void aPeerWhoseEventsHoldAllThatTheyMayIsFullThoughItsLinkIsNot() {
        tempo.sawRoundLast(1_000);
        tempo.sawRoundLast(1_000);
        int mostBytes = EventLimits.maxPayloadBytes(SEATS);
        uplink.mayCarry(mostBytes);

        node.pass(1_000);
        for (int creator = 0; creator < PEERS / 2; creator++) {
            uplink.sawPayload(Payload.of(Collections.nCopies(mostBytes >> 10, new Item(new byte[1_022]))));
        }

        assertThat(uplink.fullness()).isGreaterThan(1);
        assertThat(uplink.isFull(mostBytes + 1)).isTrue();
    }

    private static long millisToUpload(long bytes) {
        return 1000 * bytes * PEERS / Pace.TARGET_UPLINK_BYTES_PER_SECOND;
    }
}
