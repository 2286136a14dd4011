package coop.tidewater.migrate.v3.protocol.poll;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;
import java.util.List;

/** Says which of 512 consecutive accounts are on a roll. */
public record RollPage(BitSet places) {
    public static final RollPage EMPTY = new RollPage(new BitSet());

    private static final int ACCOUNTS = 512;

    public static PollKey keyOf(long roll, long account) {
        return new PollKey(roll, account - placeOf(account));
    }

    public boolean has(long account) {
        return places.get(placeOf(account));
    }

    public int size() {
        return places.cardinality();
    }

    public RollPage with(List<Long> accounts) {
        var more = (BitSet) places.clone();
        accounts.forEach(account -> more.set(placeOf(account)));
        return new RollPage(more);
    }

    private static int placeOf(long account) {
        return (int) (account % ACCOUNTS);
    }

    public static RollPage decode(Decoder in) {
        return new RollPage(BitSet.valueOf(in.bytes(ACCOUNTS / Byte.SIZE)));
    }

    public void encode(Encoder out) {
        out.bytes(places.toByteArray());
    }
}
