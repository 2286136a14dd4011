package coop.tidewater.protocol.schedule;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.wire.Codec;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.Max;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * What is still held of one row. It is in nobody's balance. Its payer can only release it, its recipient only return it, and its arbiter do either.
 *
 * @param name its schedule's, like the secret
 */
public record Escrow(
        @Max(Schedule.MAX_NAME_BYTES) String name,
        @Max(Schedule.SHORT_ROWS - 1) int row,
        @Max(Numbering.LIMIT - 1) long payer,
        @Max(Numbering.LIMIT - 1) long recipient,
        long amount,
        @Max(Payment.MAX_REFERENCE_BYTES) String reference,
        Terms terms,
        long secret) {
    private static final Codec<Escrow> CODEC = Codec.of(Escrow.class);

    /** @param lastDay after it, anybody can return what is left, and nobody release it */
    public record Terms(
            @Max(Claim.LAST_DAY) long lastDay,
            @Max(Numbering.LIMIT - 1) OptionalLong arbiter) {
        public Terms {
            require(lastDay >= 0 && lastDay <= Claim.LAST_DAY, "a row is held through a day from 1970 to 9999");
            arbiter.ifPresent(Schedule::requireAccount);
        }
    }

    /** So much of it goes to its recipient, or back to its payer. It names what is held so far, so a repeat moves nothing. */
    public record Payout(Escrow escrow, boolean releases, long amount) {
        private static final Codec<Payout> CODEC = Codec.of(Payout.class);

        public Payout {
            require(amount > 0 && amount <= escrow.amount, "that is nothing, or more than is held");
        }

        /** Whether that account may decide so, up to the last day. */
        public boolean isUpTo(long account) {
            return account == (releases ? escrow.payer : escrow.recipient)
                    || escrow.terms.arbiter.equals(OptionalLong.of(account));
        }

        public Optional<Escrow> rest() {
            return amount == escrow.amount ? Optional.empty() : Optional.of(escrow.withAmount(escrow.amount - amount));
        }

        public Operation.Credit credit() {
            String shown = escrow.reference.isEmpty() ? escrow.name : escrow.reference;
            return new Operation.Credit(
                    Operation.Credit.ESCROW,
                    releases ? escrow.recipient : escrow.payer,
                    amount,
                    shown + (releases ? " (released)" : " (returned)"),
                    releases ? escrow.payer : escrow.recipient);
        }

        public static Payout decode(Decoder in) {
            return CODEC.decode(in);
        }

        public void encode(Encoder out) {
            CODEC.encode(this, out);
        }
    }

    public Escrow {
        LongStream.of(payer, recipient).forEach(Schedule::requireAccount);
        Schedule.requireName(name);
        Payment.checkedReference(reference);
        require(row >= 0 && row < Schedule.SHORT_ROWS && secret >= 0, "only a short list holds a row");
        require(amount > 0 && payer != recipient, "a row is held for another account than its payer's");
    }

    public ClaimKey key() {
        return ClaimKey.of(payer, name, row);
    }

    /** Each has it in its tree. */
    public List<Long> parties() {
        return LongStream.concat(LongStream.of(payer, recipient), terms.arbiter.stream())
                .distinct()
                .boxed()
                .toList();
    }

    public boolean hasLapsedAt(long timeMillis) {
        return Claim.dayAt(timeMillis) > terms.lastDay;
    }

    public Escrow withAmount(long other) {
        return new Escrow(name, row, payer, recipient, other, reference, terms, secret);
    }

    public static Escrow decode(Decoder in) {
        return CODEC.decode(in);
    }

    public void encode(Encoder out) {
        CODEC.encode(this, out);
    }
}
