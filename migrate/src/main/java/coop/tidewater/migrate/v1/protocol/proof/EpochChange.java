package coop.tidewater.migrate.v1.protocol.proof;

import coop.tidewater.migrate.v1.protocol.block.CertifiedHeader;
import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** One link of the chain by which a client gets from the genesis roster to the current one. */
public record EpochChange(CertifiedHeader lastBlock, Roster next) {

    public static EpochChange decode(Decoder in) {
        return new EpochChange(CertifiedHeader.decode(in), Roster.decode(in));
    }

    public void encode(Encoder out) {
        lastBlock.encode(out);
        next.encode(out);
    }
}
