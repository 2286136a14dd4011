package coop.tidewater.client;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.Version1Evidence;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** Proof that a node lied, which anyone who knows the network's id can check offline. */
public record EvidenceFile(RosterChain lineage, Evidence evidence) {
    private static final String MAGIC = "commons/evidence/1";

    /** Gives the liar's seat, or throws an {@link UnprovedException}. */
    public Seat verify(Hash network) {
        return verify(network, Evidence::holds);
    }

    public Seat verify(Hash network, Evidence.Judge judge) {
        Committee committee = lineage.verify(network).newest();
        UnprovedException.check(judge.upholds(evidence, committee), "it does not show a lie that a node signed");
        UnprovedException.check(
                !(evidence instanceof Version1Evidence old && old.mayBeOfTwoBeginnings()),
                "it is of version 1, and an honest node would have signed the same if a rescue began that epoch twice");
        return committee.roster().seat(evidence.creator());
    }

    public static EvidenceFile fromBytes(byte[] bytes) {
        return Decoder.whole(bytes, in -> new EvidenceFile(RosterChain.decode(MAGIC, in), Evidence.decode(in)));
    }

    public byte[] bytes() {
        Encoder out = lineage.encode(MAGIC);
        evidence.encode(out);
        return out.toBytes();
    }
}
