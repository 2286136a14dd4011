package coop.tidewater.node.rescue;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * A node's word that a plan holds all that is on its disk.
 *
 * @param isWorkedOut false if it has no current state, and could not work the blocks out
 */
record Endorsement(int id, Subject subject, boolean isWorkedOut, Signature signature) {
    private static final String DOMAIN = "commons/rescue-endorsement/2";

    /** A plan's hash, with as much of the plan as a node that has never seen it needs to know. */
    record Subject(Hash plan, EpochId closing, long timeMillis, Hash restart, boolean hasItsOwnNonce) {
        static Subject of(RescuePlan plan, Hash network) {
            return new Subject(
                    plan.hash(network),
                    plan.closing(),
                    plan.timeMillis(),
                    plan.restart().hash(network),
                    plan.hasItsOwnNonce());
        }

        boolean supersedes(Subject other) {
            return timeMillis > other.timeMillis && rivals(other);
        }

        /** Whether the two would begin different epochs of one number. A node signs only one of those, in whichever history. */
        boolean rivals(Subject other) {
            return closing.number() == other.closing.number() && !restart.equals(other.restart);
        }

        static Subject decode(Decoder in) {
            return new Subject(Hash.decode(in), EpochId.decode(in), in.varint(), Hash.decode(in), in.flag());
        }

        Encoder encode(Encoder out) {
            plan.encode(out);
            closing.encode(out);
            restart.encode(out.varint(timeMillis));
            return out.flag(hasItsOwnNonce);
        }
    }

    static Endorsement of(int id, Subject subject, boolean isWorkedOut, SigningKey key) {
        return new Endorsement(id, subject, isWorkedOut, key.sign(message(subject, isWorkedOut)));
    }

    boolean holdsIn(Roster roster) {
        int creator = roster.creatorOf(id);
        return creator >= 0 && roster.seat(creator).nodeKey().verifies(message(subject, isWorkedOut), signature);
    }

    /** Both hashes cover the network's. */
    private static byte[] message(Subject subject, boolean isWorkedOut) {
        return subject.encode(new Encoder().text(DOMAIN)).flag(isWorkedOut).toBytes();
    }

    static Endorsement decode(Decoder in) {
        return new Endorsement(in.varint(Seat.MAX_ID), Subject.decode(in), in.flag(), Signature.decode(in));
    }

    void encode(Encoder out) {
        signature.encode(subject.encode(out.varint(id)).flag(isWorkedOut));
    }
}
