package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/** One link of the chain by which a client gets from the genesis roster to the current one. */
public record EpochChange(CertifiedHeader lastBlock, Roster next) {
    /** Whether it has the form of that roster's end. The version never falls, so no later epoch goes back to an older rule for signatures. */
    public boolean fits(Roster ending) {
        BlockHeader last = lastBlock.header();
        return last.epoch() == ending.epoch()
                && last.nextRoster().equals(Optional.of(next.hash()))
                && next.epoch() == ending.epoch() + 1
                && next.version() >= ending.version();
    }

    /**
     * Whether a block of the ending epoch can be in the history. A roster that has handed over has no more say, whatever has become of
     * its keys. And a rescue may have given up blocks that it had certified, of which the first has the last block's height. A restart that a later rescue
     * has given up may be lower, but an epoch ends only once.
     */
    public boolean admits(BlockHeader block) {
        return block.endsEpoch()
                ? block.equals(lastBlock.header())
                : block.height() < lastBlock.header().height();
    }

    /** Whether a rescue has ended the epoch. */
    public boolean isRestart() {
        return lastBlock.header().isRestart();
    }

    public static EpochChange decode(Decoder in) {
        return new EpochChange(CertifiedHeader.decode(in), Roster.decode(in));
    }

    public void encode(Encoder out) {
        lastBlock.encode(out);
        next.encode(out);
    }
}
