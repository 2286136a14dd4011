package coop.tidewater.protocol.claim;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * All that one party can do to a claim, but pay it. Each says how the claim is to stand, so none does more if it is repeated.
 *
 * @param party the other account
 * @param slot as in {@link ClaimKey}
 * @param amount the claim's; or how much of it is forgiven in all
 * @param dueDay of a new invoice, counted from 1970; 0 for the day on which it is made
 */
public record ClaimChange(Deed deed, long party, String name, long slot, long amount, long dueDay) {
    public enum Deed {
        BILL,
        ACCEPT,
        DECLINE,
        FORGIVE,
        REFUND,
        /** With its signer's word that the statement shows no earlier refund. That counts only where an older version has lost records. */
        REFUND_AS_SEARCHED;

        public boolean isRefund() {
            return this == REFUND || this == REFUND_AS_SEARCHED;
        }

        /** Whether it gives up or owns up to anything, and so takes a quorum of a treasury's officers. */
        public boolean concedes() {
            return this != BILL && this != DECLINE;
        }
    }

    public ClaimChange {
        Mandate.requireName(name);
        require(amount > 0, "a claim's amount is above zero");
        require(
                dueDay >= 0 && dueDay <= (deed == Deed.BILL ? Claim.LAST_DAY : 0),
                "an invoice is due from 1970 to 9999");
        require(
                party >= (deed == Deed.BILL || deed == Deed.FORGIVE ? ClaimKey.ANYBODY : 0) && party < Numbering.LIMIT,
                "that needs the other party's account");
        require(
                deed == Deed.FORGIVE ? slot >= 0 : deed.isRefund() ? slot >= ClaimKey.REFUND : slot == ClaimKey.INVOICE,
                "that cannot be done to that kind of claim");
        if (deed == Deed.BILL) {
            ClaimReference.requirePayable(name);
        }
    }

    /** @param debtor or {@link ClaimKey#ANYBODY} */
    public static ClaimChange bill(long debtor, String name, long amount, long dueDay) {
        return new ClaimChange(Deed.BILL, debtor, name, ClaimKey.INVOICE, amount, dueDay);
    }

    public static ClaimChange accept(long creditor, String name, long amount) {
        return new ClaimChange(Deed.ACCEPT, creditor, name, ClaimKey.INVOICE, amount, 0);
    }

    public static ClaimChange decline(long creditor, String name, long amount) {
        return new ClaimChange(Deed.DECLINE, creditor, name, ClaimKey.INVOICE, amount, 0);
    }

    public static ClaimChange forgive(long debtor, String name, long slot, long inAll) {
        return new ClaimChange(Deed.FORGIVE, debtor, name, slot, inAll, 0);
    }

    /** The signer then owes so much, of what that customer's invoice has been paid. */
    public static ClaimChange refund(long customer, String invoice, long inAll) {
        return new ClaimChange(Deed.REFUND, customer, invoice, ClaimKey.REFUND, inAll, 0);
    }

    /** The same for a month of rent. The refund's name is {@link ClaimReference#ofRefund}. */
    public static ClaimChange refund(long tenant, String rent, long month, long inAll) {
        return new ClaimChange(Deed.REFUND, tenant, rent, ClaimKey.slotOf(month), inAll, 0);
    }

    /** Of a refund. */
    public ClaimChange asSearched() {
        return new ClaimChange(Deed.REFUND_AS_SEARCHED, party, name, slot, amount, dueDay);
    }

    /** In the tree of whoever makes the change. */
    public ClaimKey key() {
        return ClaimKey.of(party, name, slot);
    }

    public boolean hasTermsOf(ClaimChange other) {
        return deed == other.deed && amount == other.amount && key().equals(other.key());
    }

    public static ClaimChange decode(Decoder in) {
        return new ClaimChange(
                in.choice(Deed.values()),
                in.varint() - 1,
                Mandate.decodeName(in),
                in.varint(),
                in.varint(),
                in.varint());
    }

    public void encode(Encoder out) {
        out.choice(deed)
                .varint(party + 1)
                .text(name)
                .varint(slot)
                .varint(amount)
                .varint(dueDay);
    }
}
