package coop.tidewater.replica.host;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * What a node must remember about an event, and could not work out again from the graph. Notes go into the event log, and
 * are trimmed with it. They are written only about hoards and in stalls. SECURITY.md has the words.
 *
 * @param account who was charged, where the kind does not say
 * @param bytes how much was charged
 */
public record Note(Kind kind, long epoch, EventRef event, int account, long bytes) {
    public enum Kind {
        /** This node backs the event and its ancestors. */
        BACKED,
        /** A supermajority has said that they do. */
        CONFIRMED,
        /** This node has given its word for the event. */
        PLEDGED,
        /** So too, but beyond its pledge. */
        DOUBTED,
        /** A sponsor has paid for it. */
        SPONSORED,
        /** It came from the bottom up. */
        TAKEN,
        /** And on one peer's word. */
        TAKEN_ON_A_PLEDGE,
        /** Whose own chain it goes on. */
        TAKEN_AS_ITS_OWN
    }

    public static Note decode(Decoder in) {
        return new Note(
                in.choice(Kind.values()), in.varint(), EventRef.decode(in), in.varint(Integer.MAX_VALUE), in.varint());
    }

    public void encode(Encoder out) {
        event.encode(out.choice(kind).varint(epoch));
        out.varint(account).varint(bytes);
    }
}
