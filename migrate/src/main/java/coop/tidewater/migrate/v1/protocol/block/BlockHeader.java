package coop.tidewater.migrate.v1.protocol.block;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;

/**
 * The result of one decided round. Every round of an epoch gives one, in order; the genesis stands at height 0, with
 * round -1.
 *
 * @param position of the last action so far; positions count from 1
 * @param actionCount how many of those actions are in this block
 * @param actionsRoot the Merkle root of this block's actions with their outcomes
 * @param bodyHash the hash of {@link Block#body()}
 * @param eventsHash a running hash of every event ordered so far, so that even a harmless disagreement shows
 * @param nextRoster the hash of the next epoch's roster, if this block ends its epoch
 */
public record BlockHeader(
        long height,
        long epoch,
        long round,
        long position,
        int actionCount,
        long timeMillis,
        Hash previous,
        Hash actionsRoot,
        Hash bodyHash,
        Hash stateRoot,
        Hash eventsHash,
        Optional<Hash> nextRoster) {
    private static final String DOMAIN = "commons/block/1";

    public BlockHeader {
        MalformedException.require(actionCount <= position, "a block has more actions than positions");
    }

    /** What the certificate signs, and what the next block names as {@link #previous()}. */
    public Hash hash(Hash network) {
        var out = new Encoder(288).text(DOMAIN);
        network.encode(out);
        encode(out);
        return Hash.of(out);
    }

    public long firstPosition() {
        return position - actionCount + 1;
    }

    public boolean endsEpoch() {
        return nextRoster.isPresent();
    }

    public long nextEpoch() {
        return endsEpoch() ? epoch + 1 : epoch;
    }

    public long nextRound() {
        return endsEpoch() ? 0 : round + 1;
    }

    public static BlockHeader decode(Decoder in) {
        return new BlockHeader(
                in.varint(),
                in.varint(),
                in.varint() - 1,
                in.varint(),
                in.varint(Integer.MAX_VALUE),
                in.varint(),
                Hash.decode(in),
                Hash.decode(in),
                Hash.decode(in),
                Hash.decode(in),
                Hash.decode(in),
                in.flag() ? Optional.of(Hash.decode(in)) : Optional.empty());
    }

    public void encode(Encoder out) {
        out.varint(height)
                .varint(epoch)
                .varint(round + 1)
                .varint(position)
                .varint(actionCount)
                .varint(timeMillis);
        previous.encode(out);
        actionsRoot.encode(out);
        bodyHash.encode(out);
        stateRoot.encode(out);
        eventsHash.encode(out);
        out.flag(endsEpoch());
        nextRoster.ifPresent(hash -> hash.encode(out));
    }
}
