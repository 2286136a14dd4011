package coop.tidewater.protocol.state;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * What versions 2 and 3 left in an account's tree about the requests that it paid. Without room they dropped an old one for each that was new.
 *
 * @param completeFromSecond every paid request that was made then or later has its entry
 * @param count of the entries that its co-op answers for
 */
public record PaidRequests(long completeFromSecond, long count) {
    public static final PaidRequests NONE = new PaidRequests(0, 0);
    /** So many cost its co-op nothing. */
    public static final int MIN_ENTRIES = 32;

    /**
     * Terms that are paid.
     *
     * @param madeSecond it counts for every request on those terms that was made until then
     * @param byRow only rows of runs have paid them. That stops no other row, since next month's wage may have the same terms
     */
    public record Entry(long madeSecond, boolean byRow) {
        /** Links have paid them. That stops rows and undated requests, but no other link. */
        public static final Entry OF_LINKS = new Entry(0, false);

        public Entry and(Entry other) {
            return new Entry(Math.max(madeSecond, other.madeSecond), byRow && other.byRow);
        }

        public static Entry decode(Decoder in) {
            return new Entry(in.varint(), in.flag());
        }

        public void encode(Encoder out) {
            out.varint(madeSecond).flag(byRow);
        }
    }

    /** Whether version 3 refuses it as too old. */
    public boolean mayHaveForgotten(Operation.PayRequest request) {
        return request.madeSecond() < completeFromSecond;
    }

    /** The key of its entry. A request without a name is known by its time. */
    public static long markOf(Operation.PayRequest request) {
        return request.request().mark();
    }

    public static PaidRequests decode(Decoder in) {
        return new PaidRequests(in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        out.varint(completeFromSecond).varint(count);
    }
}
