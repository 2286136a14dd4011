package coop.tidewater.protocol.claim;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * All that a landlord or a tenant can do to the terms of a {@link Rent}. Each says how it is to stand, so none does more if it is repeated.
 * A field that its deed has no use for is 0. Days count from 1970.
 *
 * @param party the other account
 */
public record RentChange(Deed deed, long party, String name, long amount, long firstDay, long lastDay, long ceiling) {
    public enum Deed {
        OFFER,
        WITHDRAW,
        AMEND,
        END,
        ACCEPT,
        DECLINE,
        /** Sets the ceiling, and lets the landlord collect again. */
        ALLOW,
        GIVE_NOTICE;

        public boolean isLandlords() {
            return this == OFFER || this == WITHDRAW || this == AMEND || this == END;
        }
    }

    public RentChange {
        Mandate.requireName(name);
        boolean hasOffer = deed == Deed.OFFER || deed == Deed.ACCEPT;
        boolean hasAmount = hasOffer || deed == Deed.AMEND;
        boolean hasLastDay = hasOffer || deed == Deed.END || deed == Deed.GIVE_NOTICE;
        require(party >= 0 && party < Numbering.LIMIT, "that needs the other party's account");
        require(hasAmount ? amount > 0 : amount == 0, "a rent's amount is above zero");
        require(
                deed == Deed.ACCEPT || deed == Deed.ALLOW ? ceiling >= Math.max(1, amount) : ceiling == 0,
                "a rent's ceiling is at least its amount");
        require(
                Math.min(firstDay, lastDay) >= 0
                        && firstDay <= (hasAmount ? Claim.LAST_DAY : 0)
                        && lastDay <= (hasLastDay ? Claim.LAST_DAY : 0),
                "a rent's days are from 1970 to 9999");
        if (hasOffer) {
            var _ = new RentOffer(name, amount, firstDay, lastDay);
        }
    }

    /** It takes the place of an earlier offer with that name. */
    public static RentChange offer(long tenant, RentOffer terms) {
        return new RentChange(Deed.OFFER, tenant, terms.name(), terms.amount(), terms.firstDay(), terms.lastDay(), 0);
    }

    public static RentChange withdraw(long tenant, String name) {
        return new RentChange(Deed.WITHDRAW, tenant, name, 0, 0, 0, 0);
    }

    public static RentChange amend(long tenant, String name, long amount, long fromDay) {
        return new RentChange(Deed.AMEND, tenant, name, amount, fromDay, 0, 0);
    }

    public static RentChange end(long tenant, String name, long lastDay) {
        return new RentChange(Deed.END, tenant, name, 0, 0, lastDay, 0);
    }

    /** The ledger refuses it unless those are the terms on offer. */
    public static RentChange accept(long landlord, RentOffer terms, long ceiling) {
        return new RentChange(
                Deed.ACCEPT, landlord, terms.name(), terms.amount(), terms.firstDay(), terms.lastDay(), ceiling);
    }

    public static RentChange decline(long landlord, String name) {
        return new RentChange(Deed.DECLINE, landlord, name, 0, 0, 0, 0);
    }

    public static RentChange allow(long landlord, String name, long ceiling) {
        return new RentChange(Deed.ALLOW, landlord, name, 0, 0, 0, ceiling);
    }

    public static RentChange giveNotice(long landlord, String name, long lastDay) {
        return new RentChange(Deed.GIVE_NOTICE, landlord, name, 0, 0, lastDay, 0);
    }

    /** Of an offer or its acceptance. */
    public RentOffer terms() {
        return new RentOffer(name, amount, firstDay, lastDay);
    }

    public RentChange withName(String other) {
        return new RentChange(deed, party, other, amount, firstDay, lastDay, ceiling);
    }

    public boolean hasTermsOf(RentChange other) {
        return ClaimKey.markOf(name) == ClaimKey.markOf(other.name)
                && withName("-").equals(other.withName("-"));
    }

    public static RentChange decode(Decoder in) {
        return new RentChange(
                in.choice(Deed.values()),
                in.varint(),
                Mandate.decodeName(in),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint());
    }

    public void encode(Encoder out) {
        out.choice(deed)
                .varint(party)
                .text(name)
                .varint(amount)
                .varint(firstDay)
                .varint(lastDay)
                .varint(ceiling);
    }
}
