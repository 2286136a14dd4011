package coop.tidewater.migrate.v1.log;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v1.protocol.event.Slot;
import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;

/**
 * Encodes at most one slot for each creator, none above a given round, in half a byte a creator: 300 parents take 150
 * bytes where their hashes would take 10,000. A code names a recent round and a low index; the rare others follow.
 */
final class SlotCodec {
    private static final int CODE_BITS = 4;
    private static final int CODE_MASK = (1 << CODE_BITS) - 1;
    private static final int ABSENT = 0;
    private static final int SPELLED_OUT = 15;
    private static final int INDEXES_PER_ROUND = 5;

    private SlotCodec() {}

    static void encode(long[] slots, long topRound, Encoder out) {
        long[] byCreator =
                new long[Arrays.stream(slots).mapToInt(Slot::creatorOf).max().orElse(-1) + 1];
        Arrays.fill(byCreator, -1);
        for (long slot : slots) {
            byCreator[Slot.creatorOf(slot)] = slot;
        }
        var codes = new byte[(byCreator.length + 1) / 2];
        var rare = new Encoder();
        for (int creator = 0; creator < byCreator.length; creator++) {
            long slot = byCreator[creator];
            int code = slot < 0 ? ABSENT : codeOf(topRound - Slot.roundOf(slot), Slot.indexOf(slot));
            codes[creator / 2] |= (byte) (code << shiftOf(creator));
            if (code == SPELLED_OUT) {
                rare.varint(topRound - Slot.roundOf(slot)).varint(Slot.indexOf(slot));
            }
        }
        out.bytes(codes).raw(rare.buffer(), 0, rare.size());
    }

    /** The slots by ascending creator. */
    static long[] decode(Decoder in, long topRound) {
        byte[] codes = in.bytes(Roster.MAX_SEATS / 2);
        var slots = new long[2 * codes.length];
        int count = 0;
        for (int creator = 0; creator < slots.length; creator++) {
            int code = (codes[creator / 2] >> shiftOf(creator)) & CODE_MASK;
            if (code != ABSENT) {
                long round = topRound - (code == SPELLED_OUT ? in.varint() : (code - 1) / INDEXES_PER_ROUND);
                int index = code == SPELLED_OUT ? in.varint(Slot.MAX_INDEX) : (code - 1) % INDEXES_PER_ROUND;
                require(round >= 0 && round <= Slot.MAX_ROUND, "a slot's round is out of range");
                slots[count++] = Slot.pack(creator, round, index);
            }
        }
        return count == slots.length ? slots : Arrays.copyOf(slots, count);
    }

    private static int shiftOf(int creator) {
        return CODE_BITS * (creator % 2);
    }

    private static int codeOf(long roundsBack, int index) {
        return index < INDEXES_PER_ROUND
                ? (int) Math.min(SPELLED_OUT, 1 + roundsBack * INDEXES_PER_ROUND + index)
                : SPELLED_OUT;
    }
}
