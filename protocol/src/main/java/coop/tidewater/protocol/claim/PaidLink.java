package coop.tidewater.protocol.claim;

import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;

/**
 * A dated request that an account has paid. Those on the same terms lie together.
 *
 * @param mark the {@linkplain Debt.Request#mark request's}
 */
public record PaidLink(long mark, long madeSecond) {
    public static PaidLink of(Debt.Request request) {
        return new PaidLink(request.mark(), request.madeSecond());
    }

    /** From then on no payment can name it, so its record can go. */
    public boolean hasLapsedAt(long timeMillis) {
        return madeSecond < timeMillis / 1000 - Duration.ofDays(Claim.KEPT_DAYS).toSeconds();
    }

    public static PaidLink decode(Decoder in) {
        return new PaidLink(in.fixed64(), Sort.Format.NUMBER.decode().apply(in));
    }

    public void encode(Encoder out) {
        Sort.Format.NUMBER.encode().accept(madeSecond, out.fixed64(mark));
    }
}
