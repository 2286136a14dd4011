package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.DebtJudge.Cause;
import coop.tidewater.protocol.Version;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ledger pays what the {@link DebtModel} says is owed, and no more. {@code -Dseeds=N -DfirstSeed=N} runs other seeds. */
class DebtModelTest {
    private static final int STEPS = 300;

    private final Set<String> seen = ConcurrentHashMap.newKeySet();

    @Test
    void theLedgerAgreesWithTheModel() {
        long first = Long.getLong("firstSeed", 0);
        Map<Cause, List<Long>> cutShort = new ConcurrentSkipListMap<>();
        LongStream.range(first, first + Long.getLong("seeds", 200))
                .parallel()
                .forEach(seed -> openBugIn(seed)
                        .ifPresent(bug -> cutShort.computeIfAbsent(bug, _ -> new CopyOnWriteArrayList<>())
                                .add(seed)));

        if (Boolean.getBoolean("tell")) {
            cutShort.forEach((bug, seeds) -> System.out.println(bug + " " + seeds.size() + " " + seeds));
        }
        assertThat(seen)
                .containsAll(Stream.of(
                                "transfer sealed request link row approval allowance collect grant confirm cancel BILL ACCEPT DECLINE FORGIVE REFUND RotateKey KeepOnly Revoke"
                                        .split(" "))
                        .map(deed -> deed + " DONE")
                        .toList())
                .contains(
                        "collect PAYER_SHORT",
                        "collect MANDATE_HELD",
                        "request CANNOT_TELL",
                        "row ALREADY_PAID",
                        "transfer OVER_BUDGET",
                        "months added up",
                        "a crowded block");
    }

    @Test
    void itFindsTheWrongPaymentsOfVersion2() {
        assertThat(LongStream.range(0, 200)
                        .parallel()
                        .mapToObj(seed -> disagreement(() -> live(new DebtLife(seed, Version.SECOND, seen::add))))
                        .flatMap(Optional::stream))
                .anyMatch(what -> what.startsWith("transfer got DONE"))
                .anyMatch(what -> what.startsWith("row got ALREADY_PAID, and the model expects [DONE"));
    }

    @Test
    void aMonthThatBouncedStaysOwedThoughTheQuotaIsFull() {
        assertThat(openBugIn(596)).isEmpty();
    }

    @Test
    void anOwedMonthOfAHeldRentCanBeForgivenThoughTheQuotaWasFull() {
        assertThat(openBugIn(560)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "bug-model-3: a sealed payment ignores version 2's marks",
            withExceptions = AssertionError.class)
    void aSealedPaymentDoesNotPayAMonthOfVersion2Again() {
        assertThat(openBugIn(123)).isEmpty();
    }

    /** A life ends at its first disagreement. Any but an open bug's fails the test. */
    private Optional<Cause> openBugIn(long seed) {
        try {
            live(seed % 3 == 0 ? upgraded(seed, STEPS / 3) : new DebtLife(seed, Version.THIRD, seen::add));
            return Optional.empty();
        } catch (RuntimeException | AssertionError e) {
            if (e instanceof DebtJudge.Disagreement found && found.likelyCause != Cause.UNKNOWN) {
                return Optional.of(found.likelyCause);
            }
            throw new AssertionError("seed " + seed, e);
        }
    }

    /** It has lived under version 2 for so many steps, or until just before that version's first wrong answer. */
    static DebtLife upgraded(long seed, int steps) {
        var life = new DebtLife(seed, Version.SECOND, _ -> {});
        for (int step = 0; step < steps; step++) {
            if (disagreement(life::calmStep).isPresent()) {
                return upgraded(seed, step);
            }
        }
        life.upgrade();
        return life;
    }

    private static void live(DebtLife life) {
        IntStream.range(0, STEPS).forEach(_ -> life.step());
    }

    private static Optional<String> disagreement(Runnable steps) {
        try {
            steps.run();
            return Optional.empty();
        } catch (DebtJudge.Disagreement e) {
            return e.getMessage().lines().findFirst();
        }
    }
}
