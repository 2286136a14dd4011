package coop.tidewater.protocol.access;

import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.OptionalLong;

/** What an account's keys and trustees can vote for. */
public sealed interface Motion {
    Motion WITHDRAW = new Withdraw(Optional.empty());
    Motion HALT = new Halt();
    Motion LAPSE = new Lapse(OptionalLong.empty());

    void encode(Encoder out);

    /** Whether it leaves the keys and the board as they are. */
    static boolean isOfMandate(Motion motion) {
        return motion instanceof Grant || motion instanceof Cancel || motion instanceof CarriedOut;
    }

    /** Whether both would have the same paid, however each spells it. */
    static boolean haveSameTerms(Motion one, Motion other) {
        return switch (one) {
            case Grant(Mandate moved) when other instanceof Grant(Mandate asked) -> moved.hasTermsOf(asked);
            case Pay moved
            when other instanceof Pay asked ->
                moved.recipient == asked.recipient
                        && moved.amount == asked.amount
                        && PaymentName.same(moved.reference, asked.reference);
            case PayDebt moved
            when other instanceof PayDebt asked ->
                moved.debt.isSameAs(asked.debt) && moved.paid == asked.paid && moved.amount == asked.amount;
            case OfClaim(ClaimChange moved) when other instanceof OfClaim(ClaimChange asked) -> moved.hasTermsOf(asked);
            case OfRent(RentChange moved) when other instanceof OfRent(RentChange asked) -> moved.hasTermsOf(asked);
            default -> false;
        };
    }

    /** Whether it removes a device or a trustee. */
    static boolean isOfKeys(Motion motion) {
        return motion instanceof KeepOnly || motion instanceof Revoke;
    }

    static Motion decode(Decoder in) {
        int kind = in.octet();
        return switch (kind) {
            case 0 -> WITHDRAW;
            case 1 -> HALT;
            case 2 -> new KeepOnly(PublicKey.decode(in));
            case 3 -> new Revoke(PublicKey.decode(in));
            case 4 -> new Appoint(Board.decode(in));
            case 5 -> new Grant(Mandate.decode(in));
            case 6 -> new Cancel(Mandate.decodeName(in));
            case 7 -> LAPSE;
            case 8 -> new Pay(in.varint(), in.varint(), Mandate.decodeName(in));
            case 9 -> new OfClaim(ClaimChange.decode(in));
            case 10 -> new OfBylaws(Bylaws.decodeIfAny(in));
            case 11 -> new Lapse(OptionalLong.of(in.varint()));
            case 12 -> new PayDebt(Debt.decode(in), in.varint(), in.varint());
            case 13 -> new OfRent(RentChange.decode(in));
            case 14 -> new OfEscrow(Escrow.Payout.decode(in));
            case 20 -> new Withdraw(Optional.of(Hash.decode(in)));
            default -> throw new MalformedException("there is no motion of kind " + kind);
        };
    }

    /** It changes no access. The action that carries it does the deed once the quorum is there, so a plain vote for it is refused. */
    sealed interface CarriedOut extends Motion {}

    /**
     * Takes the voter's votes back.
     *
     * @param only the hash of the one motion whose vote goes, for an officer who backs several
     */
    record Withdraw(Optional<Hash> only) implements Motion {
        public static Withdraw of(Motion motion) {
            var out = new Encoder();
            motion.encode(out);
            return new Withdraw(Optional.of(Hash.of(out)));
        }

        public boolean takesBack(Motion motion) {
            return only.isEmpty() || equals(of(motion));
        }

        @Override
        public void encode(Encoder out) {
            only.ifPresentOrElse(hash -> hash.encode(out.octet(20)), () -> out.octet(0));
        }
    }

    /** Locks the account, and objects to every other motion. */
    record Halt() implements Motion {
        @Override
        public void encode(Encoder out) {
            out.octet(1);
        }
    }

    /** This key, new or not, becomes the account's only one. A member's mandates from other keys are held. */
    record KeepOnly(PublicKey key) implements Motion {
        @Override
        public void encode(Encoder out) {
            key.encode(out.octet(2));
        }
    }

    /** Removes one of the account's keys, or the trustee who was named with this key. */
    record Revoke(PublicKey key) implements Motion {
        @Override
        public void encode(Encoder out) {
            key.encode(out.octet(3));
        }
    }

    /** Replaces the board. */
    record Appoint(Board board) implements Motion {
        @Override
        public void encode(Encoder out) {
            board.encode(out.octet(4));
        }
    }

    record Grant(Mandate mandate) implements Motion {
        @Override
        public void encode(Encoder out) {
            mandate.encode(out.octet(5));
        }
    }

    /**
     * Ends an {@linkplain Access#offered invitation}. Nobody can vote for it.
     *
     * @param steward who made the invitation. It is noted since version 3
     */
    record Lapse(OptionalLong steward) implements Motion {
        @Override
        public void encode(Encoder out) {
            steward.ifPresentOrElse(account -> out.octet(11).varint(account), () -> out.octet(7));
        }
    }

    /** A treasury's invoice. */
    record Pay(long recipient, long amount, String reference) implements CarriedOut {
        @Override
        public void encode(Encoder out) {
            out.octet(8).varint(recipient).varint(amount).text(reference);
        }
    }

    /** The same for so much of one debt, while just that much is paid of it. */
    record PayDebt(Debt debt, long paid, long amount) implements CarriedOut {
        @Override
        public void encode(Encoder out) {
            debt.encode(out.octet(12));
            out.varint(paid).varint(amount);
        }
    }

    /** What a treasury concedes of a claim. */
    record OfClaim(ClaimChange change) implements CarriedOut {
        @Override
        public void encode(Encoder out) {
            change.encode(out.octet(9));
        }
    }

    /** The same for the terms of a rent. */
    record OfRent(RentChange change) implements CarriedOut {
        @Override
        public void encode(Encoder out) {
            change.encode(out.octet(13));
        }
    }

    /** The same for held credits. */
    record OfEscrow(Escrow.Payout payout) implements CarriedOut {
        @Override
        public void encode(Encoder out) {
            payout.encode(out.octet(14));
        }
    }

    /** Who elects a treasury's officers, if anybody does. */
    record OfBylaws(Optional<Bylaws> bylaws) implements CarriedOut {
        @Override
        public void encode(Encoder out) {
            Bylaws.encodeIfAny(bylaws, out.octet(10));
        }
    }

    /** Ends the mandate with this name. */
    record Cancel(String name) implements Motion {
        public Cancel {
            Mandate.requireName(name);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(6).text(name);
        }
    }
}
