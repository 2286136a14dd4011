package coop.tidewater.migrate.v1.protocol.state;

import coop.tidewater.protocol.wire.Encoder;

/** A leaf of the state: its encoding is what is hashed. */
public sealed interface StateRecord permits Account, Space, Post, Governance, Erasures, Coop, NumberPage, RunRecord {
    void encode(Encoder out);

    default byte[] bytes() {
        var out = new Encoder();
        encode(out);
        return out.toBytes();
    }
}
