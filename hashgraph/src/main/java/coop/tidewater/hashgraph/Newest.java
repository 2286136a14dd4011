package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Each creator's newest event among an event's ancestors, if that is in the event's round or the one before.
 *
 * <p>Merging these is the one step that costs parents × roster. So the slots are kept as rows of bits, a bit per
 * creator, and are compared 64 creators at a time.
 */
final class Newest {
    // The rows: whether there is such an event, whether it is of the later round, and the binary digits of its index.
    private static final int PRESENT = 0;
    private static final int LATER_ROUND = 1;
    private static final int FIRST_DIGIT = 2;

    private final int wordsPerRow;
    private final @Nullable Outlook[] outlooks;
    private long[] bits;

    /** Takes, for each creator, the highest slot that any parent has for it. A tie goes to the earlier parent. */
    Newest(long round, List<View> parents, int rosterSize) {
        wordsPerRow = Math.ceilDiv(rosterSize, Long.SIZE);
        outlooks = new Outlook[rosterSize];
        bits = new long[FIRST_DIGIT * wordsPerRow];
        long[][] theirs = new long[parents.size()][];
        int rows = FIRST_DIGIT;
        for (int i = 0; i < theirs.length; i++) {
            Newest newest = parents.get(i).newest();
            theirs[i] = parents.get(i).round() == round ? newest.bits : newest.bitsOneRoundOn();
            rows = theirs[i].length > rows * wordsPerRow ? theirs[i].length / wordsPerRow : rows;
        }
        long[] leading = new long[theirs.length];
        for (int word = 0; word < wordsPerRow; word++) {
            Arrays.fill(leading, -1);
            long untaken = eliminate(theirs, PRESENT, word, leading, -1);
            eliminate(theirs, LATER_ROUND, word, leading, untaken);
            for (int row = rows - 1; row >= FIRST_DIGIT; row--) {
                eliminate(theirs, row, word, leading, untaken);
            }
            for (int i = 0; untaken != 0; untaken &= ~leading[i++]) {
                take(parents.get(i), word, leading[i] & untaken);
            }
        }
    }

    /** The event itself stands for its own creator. */
    void setOwn(Slot slot, Outlook outlook) {
        long creatorBit = 1L << slot.creator();
        int rows = slot.index() << FIRST_DIGIT | 1 << LATER_ROUND | 1 << PRESENT;
        for (int at = slot.creator() / Long.SIZE; at < bits.length || rows != 0; at += wordsPerRow, rows >>= 1) {
            replace(at, creatorBit, (rows & 1) == 1 ? creatorBit : 0);
        }
        outlooks[slot.creator()] = outlook;
    }

    /** What the newest events of all creators but one endorse among the witnesses of a round. */
    List<Witnesses> endorsements(long witnessRound, int exceptCreator) {
        var endorsements = new ArrayList<Witnesses>(outlooks.length);
        for (int creator = 0; creator < outlooks.length; creator++) {
            Outlook outlook = outlooks[creator];
            if (creator != exceptCreator && outlook != null && outlook.covers(witnessRound)) {
                endorsements.add(outlook.of(witnessRound).endorsed());
            }
        }
        return endorsements;
    }

    /**
     * Settles one row of the highest slots, the more significant rows being settled. Where a leading parent has a 1, so
     * has the result, and those with a 0 stop leading.
     */
    private long eliminate(long[][] theirs, int row, int word, long[] leading, long creators) {
        int at = row * wordsPerRow + word;
        long ones = 0;
        for (int i = 0; i < theirs.length; i++) {
            ones |= leading[i] & wordAt(theirs[i], at);
        }
        for (int i = 0; ones != 0 && i < theirs.length; i++) {
            leading[i] &= wordAt(theirs[i], at) | ~ones;
        }
        replace(at, creators, ones);
        return ones;
    }

    private void take(View parent, int word, long creators) {
        for (; creators != 0; creators &= creators - 1) {
            int creator = word * Long.SIZE + Long.numberOfTrailingZeros(creators);
            outlooks[creator] = parent.newest().outlooks[creator];
        }
    }

    /** For a child in the next round: the later round becomes the earlier, and the earlier is too old. */
    private long[] bitsOneRoundOn() {
        long[] aged = bits.clone();
        for (int word = 0; word < wordsPerRow; word++) {
            aged[PRESENT * wordsPerRow + word] = bits[LATER_ROUND * wordsPerRow + word];
            aged[LATER_ROUND * wordsPerRow + word] = 0;
        }
        return aged;
    }

    private static long wordAt(long[] bits, int at) {
        return at < bits.length ? bits[at] : 0;
    }

    /** Rows are added only for digits that are not 0, so a liar's high indexes stop costing after two rounds. */
    private void replace(int at, long mask, long word) {
        if (at >= bits.length) {
            if ((word & mask) == 0) {
                return;
            }
            bits = Arrays.copyOf(bits, (at / wordsPerRow + 1) * wordsPerRow);
        }
        bits[at] = (bits[at] & ~mask) | (word & mask);
    }
}
