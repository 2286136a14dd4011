package coop.tidewater.replica.dag;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

class BudgetsTest {
    private static final int SEATS = 4;
    private static final int SPONSOR = 2;
    private static final Pace PACE = Pace.standard(SEATS);
    private static final CompactEvent FORK = CompactEvent.whole(Event.create(
            Hash.ZERO,
            EpochId.first(Hash.ZERO),
            new Slot(3, 1, 0),
            List.of(),
            0,
            Payload.EMPTY,
            _ -> Signature.of(new byte[Signature.BYTES])));

    private final TestNode node = new TestNode(SEATS);
    private final Budgets budgets =
            new Budgets(SEATS, PACE, new Slowdown(SEATS, 1, 0, PACE.eventMillis(), () -> 0), node);

    /** At the usual pace a minute would have thousands. */
    @Test
    void whileNoRoundIsDecidedASponsorPaysForFewMoreEventsEachTimeTheWaitDoubles() {
        spendAllForAMinute();
        assertThat(spendAllForAMinute()).isBetween(1, 2 * Tuning.EVENTS_PER_DOUBLING);
    }

    private int spendAllForAMinute() {
        int events = 0;
        for (int tenth = 0; tenth < 600; tenth++) {
            node.pass(100);
            for (; budgets.canSponsor(SPONSOR, false); events++) {
                budgets.paySponsored(SPONSOR, FORK);
            }
        }
        return events;
    }
}
