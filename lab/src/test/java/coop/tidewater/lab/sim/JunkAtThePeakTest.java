package coop.tidewater.lab.sim;

import static coop.tidewater.lab.sim.JunkCarrier.paymentsBy;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.wire.EventLimits;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As many as may lie fill an event in every round with one well signed payment. */
class JunkAtThePeakTest {
    /** Junk under a member's key may use up a number that the member is waiting to use. */
    private static final long NO_SUCH_ACCOUNT = 1_000_000;

    @Test
    @Tag("long")
    void receiptsGoOnMeanwhile() {
        receiptsGoOn(() -> 0);
    }

    /** All have one number, which only the ledger can tell. */
    @Test
    @Tag("long")
    void alsoIfNoTwoAreAlike() {
        receiptsGoOn(new AtomicLong()::incrementAndGet);
    }

    @Tag("long")
    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void theWaitIsNotTwiceThatWithEmptyEvents(int seats) {
        Function<Hash, Item> junk = paymentsBy(NO_SUCH_ACCOUNT, new AtomicLong()::incrementAndGet);

        assertThat(medianMillis(seats, EventLimits.maxPayloadBytes(seats), junk))
                .isLessThan(2 * medianMillis(seats, 0, junk));
    }

    private static void receiptsGoOn(LongSupplier serials) {
        assertThat(medianMillis(4, EventLimits.maxPayloadBytes(4), paymentsBy(0, serials)))
                .isLessThan(2_000);
    }

    private static double medianMillis(int seats, int junkBytes, Function<Hash, Item> nextItem) {
        int honest = seats - (seats - 1) / 3;
        List<Integer> liars = IntStream.range(honest, seats).boxed().toList();
        Result result = new Script(seats)
                .atThePeak()
                .withoutSuspension()
                .during(
                        3,
                        19,
                        new SimFault.Lie(
                                liars,
                                liar -> new JunkCarrier(liar, honest, junkBytes, nextItem, new AtomicReference<>())))
                .run(19);

        assertThat(result.violations()).isEmpty();
        return result.waits().millisAt(50);
    }
}
