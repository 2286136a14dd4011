package coop.tidewater.verifier;

import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SignedMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Checks each batch in the cheapest way: by one equation for all, by a sum in each lane, by one equation in each lane, or by the library.
 * Which that is depends on how many forgeries it has lately met. The library also confirms
 * every refusal, and a sample of the rest. Any thread may use it. Each source of signatures should have its own, so that those who
 * can poison one source do not slow another.
 */
public final class BatchVerifier implements Ed25519Verifier {
    /** Larger batches gain little more. */
    static final int GOOD_SIZE = 128;

    private static final int SAMPLED_ONE_IN = 256;

    /** The share of forgeries is an average over about so many signatures. */
    private static final double REMEMBERED_SIGNATURES = 2048;

    private final VectorUnit unit;
    private final List<PublicKey> knownKeys;
    private @Nullable Equations ofKnownKeys;

    /** Threads may lose an update, which only delays the learning. */
    private volatile double forgedShare;

    public BatchVerifier() {
        this(List.of());
    }

    /** For signatures of which nearly all are by these keys. Small batches then take half as long or less, but only one runs at a time. */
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
            boolean[] found = byVectors(batch).orElseGet(() -> ONE_BY_ONE.verify(batch));
            System.arraycopy(found, 0, verdicts, first, found.length);
            learnFrom(found);
        }
        return verdicts;
    }

    private void learnFrom(boolean[] verdicts) {
        int forged = 0;
        for (boolean holds : verdicts) {
            forged += holds ? 0 : 1;
        }
        double share = forgedShare;
        forgedShare = share + (forged - share * verdicts.length) / REMEMBERED_SIGNATURES;
    }

    /** Empty if they are not in use, or have just been wrong. */
    private Optional<boolean[]> byVectors(List<SignedMessage> batch) {
        try {
            return unit.prices()
                    .map(prices -> byVectors(batch, knownKeys.isEmpty() ? prices : prices.forKnownKeys()))
                    .filter(_ -> !unit.hasBeenWrong());
        } catch (RuntimeException bug) {
            // Every node would meet the same input, and all would halt.
            unit.foundWrong(bug + ", at one of " + batch);
            return Optional.empty();
        }
    }

    private boolean[] byVectors(List<SignedMessage> batch, CheckPrices prices) {
        boolean[] verdicts = holdInSums(batch, prices);
        var open = new ArrayList<SignedMessage>();
        for (int index = 0; index < verdicts.length; index++) {
            if (verdicts[index]) {
                confirm(batch.get(index), true);
            } else {
                open.add(batch.get(index));
            }
        }
        int inLanes = prices.forLanes(open.size());
        boolean[] apart = holdEach(open.subList(0, inLanes));
        for (int index = 0, at = 0; at < open.size(); index++) {
            if (!verdicts[index]) {
                verdicts[index] = at < inLanes
                        ? confirm(open.get(at), apart[at])
                        : open.get(at).holds();
                at++;
            }
        }
        unit.noteChecked(verdicts.length - open.size() + inLanes);
        return verdicts;
    }

    /** False for those that are still open. */
    private boolean[] holdInSums(List<SignedMessage> batch, CheckPrices prices) {
        int count = batch.size();
        double forgeries = forgedShare * count;
        var verdicts = new boolean[count];
        if (prices.favoursTogether(count, forgeries)) {
            if (unit.holdTogether(batch)) {
                Arrays.fill(verdicts, true);
                return verdicts;
            }
            forgeries = Math.max(1, forgeries);
        }
        return prices.favoursByLane(count, forgeries) ? unit.holdByLane(batch) : verdicts;
    }

    private boolean[] holdEach(List<SignedMessage> batch) {
        if (batch.isEmpty()) {
            return new boolean[0];
        }
        return knownKeys.isEmpty() ? unit.holdEach(batch) : holdEachByKnownKeys(batch);
    }

    private synchronized boolean[] holdEachByKnownKeys(List<SignedMessage> batch) {
        if (ofKnownKeys == null) {
            ofKnownKeys = unit.newEquations(knownKeys);
        }
        return ofKnownKeys.holdEach(batch);
    }

    /** Returns that verdict. If the library disagrees, the unit has been wrong, and no verdict of this batch is used. */
    private boolean confirm(SignedMessage signed, boolean verdict) {
        boolean isWrong = verdict
                ? ThreadLocalRandom.current().nextInt(SAMPLED_ONE_IN) == 0 && !signed.holds()
                : signed.holdsOnAppeal();
        if (isWrong && !unit.hasBeenWrong()) {
            unit.foundWrong("the library disagrees on " + signed);
        }
        return verdict;
    }
}
