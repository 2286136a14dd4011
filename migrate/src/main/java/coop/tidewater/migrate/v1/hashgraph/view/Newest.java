package coop.tidewater.migrate.v1.hashgraph.view;

import coop.tidewater.migrate.v1.protocol.event.Slot;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Each creator's newest event among an event's ancestors, if that is in the event's round or the one before. It is known
 * by its slot and its {@linkplain ForkNumbers fork number}, so the table holds no reference for a collector to follow.
 *
 * <p>Merging these is the one step that costs parents × roster. So the numbers are kept as rows of bits, a bit per
 * creator, and are compared 64 creators at a time.
 */
public final class Newest {
    // The rows: whether there is such an event, whether it is of the later round, and the binary digits of its index.
    private static final int PRESENT = 0;
    private static final int LATER_ROUND = 1;
    private static final int FIRST_DIGIT = 2;

    private static final long[] NO_ROWS = {};

    private final long round;
    private final int wordsPerRow;
    private long[] slots;
    private long[] forkNumbers = NO_ROWS;

    public Newest(int rosterSize, long round) {
        this.round = round;
        wordsPerRow = Math.ceilDiv(rosterSize, Long.SIZE);
        slots = new long[FIRST_DIGIT * wordsPerRow];
    }

    /** The creators whose newest event is in this round, which is one of the two, or above it. */
    public BitSet creatorsFrom(long lowestRound) {
        int at = (lowestRound == round ? LATER_ROUND : PRESENT) * wordsPerRow;
        return BitSet.valueOf(Arrays.copyOfRange(slots, at, at + wordsPerRow));
    }

    /** The packed slot of the creator's newest event, or -1. */
    public long slotOf(int creator) {
        int rows = column(slots, creator);
        return (rows >> PRESENT & 1) == 0
                ? -1
                : Slot.pack(creator, round - 1 + (rows >> LATER_ROUND & 1), rows >> FIRST_DIGIT);
    }

    public int forkNumberOf(int creator) {
        return column(forkNumbers, creator);
    }

    /** If true, the event is an ancestor of one already merged. False proves nothing. */
    public boolean includes(View event) {
        int creator = Slot.creatorOf(event.packedSlot());
        return slotOf(creator) == event.packedSlot() && forkNumberOf(creator) == event.forkNumber();
    }

    /** Enters the event itself, unless it is a liar's and descends from a slot of its own that is as high. */
    public void enterOwn(Slot slot, int forkNumber) {
        if (slotOf(slot.creator()) < slot.packed()) {
            slots = withColumn(slots, slot.creator(), slot.index() << FIRST_DIGIT | 1 << LATER_ROUND | 1 << PRESENT);
            forkNumbers = withColumn(forkNumbers, slot.creator(), forkNumber);
        }
    }

    /** Takes a parent's entries where their slots are higher, so that a tie goes to the earlier parent. */
    public void takeHigher(Newest parent) {
        boolean isSameRound = parent.round == round;
        for (int word = 0; word < wordsPerRow; word++) {
            int presentAt = PRESENT * wordsPerRow + word;
            int laterAt = LATER_ROUND * wordsPerRow + word;
            int digitsAt = FIRST_DIGIT * wordsPerRow + word;
            // For a parent of the round before, its later round is our earlier one, and its earlier one is too old.
            long present = parent.slots[isSameRound ? presentAt : laterAt];
            long later = isSameRound ? parent.slots[laterAt] : 0;

            long higher = 0;
            for (int at = digitsAt; at < Math.max(slots.length, parent.slots.length); at += wordsPerRow) {
                higher = exceeds(wordAt(parent.slots, at), wordAt(slots, at), higher);
            }
            higher = present & exceeds(present, slots[presentAt], exceeds(later, slots[laterAt], higher));
            if (higher != 0) {
                slots[presentAt] |= higher;
                slots[laterAt] |= later & higher;
                slots = withRowsOf(parent.slots, slots, digitsAt, higher);
                forkNumbers = withRowsOf(parent.forkNumbers, forkNumbers, word, higher);
            }
        }
    }

    /** Where one number is above another, given one digit of each and the answer for all their lower digits. */
    private static long exceeds(long digit, long otherDigit, long belowThem) {
        return (digit & ~otherDigit) | (~(digit ^ otherDigit) & belowThem);
    }

    /** The number that a creator's bits spell, the first row being its lowest digit. */
    private int column(long[] rows, int creator) {
        int number = 0;
        for (int at = creator / Long.SIZE, digit = 0; at < rows.length; at += wordsPerRow, digit++) {
            number |= (int) (rows[at] >>> creator & 1) << digit;
        }
        return number;
    }

    private long[] withColumn(long[] rows, int creator, int number) {
        long[] changed = rows;
        for (int at = creator / Long.SIZE, rest = number;
                at < rows.length || rest != 0;
                at += wordsPerRow, rest >>= 1) {
            changed = with(changed, at, 1L << creator, (long) (rest & 1) << creator);
        }
        return changed;
    }

    private long[] withRowsOf(long[] source, long[] rows, int firstAt, long mask) {
        long[] changed = rows;
        for (int at = firstAt; at < Math.max(rows.length, source.length); at += wordsPerRow) {
            changed = with(changed, at, mask, wordAt(source, at));
        }
        return changed;
    }

    /** Rows are added only for digits that are not 0, so a liar's high numbers stop costing after two rounds. */
    private long[] with(long[] rows, int at, long mask, long word) {
        if (at < rows.length) {
            rows[at] = (rows[at] & ~mask) | (word & mask);
            return rows;
        }
        return (word & mask) == 0
                ? rows
                : with(Arrays.copyOf(rows, (at / wordsPerRow + 1) * wordsPerRow), at, mask, word);
    }

    private static long wordAt(long[] rows, int at) {
        return at < rows.length ? rows[at] : 0;
    }
}
