package coop.tidewater.migrate.v1.protocol.block;

import coop.tidewater.migrate.v1.protocol.event.SignedHeader;
import coop.tidewater.migrate.v1.protocol.proof.Evidence;
import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.stream.Stream;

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

    /** Whether all of it is as that roster certified it. */
    public boolean holds(Hash network, Roster roster) {
        return hasItsBody() && certified.holds(network, roster) && hasSignedEvidence(network, roster);
    }

    /** For a block that has its body. */
    public boolean hasSignedEvidence(Hash network, Roster roster) {
        return forgedEvents().stream()
                .allMatch(event -> event.isSignedBy(
                        roster.seat(event.header().slot().creator()).nodeKey(), network));
    }

    /** The signatures in its body that the certificate does not cover: see {@link BlockBody#hashOf}. */
    public List<SignedHeader> forgedEvents() {
        return BlockBody.decodeEvidence(new Decoder(body)).stream()
                .flatMap(lie -> lie instanceof Evidence.Forgery forgery ? Stream.of(forgery.event()) : Stream.empty())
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
