package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import coop.tidewater.protocol.Version;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The ledger pays what the {@link DebtModel} says is owed, and no more. {@code -Dseeds=N -DfirstSeed=N} runs other seeds. */
class DebtModelTest {
    private static final int STEPS = 300;

    private final Set<String> seen = ConcurrentHashMap.newKeySet();

    @Test
    void version4AgreesWithTheModelAndNeverSaysThatItCannotTell() {
        seeds().forEach(seed -> agreesIn(seed, () -> new DebtLife(seed, Version.FOURTH, seen::add)));

        assertThat(seen)
                .containsAll(Stream.of("Invoice", "Refund", "Month", "Request", "request", "link", "row", "collect")
                        .map(deed -> deed + " DONE")
                        .toList())
                .contains(
                        "Invoice PAID_MEANWHILE",
                        "Month PAID_MEANWHILE",
                        "Month ALREADY_PAID",
                        "Request ALREADY_PAID",
                        "Request REQUEST_TOO_OLD",
                        "Request OVER_BUDGET",
                        "months kept without room")
                .noneMatch(what -> what.endsWith("CANNOT_TELL"));
    }

    @Test
    void soDoesVersion5AfterIt() {
        seeds().filter(seed -> seed % 2 == 0)
                .forEach(seed -> agreesIn(seed, () -> {
                    var life = new DebtLife(seed, Version.FOURTH, _ -> {});
                    IntStream.range(0, STEPS / 3).forEach(_ -> life.step());
                    life.upgrade(Version.FIFTH);
                    return life;
                }));
    }

    @Test
    void alsoAfterAnUpgradeFromEachOlderVersion() {
        // The further seeds each found a mistake, which the journal describes.
        LongStream.concat(
                        seeds(),
                        LongStream.of(9_002_548, 9_009_730, 9_002_307, 9_000_527, 9_007_775, 11_001_689, 11_006_777))
                .forEach(seed -> agreesIn(seed, () -> {
                    int founding = seed % 2 == 0 ? Version.THIRD : seed % 4 == 1 ? Version.SECOND : Version.FIRST;
                    DebtLife life = founding == Version.THIRD
                            ? new DebtLife(seed, founding, _ -> {})
                            : calmLife(
                                    seed,
                                    founding,
                                    founding == Version.FIRST ? (int) (seed % 5) * 5 : STEPS / 3,
                                    Set.of());
                    if (founding == Version.THIRD || seed % 3 == 0) {
                        if (founding != Version.THIRD) {
                            life.upgrade(Version.THIRD);
                        }
                        IntStream.range(0, STEPS / 2).forEach(_ -> life.step());
                    }
                    life.upgrade(Version.FOURTH);
                    return life;
                }));
    }

    @Test
    void andInNarrowAndForgetfulTownsOfVersion4() {
        seeds().forEach(seed -> {
            var life = new DebtLife(seed, Version.FOURTH, seen::add);
            Runnable step = seed % 2 == 0 ? life::narrowStep : life::forgetfulStep;
            assertThatCode(() -> IntStream.range(0, STEPS).forEach(_ -> step.run()))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        });
    }

