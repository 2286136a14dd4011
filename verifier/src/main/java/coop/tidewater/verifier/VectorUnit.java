package coop.tidewater.verifier;

import static java.lang.System.Logger.Level.ERROR;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SignedMessage;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** This process's use of the processor's vectors: none until the {@link SelfTest} has passed, and none once they have been wrong. */
public class VectorUnit {
    public static final VectorUnit OF_THIS_PROCESS = new VectorUnit();

    private static final System.Logger LOG = System.getLogger(VectorUnit.class.getName());

    /** The self-test costs about as much as so many checks by the library. */
    private static final int DEMAND_FOR_A_TEST = 30_000;

    private static final String WITHOUT = "signatures are checked one by one, which takes several times as long: ";

    private final Deque<Equations> idle = new ConcurrentLinkedDeque<>();
    private final AtomicBoolean hasBegun = new AtomicBoolean();
    private final CompletableFuture<String> outcome = new CompletableFuture<>();
    private final LongAdder demand = new LongAdder();
    private final LongAdder checked = new LongAdder();
    private volatile Optional<CheckPrices> prices = Optional.empty();
    private volatile Arithmetic arithmetic = Arithmetic.DOUBLES;
    private volatile boolean hasBeenWrong;

    VectorUnit() {}

    /** Begins the self-test on a thread of its own, unless the demand has. Gives its outcome, in words for an operator. */
    public CompletableFuture<String> test() {
        if (!hasBegun.getAndSet(true)) {
            Thread.ofPlatform().name("vector-test").daemon().start(this::runTest);
        }
        return outcome;
    }

    private void runTest() {
        if (!VectorModule.load()) {
            outcome.complete(
                    WITHOUT + "this Java has no Vector API, or was started without " + VectorModule.JAVA_OPTION);
            return;
        }
        try {
            arithmetic = KernelRace.among(Arithmetic.ofThisMachine());
            new SelfTest(this).run(() -> outcome.complete(describe()));
            outcome.complete(describe());
        } catch (InterruptedException | RuntimeException | LinkageError e) {
            setPrices(Optional.empty());
            outcome.complete(WITHOUT + e);
        }
    }

    private String describe() {
        return prices().map(
                        found -> "signatures are checked in batches, on %d lanes of %s: %d ns each, and %d one by one"
                                .formatted(
                                        found.lanes(),
                                        arithmetic.name().toLowerCase(Locale.ROOT),
                                        found.together(BatchVerifier.GOOD_SIZE) / BatchVerifier.GOOD_SIZE,
                                        found.libraryNanos()))
                .orElse(WITHOUT + "this machine's vectors are " + (hasBeenWrong ? "wrong" : "no quicker"));
    }

    /** Or 0 while the vectors are not used. */
    public int lanes() {
        return prices().map(CheckPrices::lanes).orElse(0);
    }

    public boolean hasBeenWrong() {
        return hasBeenWrong;
    }

    public long checkedCount() {
        return checked.sum();
    }

    Optional<CheckPrices> prices() {
        return hasBeenWrong ? Optional.empty() : prices;
    }

    void setPrices(Optional<CheckPrices> measured) {
        prices = measured;
    }

    void noteDemand(int signatures) {
        if (prices.isEmpty() && !hasBegun.get()) {
            demand.add(signatures);
            if (demand.sum() >= DEMAND_FOR_A_TEST) {
                test();
            }
        }
    }

    void noteChecked(int signatures) {
        checked.add(signatures);
    }

    void foundWrong(String evidence) {
        hasBeenWrong = true;
        LOG.log(
                ERROR,
                "a batch gave a wrong verdict, so signatures are checked one by one from now on. Report this: "
                        + evidence);
    }

    boolean holdTogether(List<SignedMessage> batch) {
        return using(equations -> equations.holdTogether(batch));
    }

    boolean[] holdByLane(List<SignedMessage> batch) {
        return using(equations -> equations.holdByLane(batch));
    }

    boolean[] holdEach(List<SignedMessage> batch) {
        return using(equations -> equations.holdEach(batch));
    }

    Equations newEquations(List<PublicKey> knownKeys) {
        return new Equations(arithmetic, knownKeys);
    }

    private <T> T using(Function<Equations, T> work) {
        Equations equations = Objects.requireNonNullElseGet(idle.poll(), () -> newEquations(List.of()));
        T result = work.apply(equations);
        idle.push(equations);
        return result;
    }
}
