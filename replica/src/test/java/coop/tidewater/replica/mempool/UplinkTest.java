package coop.tidewater.replica.mempool;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.Tempo;
import org.junit.jupiter.api.Test;

/** A third of 300 seats are down, and rounds have grown long. */
class UplinkTest {
    private static final int SEATS = 300;
    private static final int PEERS = 200;
    private static final int ROUND_MILLIS = 250;

    private final Uplink uplink;

    UplinkTest() {
        var node = new TestNode(SEATS);
        var tempo = new Tempo();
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

    private static long millisToUpload(long bytes) {
        return 1000 * bytes * PEERS / Pace.TARGET_UPLINK_BYTES_PER_SECOND;
    }
}
