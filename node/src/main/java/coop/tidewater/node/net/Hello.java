package coop.tidewater.node.net;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.net.ProtocolException;

/** The first frame that each side of a link sends: the version of the protocol, and the network. */
final class Hello {
    static final int VERSION = 4;

    /** With room for what a later version may add. */
    static final int MAX_BYTES = 1 << 10;

    private Hello() {}

    static void encode(Hash network, Encoder out) {
        network.encode(out.varint(VERSION));
    }

    static void check(Decoder in, Hash network) throws ProtocolException {
        long version = in.varint();
        if (version != VERSION) {
            throw new ProtocolException("it speaks version " + version + " of the protocol, and this node " + VERSION);
        }
        Hash theirs = Hash.decode(in);
        if (!theirs.equals(network)) {
            throw new ProtocolException("it belongs to another network, " + theirs);
        }
    }
}
