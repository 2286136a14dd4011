package coop.tidewater.replica.dag;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.Tuning;
import org.junit.jupiter.api.Test;

/** One peer of ten pulls as much as the whole link could carry. */
class ServeQuotaTest {
    private static final int SEATS = 10;
    private static final int EVENT_BYTES = 10_000;
    private static final int SECONDS = 60;

    private final TestNode node = new TestNode(SEATS);
    private final ServeQuota quota = new ServeQuota(SEATS, node.link, node);

    @Test
    void itGetsAnEqualPart() {
        assertThat(servedShareOfTheLink(false, 0)).isBetween(0.09, 0.12);
    }

    @Test
    void andFarLessOfALinkThatIsCongested() {
        assertThat(servedShareOfTheLink(true, 0)).isPositive().isLessThan(0.05);
    }

    @Test
    void butNeverLessThanThePayloadOfAllSeatsNeeds() {
        assertThat(servedShareOfTheLink(true, 1.0 / Tuning.SERVED_TIMES_PAYLOAD))
                .isBetween(0.08, 0.12);
    }

    private double servedShareOfTheLink(boolean missesItsEchoes, double payloadShare) {
        long linkBytesPerSecond = node.link.configuredBytesPerSecond();
        double servedBytes = 0;
        while (node.nowMillis() < SECONDS * 1_000L) {
            node.pass(Tuning.SWEEP_MILLIS);
            node.link.sweep(missesItsEchoes);
            for (int seat = 0; seat < SEATS; seat++) {
                quota.sawPayload(
                        seat, (long) (payloadShare * linkBytesPerSecond * Tuning.SWEEP_MILLIS / 1_000 / SEATS));
            }
            quota.sweep();
            for (long asked = 0; asked < linkBytesPerSecond * Tuning.SWEEP_MILLIS / 1_000; asked += EVENT_BYTES) {
                servedBytes += quota.take(1, EVENT_BYTES, false) ? EVENT_BYTES : 0;
            }
        }
        return servedBytes / (SECONDS * linkBytesPerSecond);
    }
}
