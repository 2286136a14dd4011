package coop.tidewater.protocol.state;

import coop.tidewater.protocol.wire.Encoder;

/** A leaf of the state: its encoding is what is hashed. */
public interface StateRecord {
    void encode(Encoder out);

    default byte[] bytes() {
        var out = new Encoder();
        encode(out);
        return out.toBytes();
    }
}
