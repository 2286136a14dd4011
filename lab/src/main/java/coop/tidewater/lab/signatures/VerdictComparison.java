package coop.tidewater.lab.signatures;

import coop.tidewater.lab.signatures.SignatureSpecimens.Kind;
import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.verifier.Arithmetic;
import coop.tidewater.verifier.Equations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Holds all forms of the {@link Equations} against the library. Each is asked by itself, since a node's fallbacks would hide an error. */
final class VerdictComparison {
    private static final int ODD_ONE_IN = 8;
    private static final int MAX_COMPANIONS = 24;

    private final Arithmetic arithmetic;
    private final Equations equations;
    private final SplittableRandom random;
    private final SignatureSpecimens specimens;
    private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);

    VerdictComparison(Arithmetic arithmetic, long seed) {
        this.arithmetic = arithmetic;
        this.equations = new Equations(arithmetic);
        this.random = new SplittableRandom(seed);
        this.specimens = new SignatureSpecimens(random);
    }

    /**
     * Gives how many of each kind it has compared.
     *
     * @throws IllegalStateException at the first difference
     */
    Map<Kind, Long> run(long count) {
        for (long done = 0; done < count; ) {
            int largest = Equations.MAX_TOGETHER >> random.nextInt(8);
            done += compareBatch(Math.min(largest, 1 + random.nextInt(largest + largest / 8)));
        }
        return counts;
    }

    private int compareBatch(int goodCount) {
        var all = new ArrayList<SignedMessage>();
        var expected = new ArrayList<Boolean>();
        var good = new ArrayList<SignedMessage>();
        var poisons = new ArrayList<List<SignedMessage>>();
        while (good.size() < goodCount) {
            Kind kind =
                    random.nextInt(ODD_ONE_IN) == 0 ? Kind.values()[random.nextInt(Kind.values().length)] : Kind.PLAIN;
            List<SignedMessage> made = specimens.next(kind);
            for (SignedMessage signed : made) {
                require(signed.holds() == kind.isGood, "the library", List.of(signed));
                all.add(signed);
                expected.add(kind.isGood);
            }
            var _ = kind.isGood ? good.addAll(made) : poisons.add(made);
            counts.merge(kind, (long) made.size(), Long::sum);
        }
        boolean[] verdicts = equations.holdEach(all);
        boolean[] byKnownKeys = byKnownKeys(all);
        for (int index = 0; index < verdicts.length; index++) {
            require(verdicts[index] == expected.get(index), "a lane", List.of(all.get(index)));
            require(byKnownKeys[index] == expected.get(index), "a known key's lane", List.of(all.get(index)));
        }
        require(equations.holdTogether(good), "the joint equation", good);
        requireLanesOf(all, expected);
        List<SignedMessage> copies = Collections.nCopies(1 + goodCount / 8, good.getFirst());
        require(equations.holdTogether(copies), "the joint equation", copies);
        for (int index = 0; index < poisons.size(); index += 1 + index / 2) {
            int companions = index == 0 ? Equations.MAX_TOGETHER - 2 : random.nextInt(MAX_COMPANIONS);
            requireSpoils(poisons.get(index), good.subList(0, Math.min(good.size(), companions)));
        }
        compareRepeatedKeys(goodCount);
        return all.size();
    }

    /** The joint equation has one term for each key, but must still have a weight for each signature. */
    private void compareRepeatedKeys(int count) {
        List<SignedMessage> good = specimens.byKindredKeys(count);
        require(good.getLast().holds(), "the library", List.of(good.getLast()));
        require(equations.holdTogether(good), "the joint equation", good);
        requireSpoils(
                SignatureSpecimens.cancelling(good.getFirst(), good.get(random.nextInt(count))),
                good.subList(0, Math.min(count, Equations.MAX_TOGETHER - 2)));
    }

    /** A lane's sum holds just if all that were dealt to it do. */
    private void requireLanesOf(List<SignedMessage> batch, List<Boolean> expected) {
        int deal = Equations.MAX_ROWS * Equations.lanes();
        IntUnaryOperator laneOf = index -> index / deal * deal + index % Equations.lanes();
        var spoilt = new BitSet();
        IntStream.range(0, batch.size())
                .filter(index -> !expected.get(index))
                .map(laneOf)
                .forEach(spoilt::set);
        boolean[] verdicts = equations.holdByLane(batch);
        for (int index = 0; index < verdicts.length; index++) {
            require(verdicts[index] != spoilt.get(laneOf.applyAsInt(index)), "a lane's sum", batch);
        }
    }

    /** In groups of every size, since the lanes that a small one leaves free share its work. */
    private boolean[] byKnownKeys(List<SignedMessage> all) {
        var known = new Equations(
                arithmetic, all.stream().map(SignedMessage::key).toList().reversed());
        var verdicts = new boolean[all.size()];
        for (int first = 0, count; first < all.size(); first += count) {
            count = Math.min(all.size() - first, 1 + random.nextInt(Equations.lanes() + 1));
            System.arraycopy(known.holdEach(all.subList(first, first + count)), 0, verdicts, first, count);
        }
        return verdicts;
    }

    private void requireSpoils(List<SignedMessage> poison, List<SignedMessage> good) {
        var batch = new ArrayList<>(good);
        poison.forEach(bad -> batch.add(random.nextInt(batch.size() + 1), bad));
        require(!equations.holdTogether(batch), "the joint equation", batch);
        if (poison.size() > 1) {
            requireSpoilsOneLane(poison, specimens.next(Kind.PLAIN).getFirst());
        }
    }

    /** Errors that would cancel must not do so in one lane either, in the first row or below it. */
    private void requireSpoilsOneLane(List<SignedMessage> poison, SignedMessage good) {
        int lanes = Equations.lanes();
        int firstRow = random.nextInt(2);
        var batch = new ArrayList<>(Collections.nCopies((firstRow + poison.size()) * lanes, good));
        for (int row = 0; row < poison.size(); row++) {
            batch.set((firstRow + row) * lanes, poison.get(row));
        }
        requireLanesOf(batch, batch.stream().map(good::equals).toList());
    }

    private static void require(boolean isRight, String judge, List<SignedMessage> batch) {
        if (!isRight) {
            throw new IllegalStateException(judge + " is wrong about " + batch);
        }
    }
}
