package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A tenant writes down many months to come, and then repeats an action that looks at that rent. Allocation stands for the work. */
class WrittenMonthsTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long TENANT = 4;
    private static final int MONTHS = 90;
    private static final long WITH_ONE = 5;
    private static final long WITH_MANY = 6;

    private final Town town = new Town();
    private final Ledger ledger = town.open();

    @Test
    void aRowReadsNoMonthThatHasNotBegun() {
        assertCostsTheSame(landlord ->
                town.action(TENANT, new PaymentRun("r", List.of(new Operation.Transfer(landlord, 1_000))).batch(0)));
    }

    @Test
    void norDoesAReferenceThatStandsForALongName() {
        String reference = "r…#" + HexFormat.of().toHexDigits(ClaimKey.markOf("r"));
        assertCostsTheSame(landlord -> town.action(TENANT, new Operation.Transfer(landlord, 1_000, reference)));
    }

    @Test
    void norDoesAnOfferOfThatRent() {
        RentChange offer = RentChange.offer(TENANT, new RentOffer("r", 5, 40, Claim.LAST_DAY));
        assertCostsTheSame(landlord -> town.action(landlord, new ChangeRent(landlord, offer)));
    }

    private void assertCostsTheSame(LongFunction<Action> withLandlord) {
        writeMonths(WITH_ONE, 1);
        writeMonths(WITH_MANY, MONTHS);
        var _ = allocatedFor(() -> withLandlord.apply(WITH_ONE));

        long withMany = allocatedFor(() -> withLandlord.apply(WITH_MANY));

        assertThat(withMany).isLessThan(allocatedFor(() -> withLandlord.apply(WITH_ONE)) * 5 / 2);
    }

    private void writeMonths(long landlord, int months) {
        for (long month = 10; month < 10 + months; month++) {
            var rent = new Mandate.Monthly(Town.keyOf(TENANT).publicKey(), "r", landlord, 2, month);
            for (Operation step : List.of(
                    new Operation.Vote(TENANT, new Motion.Grant(rent)),
                    new Operation.PayDebt(TENANT, new Debt.Month(landlord, "r", month), 0, 1, false),
                    new Operation.Vote(TENANT, new Motion.Cancel("r")))) {
                assertThat(town.perform(ledger, TENANT, step).verdict()).isEqualTo(Verdict.DONE);
            }
        }
    }

    private long allocatedFor(Supplier<Action> action) {
        List<Action> repeats = Stream.generate(action).limit(100).toList();
        long before = THREADS.getCurrentThreadAllocatedBytes();
        var block = town.applyUnchecked(ledger, repeats);
        long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
        ledger.certify(Town.certified(block));
        assertThat(block.header().actionCount()).isGreaterThanOrEqualTo(repeats.size());
        return allocated;
    }
}
