package coop.tidewater.replica.verify;

import coop.tidewater.protocol.event.EventRef;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Who has vouched for each creator's latest events. It is searched 300,000 times a second, so it is flat arrays. An
 * event that is pushed out, or not found, is simply checked when it is applied.
 */
final class VouchTable {
    private static final int PER_CREATOR = 64;

    /** An event with items, and what has been done about their signatures. */
    static final class Case {
        final EventRef ref;
        final BitSet vouchers = new BitSet();
        int voucherCount;
        boolean isChecked;
        long orderedRound = Long.MAX_VALUE;

        Case(EventRef ref) {
            this.ref = ref;
        }
    }

    private final long[] slots;
    private final @Nullable Case[] cases;
    private final int[] opened;

    VouchTable(int rosterSize) {
        slots = new long[rosterSize * PER_CREATOR];
        cases = new Case[slots.length];
        opened = new int[rosterSize];
        Arrays.fill(slots, -1);
    }

    void open(Case fresh) {
        int place = placeOf(fresh.ref.creator(), ++opened[fresh.ref.creator()]);
        slots[place] = fresh.ref.packedSlot();
        cases[place] = fresh;
    }

    /** An honest creator's events are admitted in order, so the search ends at the first older slot. */
    @SuppressWarnings("ReferenceEquality") // Only a short cut before equals.
    @Nullable
    Case find(EventRef event) {
        for (int back = 0; back < PER_CREATOR; back++) {
            int place = placeOf(event.creator(), opened[event.creator()] - back);
            if (slots[place] <= event.packedSlot()) {
                Case found = cases[place];
                return found != null && (found.ref == event || found.ref.equals(event)) ? found : null;
            }
        }
        return null;
    }

    private static int placeOf(int creator, int number) {
        return creator * PER_CREATOR + (number & (PER_CREATOR - 1));
    }
}
