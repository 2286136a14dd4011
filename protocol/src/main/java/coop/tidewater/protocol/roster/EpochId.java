package coop.tidewater.protocol.roster;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * An epoch's identity. Its number alone will not do, since a rescue may give up an epoch and begin another of the same number.
 *
 * @param hash of the header that ended the epoch before, or of the genesis, but see {@link #afterVersion1}.
 *     It fixes all the history before the epoch, and its roster
 */
public record EpochId(long number, Hash hash) {
    public static EpochId first(Hash network) {
        return new EpochId(0, network);
    }

    /** Of the epoch that begins after this block, which ends its own. */
    public static EpochId after(BlockHeader end, Hash network) {
        if (!end.endsEpoch()) {
            throw new IllegalArgumentException("block " + end.height() + " ends no epoch");
        }
        return new EpochId(end.nextEpoch(), end.hash(network));
    }

    /**
     * The same after an epoch of version 1, which is this one. Its certificates name no identity, so its end would also pass after an
     * abandoned beginning. The next identity therefore covers this one.
     */
    EpochId afterVersion1(BlockHeader end, Hash network) {
        var out = new Encoder().text("commons/epoch/2");
        hash.encode(out);
        end.hash(network).encode(out);
        return new EpochId(end.nextEpoch(), Hash.of(out));
    }

    public static EpochId decode(Decoder in) {
        return new EpochId(in.varint(), Hash.decode(in));
    }

    public void encode(Encoder out) {
        hash.encode(out.varint(number));
    }

    @Override
    public String toString() {
        return "epoch " + number + " (" + hash + ")";
    }
}
