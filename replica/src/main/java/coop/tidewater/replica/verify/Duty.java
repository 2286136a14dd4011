package coop.tidewater.replica.verify;

import static coop.tidewater.replica.Tuning.DUTY_ROUNDS;
import static coop.tidewater.replica.Tuning.SHORTFALL_WEIGHT;

/**
 * Whose events this node checks as they come. The roster is a ring, and it takes the creators just before itself: as many as have lately
 * had too few vouchers between them and it. So when vouchers die, lag or keep silent, the next step in. One far creator's events do not
 * move it, since those that lack vouchers by themselves came too late for any. Every answer is safe.
 */
final class Duty {
    private final int vouchersWanted;

    /** By a creator's steps before this node: how much its events have lately needed this node. Below zero they have not. */
    private final double[] needs;

    private int reach;

    Duty(int seats, int vouchersWanted) {
        this.vouchersWanted = vouchersWanted;
        this.needs = new double[seats];
        this.reach = seats;
    }

    void inheritFrom(Duty earlier) {
        reach = vouchersWanted + earlier.reach - earlier.vouchersWanted;
    }

    boolean covers(int steps) {
        return steps < reach;
    }

    /** @param nearerVouchers those between the creator and this node, the creator included */
    void cameDue(int steps, int nearerVouchers) {
        needs[steps] += nearerVouchers < vouchersWanted ? SHORTFALL_WEIGHT : -1;
    }

    /** After a round's events have come due. */
    void review() {
        reach = vouchersWanted;
        double sum = 0;
        double most = 0;
        for (int steps = vouchersWanted; steps < needs.length; steps++) {
            sum += needs[steps];
            needs[steps] *= 1 - 1.0 / DUTY_ROUNDS;
            if (sum > most) {
                most = sum;
                reach = steps + 1;
            }
        }
    }
}
