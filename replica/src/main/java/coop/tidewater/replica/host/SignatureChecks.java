package coop.tidewater.replica.host;

import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;

/** Checks what other nodes have signed for this network. */
public record SignatureChecks(Hash network, Signer signer) {
    public boolean isCertified(CertifiedHeader block, Roster roster) {
        return block.header().epoch() == roster.epoch()
                && block.certificate().hasSupermajorityOf(roster)
                && signer.isBlockSignedBy(
                        block.certificate().signers().stream()
                                .mapToObj(roster::seat)
                                .toList(),
                        block.header().hash(network),
                        block.certificate().aggregate());
    }

    public boolean isSignedBy(Seat creator, SignedHeader event) {
        return signer.isEventSignedBy(creator, event.header().hash(network), event.signature());
    }
}
