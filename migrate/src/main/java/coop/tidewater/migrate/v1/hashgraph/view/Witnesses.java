package coop.tidewater.migrate.v1.hashgraph.view;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A choice among the witnesses of one round, at most one per creator.
 *
 * <p>A witness is known by its creator and its {@linkplain ForkNumbers fork number}. The numbers are kept as one bitset
 * per binary digit, so every operation handles 64 creators at a time, and without forks there are no digits at all.
 * A creator that has no witness here has no ones.
 * Only the code that creates a set may change it, before it shares it.
 */
public final class Witnesses {
    private static final long[][] NO_DIGITS = {};

    private final long[] creators;
    private long[][] digits = NO_DIGITS;

    public Witnesses(int rosterSize) {
        creators = new long[Math.ceilDiv(rosterSize, Long.SIZE)];
    }

    /** The witnesses that are in at least {@code threshold} of the sets. The threshold must be more than half. */
    public static Witnesses commonTo(int threshold, List<Witnesses> sets, int rosterSize) {
        return commonTo(threshold, sets.toArray(Witnesses[]::new), 0, Math.ceilDiv(rosterSize, Long.SIZE));
    }

    /** The same for one {@linkplain #part part} of each. */
    static Witnesses commonTo(int threshold, Witnesses[] sets, int firstWord, int words) {
        var common = new Witnesses(words * Long.SIZE);
        if (sets.length < threshold) {
            return common;
        }
        int digitCount = 0;
        for (Witnesses set : sets) {
            digitCount = Math.max(digitCount, set.digits.length);
        }
        long[] column = new long[sets.length];
        for (int word = 0, at = firstWord; word < words; word++, at++) {
            // Only one fork per creator can reach the threshold, and if one does, so does each 1 in its number.
            for (int digit = 0; digit < digitCount; digit++) {
                for (int i = 0; i < column.length; i++) {
                    column[i] = sets[i].digit(digit, at);
                }
                common.setDigits(digit, word, bitsSetInAtLeast(threshold, column));
            }
            for (int i = 0; i < column.length; i++) {
                column[i] = sets[i].creators[at];
            }
            for (int digit = 0; digit < digitCount; digit++) {
                for (int i = 0; i < column.length; i++) {
                    column[i] &= ~(sets[i].digit(digit, at) ^ common.digit(digit, word));
                }
            }
            common.creators[word] = bitsSetInAtLeast(threshold, column);
            for (long[] digit : common.digits) {
                digit[word] &= common.creators[word];
            }
        }
        return common;
    }

    /** Counts in all 64 positions at once, a binary digit at a time, leaving the carries in {@code words}. */
    private static long bitsSetInAtLeast(int threshold, long[] words) {
        long reached = -1;
        int length = words.length;
        for (int weight = 1; weight <= Math.max(words.length, threshold); weight *= 2) {
            long sum = 0;
            for (int i = 0; i < length; i += 2) {
                long one = words[i];
                long other = i + 1 < length ? words[i + 1] : 0;
                words[i / 2] = (one & other) | (sum & (one ^ other));
                sum ^= one ^ other;
            }
            length = Math.ceilDiv(length, 2);
            reached = (threshold & weight) != 0 ? sum & reached : sum | reached;
        }
        return reached;
    }

    /** Takes the other's choice for each creator for which this has none yet. */
    public void fillFrom(Witnesses other) {
        fillFrom(other, 0, 0, creators.length);
    }

    /** The same from a part of the other to a part of this. */
    void fillFrom(Witnesses other, int fromWord, int toWord, int words) {
        for (int digit = 0; digit < other.digits.length; digit++) {
            for (int word = 0; word < words; word++) {
                setDigits(digit, toWord + word, other.digits[digit][fromWord + word] & ~creators[toWord + word]);
            }
        }
        for (int word = 0; word < words; word++) {
            creators[toWord + word] |= other.creators[fromWord + word];
        }
    }

    /** A copy of so many words of 64 creators, as a set by itself. */
    Witnesses part(int firstWord, int words) {
        var part = new Witnesses(words * Long.SIZE);
        part.fillFrom(this, firstWord, 0, words);
        return part;
    }

    /** Adds a witness of a creator that has none here yet. */
    public void add(int creator, int forkNumber) {
        creators[creator / Long.SIZE] |= 1L << creator;
        for (int digit = 0; forkNumber >> digit != 0; digit++) {
            setDigits(digit, creator / Long.SIZE, (long) (forkNumber >> digit & 1) << creator);
        }
    }

    public boolean contains(int creator, int forkNumber) {
        return hasOneOf(creator) && forkNumberOf(creator) == forkNumber;
    }

    public boolean hasOneOf(int creator) {
        return (creators[creator / Long.SIZE] >>> creator & 1) != 0;
    }

    public int forkNumberOf(int creator) {
        int number = 0;
        for (int digit = 0; digit < digits.length; digit++) {
            number |= (int) (digits[digit][creator / Long.SIZE] >>> creator & 1) << digit;
        }
        return number;
    }

    /** Whether the two choose the same witness wherever both have one. */
    public boolean agreesWith(Witnesses other) {
        for (int word = 0; word < creators.length; word++) {
            if ((creators[word] & other.creators[word] & differences(other, word)) != 0) {
                return false;
            }
        }
        return true;
    }

    public BitSet creators() {
        return BitSet.valueOf(creators);
    }

    public int size() {
        int size = 0;
        for (long word : creators) {
            size += Long.bitCount(word);
        }
        return size;
    }

    private long differences(Witnesses other, int word) {
        long differences = 0;
        for (int digit = 0; digit < Math.max(digits.length, other.digits.length); digit++) {
            differences |= digit(digit, word) ^ other.digit(digit, word);
        }
        return differences;
    }

    private long digit(int digit, int word) {
        return digit < digits.length ? digits[digit][word] : 0;
    }

    private void setDigits(int digit, int word, long ones) {
        if (ones == 0) {
            return;
        }
        while (digits.length <= digit) {
            digits = Arrays.copyOf(digits, digits.length + 1);
            digits[digits.length - 1] = new long[creators.length];
        }
        digits[digit][word] |= ones;
    }
}
