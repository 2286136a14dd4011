package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/** One link of the chain by which a client gets from the genesis roster to the current one. */
public record EpochChange(CertifiedHeader lastBlock, Roster next) {
    /** Whether the ending epoch's roster certified {@link #next()} as its successor. */
    public boolean follows(Hash network, Roster ending) {
        return lastBlock.header().nextRoster().equals(Optional.of(next.hash()))
                && next.epoch() == ending.epoch() + 1
                && lastBlock.holds(network, ending);
    }

    public static EpochChange decode(Decoder in) {
        return new EpochChange(CertifiedHeader.decode(in), Roster.decode(in));
    }

    public void encode(Encoder out) {
        lastBlock.encode(out);
        next.encode(out);
    }
}
