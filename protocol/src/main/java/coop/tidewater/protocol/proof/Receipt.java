package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** Proof of an action's position in the total order, and of its outcome: a Merkle path to a certified header. It verifies offline. */
public record Receipt(Inclusion inclusion, CertifiedHeader block) {
    public Hash actionId() {
        return inclusion.actionId();
    }

    public long position() {
        return inclusion.position();
    }

    public Outcome outcome() {
        return inclusion.outcome();
    }

    /** The whole check, given the committee of the block's epoch. The caller compares the action's id. */
    public boolean holds(Committee committee) {
        return inclusion.isIn(block.header()) && committee.certifies(block);
    }

    public static Receipt decode(Decoder in) {
        return new Receipt(Inclusion.decode(in), CertifiedHeader.decode(in));
    }

    public void encode(Encoder out) {
        inclusion.encode(out);
        block.encode(out);
    }
}
