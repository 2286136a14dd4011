package coop.tidewater.ledger.execution;

import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.wire.MalformedException;
import java.time.DateTimeException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.OptionalLong;

/**
 * The actions of one block whose rules have thrown, by their places: journal/decisions/v5-a-rule-that-throws.md. A pass goes on after a
 * throw, only to find the others, so that many of them seldom cost the block more than one further pass.
 */
public final class RuleFailures {
    private static final System.Logger LOG = System.getLogger(RuleFailures.class.getName());

    /** What a mistake in computing throws, alike on every node. Disks, memory, threads and whatever is closed throw others. */
    private static final List<Class<? extends RuntimeException>> OF_RULES = List.of(
            MalformedException.class,
            IllegalArgumentException.class,
            ArithmeticException.class,
            NoSuchElementException.class,
            IndexOutOfBoundsException.class,
            NullPointerException.class,
            ClassCastException.class,
            UnsupportedOperationException.class,
            DateTimeException.class);

    private record Likeness(Class<?> kind, OptionalLong signer) {
        static Likeness of(Action action, boolean bySigner) {
            return new Likeness(
                    action.operation().getClass(), bySigner ? OptionalLong.of(action.signer()) : OptionalLong.empty());
        }
    }

    private final boolean areVerdicts;
    private final BitSet failed = new BitSet();

    /** These have thrown even without their own rules. */
    private final BitSet leftOut = new BitSet();

    /**
     * What a throw has left behind may hide the next, and each would cost a pass. So the later actions like it wait for another block: at
     * first only its signer's, and everybody's if that was not enough.
     */
    private final Map<Likeness, Integer> lastPlaces = new HashMap<>();

    private boolean isFirstPass = true;
    private boolean hasThrown;

    RuleFailures(Mends mends) {
        this.areVerdicts = mends.has(Mend.RULE_THAT_THROWS);
    }

    /** A certified block's word is taken for them, so it can be run again once their rule is mended. */
    static RuleFailures in(BlockBody body, Mends mends) {
        var failures = new RuleFailures(mends);
        for (int place = 0; failures.areVerdicts && place < body.entries().size(); place++) {
            failures.failed.set(place, body.entries().get(place).outcome().verdict() == Verdict.RULE_FAILED);
        }
        return failures;
    }

    public static boolean isAlikeOnEveryNode(RuntimeException thrown) {
        return OF_RULES.stream().anyMatch(kind -> kind.isInstance(thrown));
    }

    boolean has(int place) {
        return failed.get(place);
    }

    boolean leavesOut(int place, Action action) {
        return !lastPlaces.isEmpty()
                && (leftOut.get(place)
                        || place > lastPlaces.getOrDefault(Likeness.of(action, true), place)
                        || place > lastPlaces.getOrDefault(Likeness.of(action, false), place));
    }

    int count() {
        return failed.cardinality();
    }

    /** Throws it on, unless it is to become a verdict. */
    void note(int place, Action action, RuntimeException thrown) {
        if (!areVerdicts || !isAlikeOnEveryNode(thrown)) {
            throw thrown;
        }
        if (isFirstPass && !hasThrown) {
            LOG.log(
                    System.Logger.Level.ERROR,
                    "a rule has failed on the action " + action.id() + " of account " + action.signer()
                            + ", which is refused and changes nothing. Please report it",
                    thrown);
        }
        hasThrown = true;
        (failed.get(place) ? leftOut : failed).set(place);
        lastPlaces.merge(Likeness.of(action, isFirstPass), place, Math::min);
    }

    /** Asked once after each. */
    boolean needAnotherPass() {
        boolean isNeeded = hasThrown;
        hasThrown = false;
        isFirstPass = false;
        return isNeeded;
    }
}
