package coop.tidewater.protocol.block;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;

/** A certified block, with all that a ledger needs to reach its state from the one before. The ledger encodes the body. */
public record Block(CertifiedHeader certified, byte[] body) {
    public static final int MAX_BODY_BYTES = 1 << 30;

    public BlockHeader header() {
        return certified.header();
    }

    public boolean hasItsBody() {
        try {
            return BlockBody.hashOf(body).equals(header().bodyHash());
        } catch (MalformedException notABody) {
            return false;
        }
    }

    /** For a block that has its body, and that this committee has certified. */
    public boolean hasSignedEvidence(Committee committee) {
        return openSignatures(committee.network()).stream().allMatch(open -> open.holds(committee.roster()));
    }

    /** The signatures in its body that the certificate does not cover: see {@link BlockBody#hashOf}. */
    public List<Evidence.OpenSignature> openSignatures(Hash network) {
        return BlockBody.decodeEvidence(new Decoder(body)).stream()
                .flatMap(lie -> lie.openSignature(network).stream())
                .toList();
    }

    public static Block decode(Decoder in) {
        return new Block(CertifiedHeader.decode(in), in.bytes(MAX_BODY_BYTES));
    }

    public void encode(Encoder out) {
        certified.encode(out);
        out.bytes(body);
    }
}
