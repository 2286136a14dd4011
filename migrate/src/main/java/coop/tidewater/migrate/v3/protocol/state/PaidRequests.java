package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.action.PaymentName;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * What an account's tree says of all the requests that it has paid. Without room it forgets an old one for each that is new, and from then
 * on pays none that is as old. So a new request can always be paid, and none twice.
 *
 * @param completeFromSecond every paid request that was made then or later has its entry
 */
public record PaidRequests(long completeFromSecond, long count) {
    public static final PaidRequests NONE = new PaidRequests(0, 0);
    /** An account remembers so many whatever its co-op has left. */
    public static final int MIN_ENTRIES = 32;

    /** @param byRow a run's row paid it. That stops no other row, since next month's wage may have the same terms */
    public record Entry(long madeSecond, boolean byRow) {
        public static Entry decode(Decoder in) {
            return new Entry(in.varint(), in.flag());
        }

        public void encode(Encoder out) {
            out.varint(madeSecond).flag(byRow);
        }
    }

    public boolean mayHaveForgotten(Operation.PayRequest request) {
        return request.madeSecond() < completeFromSecond;
    }

    /** The key of its entry. A request without a name is known by its time. */
    public static long markOf(Operation.PayRequest request) {
        String name = PaymentName.fold(request.reference());
        Encoder terms = new Encoder()
                .varint(request.recipient())
                .varint(request.amount())
                .text(name)
                .varint(name.isEmpty() ? request.madeSecond() : 0);
        return Hash.of(terms).first();
    }

    public static PaidRequests decode(Decoder in) {
        return new PaidRequests(in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        out.varint(completeFromSecond).varint(count);
    }
}
