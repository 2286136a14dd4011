package coop.tidewater.verifier;

import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.verifier.CheckPrices.Price;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Has the JIT compile the equations, and meanwhile checks and times them. Until then they are a hundred times as slow as the library,
 * and on some machines they stay so.
 */
final class SelfTest {
    private static final int SMALL = 24;
    private static final int ROWS = 4;

    /** Checks by known keys are so short that their own code and tables must be warm too. */
    private static final int KNOWN_TIMES = 6;

    private static final int LARGE = BatchVerifier.GOOD_SIZE;
    private static final int MESSAGE_BYTES = 100;
    private static final int EARLY_ROUNDS = 60;
    private static final Duration EARLY_PAUSE = Duration.ofMillis(40);

    /** A busy JIT may take minutes to finish. */
    private static final int LATE_ROUNDS = 60;

    private static final Duration LATE_PAUSE = Duration.ofSeconds(3);

    /** Each pause is longer than the last by this much. */
    private static final Duration COLD_PAUSE_STEP = Duration.ofMillis(40);

    private static final Duration MAX_COLD_WORK = Duration.ofSeconds(8);
    private static final int MAX_COLD_ROUNDS = 200;

    /** Against the library. Compiled lanes are within this on any machine, and others far beyond it. */
    private static final int MAX_SLOWNESS = 6;

    /** Keeps the least time that a check has taken, since others may have had the core meanwhile. */
    private final class Trial {
        private final BooleanSupplier isRight;
        long nanos = Long.MAX_VALUE;

        Trial(BooleanSupplier isRight) {
            this.isRight = isRight;
        }

        void run() {
            long startNanos = System.nanoTime();
            if (!isRight.getAsBoolean()) {
                unit.foundWrong("the self-test fails");
            }
            nanos = Math.min(nanos, System.nanoTime() - startNanos);
        }
    }

    private final VectorUnit unit;
    private final int lanes = Equations.lanes();
    private final List<SignedMessage> good =
            IntStream.range(0, LARGE).mapToObj(_ -> sign()).toList();
    private int round;

    SelfTest(VectorUnit unit) {
        this.unit = unit;
    }

    private static SignedMessage sign() {
        SigningKey key = SigningKey.generate();
        var message = new byte[MESSAGE_BYTES];
        return new SignedMessage(key.publicKey(), message, key.sign(message));
    }

    /**
     * Gives the unit its prices as soon as a batch is quicker than the library, and better ones as the JIT goes on.
     *
     * @param passed is run once they are worth reporting
     */
    void run(Runnable passed) throws InterruptedException {
        var library = new Trial(() -> good.get(round % LARGE).holds());
        var group = new Trial(() -> lanesFindTheForgery(unit.holdEach(withAForgery(lanes))));
        while (library.nanos < group.nanos / (MAX_SLOWNESS * lanes) || round == 0) {
            if (round > MAX_COLD_ROUNDS || round * group.nanos > MAX_COLD_WORK.toNanos() || unit.hasBeenWrong()) {
                return;
            }
            Thread.sleep(COLD_PAUSE_STEP.multipliedBy(round++));
            List.of(library, library, group).forEach(Trial::run);
        }
        var rows = new Trial(() -> lanesFindTheForgery(unit.holdByLane(withAForgery(ROWS * lanes))));
        Equations known = unit.newEquations(
                good.subList(0, lanes).stream().map(SignedMessage::key).toList());
        var oneKnown = new Trial(() -> known.holdEach(List.of(good.get(round % lanes)))[0]);
        var allKnown = new Trial(() -> lanesFindTheForgery(known.holdEach(withAForgery(lanes))));
        var small = new Trial(() -> !unit.holdTogether(withAForgery(SMALL)));
        var large = new Trial(() -> unit.holdTogether(good));
        for (round = 0; round < EARLY_ROUNDS + LATE_ROUNDS && !unit.hasBeenWrong(); round++) {
            List.of(library, library, large, small, rows, group).forEach(Trial::run);
            for (int time = 0; time < KNOWN_TIMES; time++) {
                List.of(allKnown, oneKnown).forEach(Trial::run);
            }
            var prices = new CheckPrices(
                    lanes,
                    library.nanos,
                    new Price(group.nanos, 0),
                    Price.through(1, whenCold(oneKnown.nanos), lanes, whenCold(allKnown.nanos)),
                    Price.through(1, group.nanos, ROWS, rows.nanos),
                    Price.through(SMALL, small.nanos, LARGE, large.nanos));
            unit.setPrices(Optional.of(prices).filter(_ -> large.nanos < prices.byLibrary(LARGE)));
            if (round >= EARLY_ROUNDS && unit.prices().isPresent()) {
                passed.run();
            }
            Thread.sleep(round < EARLY_ROUNDS ? EARLY_PAUSE : LATE_PAUSE);
        }
    }

    /** The tables of a roster's keys do not stay in the cache as these few do. */
    private static long whenCold(long nanos) {
        return nanos * 6 / 5;
    }

    private boolean lanesFindTheForgery(boolean[] verdicts) {
        return IntStream.range(0, verdicts.length)
                .allMatch(index -> verdicts[index] == (index % lanes != round % lanes));
    }

    private List<SignedMessage> withAForgery(int count) {
        var batch = new ArrayList<>(good.subList(0, count));
        SignedMessage victim = batch.get(round % count);
        batch.set(round % count, new SignedMessage(victim.key(), new byte[1], victim.signature()));
        return batch;
    }
}
