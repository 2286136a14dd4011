package coop.tidewater.migrate.v1.protocol.block;

import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.BitSet;

/** A supermajority's signatures on one block, added into one. {@code signers} holds creator numbers; never change it. */
public record Certificate(BitSet signers, BlsSignature aggregate) {
    public boolean hasSupermajorityOf(Roster roster) {
        return signers.length() <= roster.size() && signers.cardinality() >= roster.supermajority();
    }

    public boolean certifies(Hash blockHash, Roster roster) {
        return hasSupermajorityOf(roster)
                && Bls.verifies(
                        signers.stream()
                                .mapToObj(signer -> roster.seat(signer).blockKey())
                                .toList(),
                        blockHash,
                        aggregate);
    }

    public static Certificate decode(Decoder in) {
        byte[] bits = in.bytes(Roster.MAX_SEATS / Byte.SIZE);
        MalformedException.require(bits.length > 0 && bits[bits.length - 1] != 0, "the signers end in a zero byte");
        return new Certificate(BitSet.valueOf(bits), BlsSignature.decode(in));
    }

    public void encode(Encoder out) {
        aggregate.encode(out.bytes(signers.toByteArray()));
    }
}
