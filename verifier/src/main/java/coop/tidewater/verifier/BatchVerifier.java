package coop.tidewater.verifier;

import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SignedMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Checks each batch in the cheapest way: by one equation for all, by one in each lane, or by the library. The library also confirms
 * every refusal, and a sample of the rest. Any thread may use it. Each source of signatures should have its own, so that those who
 * can poison one source do not slow another.
 */
public final class BatchVerifier implements Ed25519Verifier {
    /** Larger batches gain little more. */
    static final int GOOD_SIZE = 128;

    private static final int SAMPLED_ONE_IN = 256;

    /** In checks by the library. */
    private static final int MAX_SAVINGS = 1024;

    /** Of what the lanes save, this part goes to trying joint equations again. */
    private static final int RISKED_ONE_IN = 8;

    /** Or this part of the library's time, where they save nothing. */
    private static final int RETRY_ONE_IN = 256;

    private final VectorUnit unit;
    private final List<PublicKey> knownKeys;
    private @Nullable Equations ofKnownKeys;

    /**
     * How far what it has saved against the library is below {@link #MAX_SAVINGS}. One bad signature wastes a joint equation, so
     * that is tried only while the savings would pay for it.
     */
    private final AtomicLong spentNanos = new AtomicLong();

    public BatchVerifier() {
        this(List.of());
    }

    /** For signatures of which nearly all are by these keys. Small batches then take two fifths less, but only one runs at a time. */
    public BatchVerifier(List<PublicKey> knownKeys) {
        this(VectorUnit.OF_THIS_PROCESS, knownKeys);
    }

    BatchVerifier(VectorUnit unit, List<PublicKey> knownKeys) {
        this.knownKeys = knownKeys;
        this.unit = unit;
    }

    @Override
    public int goodBatchSize() {
        return unit.prices().isPresent() ? GOOD_SIZE : 1;
    }

    @Override
    public boolean[] verify(List<SignedMessage> signed) {
        unit.noteDemand(signed.size());
        var verdicts = new boolean[signed.size()];
        for (int first = 0; first < verdicts.length; first += Equations.MAX_TOGETHER) {
            List<SignedMessage> batch =
                    signed.subList(first, Math.min(verdicts.length, first + Equations.MAX_TOGETHER));
            boolean[] byVectors = byVectors(batch).orElse(new boolean[0]);
            for (int index = 0; index < batch.size(); index++) {
                verdicts[first + index] = index < byVectors.length
                        ? byVectors[index]
                        : batch.get(index).holds();
            }
        }
        return verdicts;
    }

    /** The verdicts on as many of the first as are worth it. */
    private Optional<boolean[]> byVectors(List<SignedMessage> batch) {
        try {
            return unit.prices()
                    .flatMap(prices -> byVectors(batch, knownKeys.isEmpty() ? prices : prices.forKnownKeys()));
        } catch (RuntimeException bug) {
            // Every node would meet the same input, and all would halt.
            unit.foundWrong(bug + ", at one of " + batch);
            return Optional.empty();
        }
    }

    private Optional<boolean[]> byVectors(List<SignedMessage> batch, CheckPrices prices) {
        int count = batch.size();
        long jointNanos = prices.together(count);
        if (jointNanos < prices.apart(count) && spentNanos.get() + jointNanos <= prices.byLibrary(MAX_SAVINGS)) {
            spentNanos.addAndGet(jointNanos);
            if (unit.holdTogether(batch)) {
                save(prices.byLibrary(count));
                var verdicts = new boolean[count];
                Arrays.fill(verdicts, true);
                return confirmed(batch, verdicts);
            }
        }
        save(Math.max(
                (prices.byLibrary(count) - prices.apart(count)) / RISKED_ONE_IN,
                prices.byLibrary(count) / RETRY_ONE_IN));
        int inLanes = prices.forLanes(count);
        return inLanes == 0 ? Optional.empty() : confirmed(batch, holdEach(batch.subList(0, inLanes)));
    }

    private boolean[] holdEach(List<SignedMessage> batch) {
        return knownKeys.isEmpty() ? unit.holdEach(batch) : holdEachByKnownKeys(batch);
    }

    private synchronized boolean[] holdEachByKnownKeys(List<SignedMessage> batch) {
        if (ofKnownKeys == null) {
            ofKnownKeys = unit.newEquations(knownKeys);
        }
        return ofKnownKeys.holdEach(batch);
    }

    private void save(long nanos) {
        spentNanos.updateAndGet(spent -> Math.max(0, spent - nanos));
    }

    private Optional<boolean[]> confirmed(List<SignedMessage> batch, boolean[] verdicts) {
        for (int index = 0; index < verdicts.length; index++) {
            SignedMessage signed = batch.get(index);
            boolean isWrong = verdicts[index]
                    ? ThreadLocalRandom.current().nextInt(SAMPLED_ONE_IN) == 0 && !signed.holds()
                    : signed.holdsOnAppeal();
            if (isWrong) {
                unit.foundWrong("the library disagrees on " + signed);
                return Optional.empty();
            }
        }
        unit.noteChecked(verdicts.length);
        return Optional.of(verdicts);
    }
}
