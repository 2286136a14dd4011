package coop.tidewater.replica.host;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * What a node must remember about an event, and could not work out again from the graph. Notes go into the event log, and
 * are trimmed with it. They are written only about forks, hoards and countersigned blocks. docs/ORDER.md has the words.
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
        /** This node has told a peer that it has built on the event. */
        CLAIMED,
        /** It has taken the event on a peer's claim. */
        TAKEN,

        /** It may have countersigned a block. In place of an event's name stand the block's round and its hash. */
        COUNTERSIGNED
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
