package coop.tidewater.protocol.claim;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Numbering;
import java.util.Optional;

/**
 * Stands in the place of a request's time, and says that the payment is for a claim. It then pays that or nothing. So an invoice's link is a
 * request's link, and whatever can pay one can pay the other.
 *
 * @param debtor or {@link ClaimKey#ANYBODY}. The code has room only for its {@linkplain Numbering place}, so that is what is read back
 * @param secret the invoice's, with which anybody may pay it. The debtor may give 0
 */
public record ClaimCode(long debtor, int secret) {
    public static final int MAX_SECRET = (1 << 20) - 1;

    /** Far above any time, and within what a double holds. */
    private static final long LEAST = 1L << 52;

    public static Optional<ClaimCode> in(long madeSecond) {
        return madeSecond / LEAST == 1
                ? Optional.of(new ClaimCode(
                        Integer.toUnsignedLong((int) madeSecond) - 1, (int) (madeSecond >> Integer.SIZE) & MAX_SECRET))
                : Optional.empty();
    }

    /** Never 0. */
    public static int secretOf(Hash actionId) {
        return 1 + (int) ((Hash.of(actionId.bytes()).first() >>> Integer.SIZE) % MAX_SECRET);
    }

    public long asMade() {
        return LEAST + ((long) secret << Integer.SIZE) + Numbering.placeOf(debtor) + 1;
    }

    /** Whether that account is the debtor of a code that was read back. */
    public boolean isOf(long account) {
        return debtor == Numbering.placeOf(account);
    }

    /** Of one that was read back: with its debtor's whole number. */
    public ClaimCode numbered(Numbering numbering) {
        return debtor < Numbering.PLACES ? new ClaimCode(numbering.numberAt(debtor), secret) : this;
    }
}
