package coop.tidewater.node.archive;

import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** Where a rescue began an epoch: after the block of that height. */
record RestartPoint(EpochId began, long height) {
    static RestartPoint decode(Decoder in) {
        return new RestartPoint(EpochId.decode(in), in.varint());
    }

    void encode(Encoder out) {
        began.encode(out);
        out.varint(height);
    }
}
