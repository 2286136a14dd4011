package coop.tidewater.replica.dag;

import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Reputation;
import coop.tidewater.replica.wire.CompactEvent;

/** Checks the signatures and tickets of the events that peers send, and holds a bad one against its sender. */
final class EventSignatures {
    private final Committee committee;
    private final SignatureChecks signatures;
    private final DrawTickets tickets;
    private final Reputation reputation;
    private final Counters counters;

    EventSignatures(
            Committee committee,
            SignatureChecks signatures,
            DrawTickets tickets,
            Reputation reputation,
            Counters counters) {
        this.committee = committee;
        this.signatures = signatures;
        this.tickets = tickets;
        this.reputation = reputation;
        this.counters = counters;
    }

    boolean isSigned(int sender, CompactEvent event) {
        Seat creator = committee.roster().seat(event.ref().creator());
        Signature signature = event.signed().signature();
        boolean isSigned = event.isKnownToBeSignedBy(creator.nodeKey())
                || isSound(
                        sender,
                        signatures.signer().isEventSignedBy(creator, event.ref().hash(), signature));
        if (isSigned && !tickets.isSound(event.signed().header())) {
            reputation.report(sender, Offence.FORGED_TICKET);
            counters.add(Mark.EVENTS_REJECTED);
            return false;
        }
        return isSigned;
    }

    private boolean isSound(int sender, boolean isSigned) {
        if (!isSigned) {
            reputation.report(sender, Offence.BAD_SIGNATURE);
            counters.add(Mark.EVENTS_REJECTED);
        }
        return isSigned;
    }

    boolean holds(int sender, ForkProof proof) {
        return proof.holds(committee, (accused, signed) -> isSound(sender, signatures.isSignedBy(accused, signed)));
    }
}
