package coop.tidewater.replica.verify;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import org.jspecify.annotations.Nullable;

/**
 * Who has vouched for one round's events, the first of each creator only. It is searched 300,000 times a second, so it is
 * laid out as a vouch reads it: flat arrays by creator, and a row of bits for each voucher.
 */
final class VouchTable {
    /** An event with items, and what has been done about their signatures. */
    static final class Case {
        final Event event;
        boolean isChecked;
        boolean isFoundGood;
        boolean isVouchedFor;
        long orderedRound = Long.MAX_VALUE;

        Case(Event event) {
            this.event = event;
        }
    }

    private final int seats;
    private final int self;
    private final @Nullable Case[] cases;
    private final @Nullable EventRef[] refs;
    private final short[] vouchers;
    private final short[] nearerVouchers;
    private final long[] hasVouched;

    VouchTable(int seats, int self) {
        this.seats = seats;
        this.self = self;
        cases = new Case[seats];
        refs = new EventRef[seats];
        vouchers = new short[seats];
        nearerVouchers = new short[seats];
        hasVouched = new long[Math.ceilDiv(seats * seats, Long.SIZE)];
    }

    void open(Case fresh) {
        int creator = fresh.event.creator();
        cases[creator] = fresh;
        refs[creator] = fresh.event.ref();
        vouchers[creator] = 0;
    }

    @Nullable
    Case caseOf(int creator) {
        return cases[creator];
    }

    @Nullable
    EventRef refOf(int creator) {
        return creator < seats ? refs[creator] : null;
    }

    /** Returns how many vouchers the creator's case now has, or 0 if there is none, or it has had this voucher before. */
    int enter(int creator, int voucher) {
        int bit = voucher * seats + creator;
        if (refOf(creator) == null || (hasVouched[bit / Long.SIZE] & (1L << bit)) != 0) {
            return 0;
        }
        hasVouched[bit / Long.SIZE] |= 1L << bit;
        if (steps(creator, voucher, seats) < steps(creator, self, seats)) {
            nearerVouchers[creator]++;
        }
        return ++vouchers[creator];
    }

    /** Those on the ring between the creator and this node, the creator included. */
    int nearerVouchersOf(int creator) {
        return nearerVouchers[creator];
    }

    static int steps(int from, int to, int seats) {
        return to < from ? to - from + seats : to - from;
    }
}
