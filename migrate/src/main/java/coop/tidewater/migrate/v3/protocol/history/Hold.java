package coop.tidewater.migrate.v3.protocol.history;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v3.protocol.state.Ranges;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * A seat's word on a period. It counts only in that seat's own event, which is signed already, and in the epoch that its item names.
 *
 * @param edition the height at which the edition opened. A hold of the sealed one counts whatever this is
 */
public record Hold(int seat, long period, long edition, Claim claim) {

    /**
     * The seat has synced its shard of the contents with that digest, and read it back. Or else it cannot code them, for lack of texts.
     *
     * @param position that the period's blocks reach, if it has any
     * @param lostTexts the first posts that are not erased, and whose texts it cannot get
     * @param isFinal their erasure was certified once, so it does not need the word of every seat
     */
    public record Claim(Hash digest, int shards, long position, Ranges lostTexts, boolean isFinal) {
        public static final int MAX_LOST_TEXTS = 64;

        /** Of a sealed period: too few seats give their shards. */
        public static final Claim DOUBT = new Claim(Hash.ZERO, 1, 0, Ranges.NONE, true);

        public Claim {
            require(shards > 0 && lostTexts.size() <= MAX_LOST_TEXTS, "a claim has no shards, or too many posts");
        }

        /** @param source the edition that lacks them too, or zero */
        public static Claim ofLost(Ranges posts, Hash source, boolean isFinal) {
            return new Claim(source, 1, 0, posts, isFinal);
        }

        public boolean holds() {
            return lostTexts.isEmpty();
        }

        /**
         * So many holders leave enough honest ones to rebuild it. That is a supermajority of the roster that it was coded for, and one more
         * for each liar that this one allows beyond it. It is always more than can be lying.
         */
        public int holdersNeededIn(Roster roster) {
            return Roster.supermajority(shards) - Roster.tolerated(shards) + roster.tolerated();
        }

        static Claim decode(Decoder in) {
            return new Claim(
                    Hash.decode(in),
                    in.varint(Roster.MAX_SEATS),
                    in.varint(),
                    Ranges.decode(in, 0, MAX_LOST_TEXTS),
                    in.flag());
        }

        void encode(Encoder out) {
            digest.encode(out);
            lostTexts.encode(out.varint(shards).varint(position), 0);
            out.flag(isFinal);
        }
    }

    public static Hold decode(Decoder in) {
        return new Hold(in.varint(Seat.MAX_ID), in.varint(), in.varint(), Claim.decode(in));
    }
}