    @Test
    void version3AgreesWithTheModel() {
        seeds().forEach(this::agreesIn);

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
    void alsoAfterTheMoveFromVersion1() {
        seeds().filter(seed -> seed % 4 == 0)
                .forEach(seed -> agreesIn(seed, () -> upgraded(seed, Version.FIRST, (int) (seed % 5) * 5)));
    }

    @Test
    void itFindsTheWrongPaymentsOfVersion2() {
        assertThat(LongStream.range(0, 200)
                        .parallel()
                        .mapToObj(seed -> disagreement(() -> live(inVersion2(seed))))
                        .flatMap(Optional::stream))
                .anyMatch(what -> what.startsWith("transfer got DONE"))
                .anyMatch(what -> what.startsWith("row got ALREADY_PAID, and the model expects [DONE"));
    }

    /** Each of these is the first thing that goes wrong in its life. */
    @Test
    void amongThemAreAllFourThatPlainUseHadShown() {
        assertThat(disagreement(() -> liveNarrowly(inVersion2(2_233))))
                .as("rules-2")
                .contains("a list has a debt that is not owed");
        assertThat(disagreement(() -> live(inVersion2(3))))
                .as("rules-3")
                .contains("transfer got DONE, and the model expects [ALREADY_PAID]");
        assertThat(disagreement(() -> live(inVersion2(9))))
                .as("rules-4")
                .contains("REFUND got DONE, and the model expects a refusal");
        assertThat(disagreement(() -> live(inVersion2(21))))
                .as("rules-6")
                .contains("row got ALREADY_PAID, and the model expects [DONE]");
    }

    @Test
    void theyAgreeInTownsThatDoOnlySomeKindsOfThings() {
        assertThat(seeds().filter(seed -> seed % 2 == 0)
                        .filter(seed -> disagreement(() -> liveNarrowly(new DebtLife(seed, Version.THIRD, seen::add)))
                                .isPresent()))
                .isEmpty();
    }

    /** Version 2 has refused other things wrongly by then, which changes nothing, so the life goes on. */
    @Test
    void aForgetfulTownOfVersion2OwesOneRefundTwice() {
        DebtLife life = inVersion2(199);
        List<String> story = IntStream.range(0, STEPS)
                .mapToObj(_ ->
                        Optional.ofNullable(catchThrowableOfType(DebtJudge.Disagreement.class, life::forgetfulStep)))
                .flatMap(Optional::stream)
                .map(wrong -> wrong.getMessage().lines().toList())
                .filter(lines -> lines.getFirst().contains("got DONE"))
                .findFirst()
                .orElseThrow();

        assertThat(story.getFirst()).isEqualTo("REFUND got DONE, and the model expects a refusal");
        assertThat(story)
                .filteredOn(line -> line.matches(".*account=1,.*BILL, party=2,.*DONE.*"))
                .hasSize(1);
        assertThat(story)
                .filteredOn(line -> line.matches(".*account=1,.*REFUND, party=2,.*amount=10,.*DONE.*"))
                .hasSize(2);
    }

    @Test
    void theyAgreeInForgetfulTownsOfVersion3() {
        seeds().filter(seed -> seed % 4 == 0).forEach(seed -> {
            var life = new DebtLife(seed, Version.THIRD, seen::add);
            assertThatCode(() -> IntStream.range(0, STEPS).forEach(_ -> life.forgetfulStep()))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        });
    }

    private DebtLife inVersion2(long seed) {
        return new DebtLife(seed, Version.SECOND, seen::add);
    }

    private static void liveNarrowly(DebtLife life) {
        IntStream.range(0, STEPS).forEach(_ -> life.narrowStep());
    }

    @Test
    void aMonthThatBouncedStaysOwedThoughTheQuotaIsFull() {
        agreesIn(596);
    }

    @Test
    void anOwedMonthOfAHeldRentCanBeForgivenThoughTheQuotaWasFull() {
        agreesIn(560);
    }

    @Test
    void aSealedPaymentDoesNotPayAMonthOfVersion2Again() {
        agreesIn(123);
    }

    @Test
    void aRowThatVersion2DidNotCountForItsRentIsNotHeldAgainstVersion3() {
        agreesIn(1_003_398);
    }

    @Test
    void norIsARefundThatItDeleted() {
        DebtLife life = calmLife(5_002_794, Version.SECOND, STEPS / 3, Set.of(DebtLists.FORGOTTEN_REFUND));
        life.upgrade(Version.FOURTH);
        for (int step = 0; step < STEPS; step++) {
            disagreement(life::step).ifPresent(what -> assertThat(what).isEqualTo(DebtLists.FORGOTTEN_REFUND));
        }
    }

    @Test
    void thatLifeAgreesIfItIsUpgradedBeforeTheRefundIsDeleted() {
        agreesIn(5_002_794);
    }

    private static LongStream seeds() {
        long first = Long.getLong("firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("seeds", 200)).parallel();
    }

    private void agreesIn(long seed) {
        agreesIn(
                seed,
                () -> seed % 3 == 0
                        ? upgraded(seed, Version.SECOND, STEPS / 3)
                        : new DebtLife(seed, Version.THIRD, seen::add));
    }

    private static void agreesIn(long seed, Supplier<DebtLife> life) {
        try {
            live(life.get());
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed, e);
        }
    }

    /** It has lived under version 2 for so many steps, or until just before that version's first wrong answer. */
    private static DebtLife upgraded(long seed, int foundingVersion, int steps) {
        DebtLife life = calmLife(seed, foundingVersion, steps, Set.of());
        life.upgrade(Version.THIRD);
        return life;
    }

    private static DebtLife calmLife(long seed, int foundingVersion, int steps, Set<String> overlooked) {
        var life = new DebtLife(seed, foundingVersion, _ -> {});
        for (int step = 0; step < steps; step++) {
            if (disagreement(life::calmStep)
                    .filter(what -> !overlooked.contains(what))
                    .isPresent()) {
                return calmLife(seed, foundingVersion, step, overlooked);
            }
        }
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
