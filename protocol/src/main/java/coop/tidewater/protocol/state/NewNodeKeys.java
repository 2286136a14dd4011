package coop.tidewater.protocol.state;

import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Codec;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * Keys that an operator can seat without a vote. Nobody reviews them, so both sign the whole seat. Otherwise another operator could copy them
 * into a seat of its own, and keep their owner out.
 */
public record NewNodeKeys(Candidate candidate, Signature byNodeKey, BlsSignature byBlockKey) {
    private static final String DOMAIN = "commons/new-node-keys/1";
    private static final Codec<NewNodeKeys> CODEC = Codec.of(NewNodeKeys.class);

    public static NewNodeKeys sign(Seat seat, SigningKey nodeKey, BlsSecretKey blockKey) {
        return new NewNodeKeys(
                new Candidate(seat, blockKey.provePossession()),
                nodeKey.sign(message(seat)),
                blockKey.sign(Hash.of(message(seat))));
    }

    public Seat seat() {
        return candidate.seat();
    }

    /** It takes two pairings. */
    public boolean isProved() {
        byte[] message = message(seat());
        return seat().nodeKey().verifies(message, byNodeKey)
                && candidate.possessesItsBlockKey()
                && Bls.verifies(List.of(seat().blockKey()), Hash.of(message), byBlockKey);
    }

    private static byte[] message(Seat seat) {
        var out = new Encoder().text(DOMAIN);
        seat.encode(out);
        return out.toBytes();
    }

    public static NewNodeKeys decode(Decoder in) {
        return CODEC.decode(in);
    }

    public void encode(Encoder out) {
        CODEC.encode(this, out);
    }
}
