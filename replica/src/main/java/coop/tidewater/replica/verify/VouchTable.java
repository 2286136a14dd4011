package coop.tidewater.replica.verify;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Slot;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Who has vouched for one round's events, the first of each slot only. It is searched 300,000 times a second, so it is
 * laid out as a vouch reads it: neighbouring creators side by side, and a row of bits for each voucher.
 */
final class VouchTable {
    /** An event with items, and what has been done about their signatures. */
    static final class Case {
        final Event event;
        /** On the ring, from its creator to this node. The nearer vouchers are within these, the creator included. */
        final int steps;

        int vouchers;
        int nearerVouchers;
        boolean isChecked;
        boolean isFoundGood;
        long orderedRound = Long.MAX_VALUE;

        Case(Event event, int steps) {
            this.event = event;
            this.steps = steps;
        }
    }

    private final BitSet[] cellsByVoucher;
    private @Nullable Case[] cases = {};

    VouchTable(int rosterSize) {
        cellsByVoucher = new BitSet[rosterSize];
        Arrays.setAll(cellsByVoucher, _ -> new BitSet());
    }

    void open(Case fresh) {
        int cell = cellOf(fresh.event.ref().packedSlot());
        cases = cell < cases.length ? cases : Arrays.copyOf(cases, 2 * cell + 1);
        cases[cell] = fresh;
    }

    @Nullable
    Case find(long packedSlot) {
        return cellOf(packedSlot) < cases.length ? cases[cellOf(packedSlot)] : null;
    }

    /** Returns the slot's case, unless it has none or has had this voucher before. */
    @Nullable
    Case enter(long packedSlot, int voucher) {
        Case found = find(packedSlot);
        if (found == null || cellsByVoucher[voucher].get(cellOf(packedSlot))) {
            return null;
        }
        cellsByVoucher[voucher].set(cellOf(packedSlot));
        return found;
    }

    private int cellOf(long packedSlot) {
        return Slot.indexOf(packedSlot) * cellsByVoucher.length + Slot.creatorOf(packedSlot);
    }
}
