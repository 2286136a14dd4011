package coop.tidewater.protocol.claim;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;

/** What a payment says that it pays. The {@link Book} tells how it stands. Its debtor is the payer, unless it is another's invoice. */
public sealed interface Debt {
    long creditor();

    /** It is the payment's reference too. */
    String name();

    /** The same debt under another spelling. */
    Debt withName(String other);

    void encode(Encoder out);

    default boolean isSameAs(Debt other) {
        return PaymentName.same(name(), other.name()) && differsOnlyInName(other);
    }

    /** Each kind allows other names, so neither is given the other's. */
    default boolean differsOnlyInName(Debt other) {
        return withName("-").equals(other.withName("-"));
    }

    /** The one that a listed claim stands for. */
    static Debt of(long creditor, long debtor, ClaimKey key, Claim claim) {
        if (key.isOfRent()) {
            return new Month(creditor, claim.name(), key.month());
        }
        return key.slot() == ClaimKey.REFUND
                ? new Refund(creditor, claim.name())
                : new Invoice(creditor, claim.name(), debtor, claim.secret());
    }

    static Debt decode(Decoder in) {
        int kind = in.octet();
        long creditor = in.varint();
        String name = Mandate.decodeName(in);
        return switch (kind) {
            case 0 -> new Invoice(creditor, name, in.varint() - 1, in.varint(ClaimCode.MAX_SECRET));
            case 1 -> new Refund(creditor, name);
            case 2 -> new Month(creditor, name, in.varint());
            case 3 -> new Request(creditor, name, in.varint(), in.varint());
            default -> throw new MalformedException("there is no debt of kind " + kind);
        };
    }

    /** One that the two parties' trees keep as a {@link Claim}. */
    sealed interface Claimed extends Debt {
        /** Its place in the creditor's tree, if that account pays. */
        ClaimKey keyFor(long payer);
    }

    /**
     * @param debtor or {@link ClaimKey#ANYBODY}
     * @param secret with which anybody may pay it. The debtor may give 0
     */
    record Invoice(long creditor, String name, long debtor, int secret) implements Claimed {
        public Invoice {
            Mandate.requireName(name);
            require(debtor >= ClaimKey.ANYBODY && debtor < Numbering.LIMIT, "an invoice names no such debtor");
            require(secret >= 0 && secret <= ClaimCode.MAX_SECRET, "an invoice's secret has 20 bits");
        }

        @Override
        public ClaimKey keyFor(long payer) {
            return ClaimKey.of(debtor, name, ClaimKey.INVOICE);
        }

        @Override
        public Invoice withName(String other) {
            return new Invoice(creditor, other, debtor, secret);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(0).varint(creditor).text(name).varint(debtor + 1).varint(secret);
        }
    }

    /** What a seller owes back to that customer, of the invoice with that name. */
    record Refund(long creditor, String name) implements Claimed {
        public Refund {
            Mandate.requireName(name);
        }

        @Override
        public ClaimKey keyFor(long payer) {
            return ClaimKey.of(payer, name, ClaimKey.REFUND);
        }

        @Override
        public Refund withName(String other) {
            return new Refund(creditor, other);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(1).varint(creditor).text(name);
        }
    }

    /** @param month of the rent with that name, as {@link Months} counts */
    record Month(long creditor, String name, long month) implements Claimed {
        public Month {
            Mandate.requireName(name);
            require(month >= 0 && Months.number(Months.named(month)) == month, "a month is from 1970 to 9999");
        }

        @Override
        public ClaimKey keyFor(long payer) {
            return ClaimKey.of(payer, name, ClaimKey.slotOf(month));
        }

        @Override
        public Month withName(String other) {
            return new Month(creditor, other, month);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(2).varint(creditor).text(name).varint(month);
        }
    }

    /**
     * What a link asks for. Each payer pays it once, and whole.
     *
     * @param madeSecond tells it from another on the same terms; 0 if it is known by its terms alone
     */
    record Request(long creditor, String name, long amount, long madeSecond) implements Debt {
        public Request {
            var _ = new Operation.Transfer(creditor, amount, name);
        }

        public Operation.Transfer transfer() {
            return new Operation.Transfer(creditor, amount, name);
        }

        /** A hash of its terms. One without a name is known by its time. */
        public long mark() {
            String folded = PaymentName.fold(name);
            return Hash.of(new Encoder()
                            .varint(creditor)
                            .varint(amount)
                            .text(folded)
                            .varint(folded.isEmpty() ? madeSecond : 0))
                    .first();
        }

        @Override
        public Request withName(String other) {
            return new Request(creditor, other, amount, madeSecond);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(3).varint(creditor).text(name).varint(amount).varint(madeSecond);
        }
    }
}
