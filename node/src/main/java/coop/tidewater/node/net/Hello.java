package coop.tidewater.node.net;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.net.ProtocolException;

/**
 * The first frame that each side of a link sends: the versions of the protocol that it speaks, and the network. Its form never
 * changes, but for what is added at its end. The link speaks the newest version that both sides do.
 */
final class Hello {
    /** With room for what a later version may add. */
    static final int MAX_BYTES = 1 << 10;

    private Hello() {}

    static void encode(Hash network, Encoder out) {
        network.encode(out.varint(Version.oldest()).varint(Version.newest()));
    }

    /** Gives the link's version. */
    static int check(Decoder in, Hash network) throws ProtocolException {
        int oldest = in.varint(Integer.MAX_VALUE);
        int newest = in.varint(Integer.MAX_VALUE);
        Hash theirs = Hash.decode(in);
        if (!theirs.equals(network)) {
            throw new ProtocolException("it belongs to another network, " + theirs);
        }
        int common = Math.min(newest, Version.newest());
        if (common < Math.max(oldest, Version.oldest())) {
            throw new ProtocolException("it speaks versions " + oldest + " to " + newest + " of the protocol"
                    + Version.adviceFor(oldest)
                            .map(". If other nodes say the same, "::concat)
                            .orElse(", which this release no longer does"));
        }
        return common;
    }
}
