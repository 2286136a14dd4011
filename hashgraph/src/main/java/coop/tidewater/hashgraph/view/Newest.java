package coop.tidewater.hashgraph.view;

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
public final class Newest {
    // The rows: whether there is such an event, whether it is of the later round, and the binary digits of its index.
    private static final int PRESENT = 0;
    private static final int LATER_ROUND = 1;
    private static final int FIRST_DIGIT = 2;

    private final int wordsPerRow;
    private final @Nullable Outlook[] outlooks;
    private long[] bits;

    public Newest(int rosterSize) {
        wordsPerRow = Math.ceilDiv(rosterSize, Long.SIZE);
        outlooks = new Outlook[rosterSize];
        bits = new long[FIRST_DIGIT * wordsPerRow];
    }

    /** If true, the event is an ancestor of one already merged. False proves nothing. */
    @SuppressWarnings("ReferenceEquality")
    public boolean includes(Outlook event) {
        return outlooks[event.slot().creator()] == event;
    }

    /** Enters the event itself, unless it is a liar's and descends from a slot of its own that is as high. */
    public void enterOwn(Outlook own) {
        Slot slot = own.slot();
        Outlook held = outlooks[slot.creator()];
        if (held != null && held.slot().compareTo(slot) >= 0) {
            return;
        }
        long creatorBit = 1L << slot.creator();
        int rows = slot.index() << FIRST_DIGIT | 1 << LATER_ROUND | 1 << PRESENT;
        for (int at = slot.creator() / Long.SIZE; at < bits.length || rows != 0; at += wordsPerRow, rows >>= 1) {
            replace(at, creatorBit, (rows & 1) == 1 ? creatorBit : 0);
        }
        outlooks[slot.creator()] = own;
    }

    /** What the newest events of all creators but one endorse among the witnesses of a round. */
    public List<Witnesses> endorsements(long witnessRound, int exceptCreator) {
        var endorsements = new ArrayList<Witnesses>(outlooks.length);
        for (int creator = 0; creator < outlooks.length; creator++) {
            Outlook outlook = outlooks[creator];
            if (creator != exceptCreator && outlook != null && outlook.covers(witnessRound)) {
                endorsements.add(outlook.of(witnessRound).endorsed());
            }
        }
        return endorsements;
    }

    /** Takes a parent's entries where their slots are higher, so that a tie goes to the earlier parent. */
    public void takeHigher(Newest parent, boolean sameRound) {
        int length = Math.max(bits.length, parent.bits.length);
        for (int word = 0; word < wordsPerRow; word++) {
            int presentAt = PRESENT * wordsPerRow + word;
            int laterAt = LATER_ROUND * wordsPerRow + word;
            int digitsAt = FIRST_DIGIT * wordsPerRow + word;
            // For a parent of the round before, its later round is our earlier one, and its earlier one is too old.
            long present = parent.bits[sameRound ? presentAt : laterAt];
            long later = sameRound ? parent.bits[laterAt] : 0;

            long higher = 0;
            for (int at = digitsAt; at < length; at += wordsPerRow) {
                higher = exceeds(parent.wordAt(at), wordAt(at), higher);
            }
            higher = present & exceeds(present, bits[presentAt], exceeds(later, bits[laterAt], higher));
            if (higher == 0) {
                continue;
            }
            replace(presentAt, higher, present);
            replace(laterAt, higher, later);
            for (int at = digitsAt; at < length; at += wordsPerRow) {
                replace(at, higher, parent.wordAt(at));
            }
            for (; higher != 0; higher &= higher - 1) {
                int creator = word * Long.SIZE + Long.numberOfTrailingZeros(higher);
                outlooks[creator] = parent.outlooks[creator];
            }
        }
    }

    /** Where one number is above another, given one digit of each and the answer for all their lower digits. */
    private static long exceeds(long digit, long otherDigit, long belowThem) {
        return (digit & ~otherDigit) | (~(digit ^ otherDigit) & belowThem);
    }

    private long wordAt(int at) {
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
