package coop.tidewater.replica.host;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;

/** Checks what other nodes have signed for this network. */
public record SignatureChecks(Hash network, Signer signer) {
    /** As {@link Lineage#certifies(CertifiedHeader)}, with this node's signer. */
    public boolean isCertified(CertifiedHeader block, Lineage lineage) {
        return lineage.certifies(block, this::isSignedBy);
    }

    /** For a block whose certificate holds: whether its body is the true one, with the signatures that its header leaves open. */
    public boolean isWhole(Block block, Lineage lineage) {
        Roster signers = lineage.committee(block.header().epoch()).orElseThrow().roster();
        return block.hasItsBody()
                && block.openSignatures(network).stream()
                        .allMatch(open -> open.creator() < signers.size()
                                && signer.isEventSignedBy(
                                        signers.seat(open.creator()), open.event(), open.signature()));
    }

    /** That is enough to countersign the header, and proves nothing to a client. */
    public boolean isSignedByAMajority(Committee committee, BlockHeader header, Certificate sum) {
        return sum.signers().length() <= committee.roster().size()
                && sum.signers().cardinality() >= committee.roster().majority()
                && holds(sum, committee, header);
    }

    private boolean isSignedBy(Committee committee, CertifiedHeader block) {
        return block.certificate().hasSupermajorityOf(committee.roster())
                && holds(block.certificate(), committee, block.header());
    }

    private boolean holds(Certificate sum, Committee committee, BlockHeader header) {
        return signer.isBlockSignedBy(
                sum.signers().stream().mapToObj(committee.roster()::seat).toList(),
                committee.shareMessage(header),
                sum.aggregate());
    }

    public boolean isSignedBy(Seat creator, SignedHeader event) {
        return signer.isEventSignedBy(creator, event.header().hash(network), event.signature());
    }
}
