package coop.tidewater.protocol.access;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * Leave to make payments that are fixed or bounded beforehand, to read a treasury, or to quit the co-op. It belongs to the
 * account, and outlives the key that it names.
 */
public sealed interface Mandate {
    /** No two of an account's mandates share one, however it is spelt. */
    String name();

    /** The member's key that granted it. In a treasury it means nothing. */
    PublicKey key();

    /** Whether it pays nothing until the owner grants it again, because a thief may have granted it. */
    boolean held();

    /** Whether it allows just the same payments. */
    boolean hasTermsOf(Mandate other);

    void encode(Encoder out);

    static Mandate decode(Decoder in) {
        int kind = in.octet();
        return switch (kind) {
            case 1 -> new ForRun(PublicKey.decode(in), RunId.decode(in), in.varint());
            case 2, 3 ->
                new Monthly(PublicKey.decode(in), decodeName(in), in.varint(), in.varint(), in.varint(), kind == 3);
            case 5 ->
                new Allowance(PublicKey.decode(in), decodeName(in), in.varint(), in.varint(), in.varint(), in.varint());
            case 6 -> new Departure(PublicKey.decode(in), Departure.decodeCoop(in));
            case 7 -> new Reader(PublicKey.decode(in), in.varint());
            default -> throw new MalformedException("there is no mandate of kind " + kind);
        };
    }

    static String decodeName(Decoder in) {
        return in.text(RunId.MAX_NAME_BYTES);
    }

    static void requireName(String name) {
        require(
                !name.isEmpty() && name.getBytes(StandardCharsets.UTF_8).length <= RunId.MAX_NAME_BYTES,
                "a mandate's name has 1 to " + RunId.MAX_NAME_BYTES + " bytes");
    }

    /**
     * Lets any of a treasury's keys send one run's batches. It ends when its credits are paid.
     *
     * @param credits what is left to pay. The root fixes that too, but an officer can read this without having the rows
     */
    record ForRun(PublicKey key, RunId run, long credits) implements Mandate {
        public ForRun {
            require(credits > 0, "a mandate is for at least one credit");
        }

        @Override
        public String name() {
            return run.name();
        }

        @Override
        public boolean held() {
            return false;
        }

        @Override
        public boolean hasTermsOf(Mandate other) {
            return other instanceof ForRun that && run.isSameAs(that.run) && credits == that.credits;
        }

        /** What is left of it once so many credits are paid. */
        public Optional<Mandate> less(long paid) {
            return paid < credits ? Optional.of(new ForRun(key, run, credits - paid)) : Optional.empty();
        }

        @Override
        public void encode(Encoder out) {
            key.encode(out.octet(1));
            run.encode(out);
            out.varint(credits);
        }
    }

    /**
     * A standing payment, which can be made once in each calendar month. A month that is missed stays owed.
     *
     * @param nextMonth the month after the last that is settled, as {@link Months} counts. What is owed for earlier ones is in claims
     */
    record Monthly(PublicKey key, String name, long recipient, long amount, long nextMonth, boolean held)
            implements Mandate {
        public Monthly {
            requireName(name);
            require(amount > 0, "a mandate is for at least one credit");
        }

        public Monthly(PublicKey key, String name, long recipient, long amount, long nextMonth) {
            this(key, name, recipient, amount, nextMonth, false);
        }

        public boolean isFor(String reference, long payee, long credits) {
            return recipient == payee && amount == credits && !reference.isEmpty() && PaymentName.same(name, reference);
        }

        @Override
        public boolean hasTermsOf(Mandate other) {
            return other instanceof Monthly that
                    && isFor(that.name, that.recipient, that.amount)
                    && nextMonth == that.nextMonth
                    && held == that.held;
        }

        public boolean isDueIn(long month) {
            return nextMonth <= month;
        }

        /** The month that a transfer on its terms pays. */
        public OptionalLong firstDueAt(long timeMillis) {
            return Months.openAt(timeMillis).filter(this::isDueIn).findFirst();
        }

        public Monthly notBefore(long month) {
            return new Monthly(key, name, recipient, amount, Math.max(nextMonth, month), held);
        }

        /** What the owner grants with that key, so that a held mandate goes on. */
        public Monthly confirmedBy(PublicKey owners) {
            return new Monthly(owners, name, recipient, amount, nextMonth);
        }

        public Monthly onHold() {
            return new Monthly(key, name, recipient, amount, nextMonth, true);
        }

        @Override
        public void encode(Encoder out) {
            key.encode(out.octet(held ? 3 : 2));
            out.text(name).varint(recipient).varint(amount).varint(nextMonth);
        }
    }

    /**
     * Lets a bookkeeper's account pay a treasury's invoices, up to so many credits in each calendar month of UTC.
     *
     * @param spent in that month, which is the last with a payment
     */
    record Allowance(PublicKey key, String name, long bookkeeper, long credits, long month, long spent)
            implements Mandate {
        public Allowance {
            requireName(name);
            require(credits > 0 && spent <= credits, "an allowance is for at least one credit, and never overspent");
        }

        public Allowance(PublicKey key, String name, long bookkeeper, long credits) {
            this(key, name, bookkeeper, credits, 0, 0);
        }

        public long leftAt(long timeMillis) {
            return Months.at(timeMillis, ZoneOffset.UTC) == month ? credits - spent : credits;
        }

        public Allowance less(long paid, long timeMillis) {
            return new Allowance(
                    key,
                    name,
                    bookkeeper,
                    credits,
                    Months.at(timeMillis, ZoneOffset.UTC),
                    credits - leftAt(timeMillis) + paid);
        }

        @Override
        public boolean held() {
            return false;
        }

        @Override
        public boolean hasTermsOf(Mandate other) {
            return other instanceof Allowance that
                    && PaymentName.same(name, that.name)
                    && bookkeeper == that.bookkeeper
                    && credits == that.credits;
        }

        @Override
        public void encode(Encoder out) {
            key.encode(out.octet(5));
            out.text(name).varint(bookkeeper).varint(credits).varint(month).varint(spent);
        }
    }

    /** Has private nodes show a treasury to that account. It gives no vote, and pays nothing. */
    record Reader(PublicKey key, long reader) implements Mandate {
        public static String nameFor(long reader) {
            return "reader " + reader;
        }

        @Override
        public String name() {
            return nameFor(reader);
        }

        @Override
        public boolean held() {
            return false;
        }

        @Override
        public boolean hasTermsOf(Mandate other) {
            return other instanceof Reader that && reader == that.reader;
        }

        @Override
        public void encode(Encoder out) {
            key.encode(out.octet(7));
            out.varint(reader);
        }
    }

    /**
     * Lets a steward of that co-op admit the account or, without one, lets the account be closed. Unlike the others it is granted only after
     * the account's delay, and holds only while its key does.
     */
    record Departure(PublicKey key, OptionalInt coop) implements Mandate {
        public static final String NAME = "departure";

        public Departure {
            require(coop.orElse(0) >= 0 && coop.orElse(0) <= Seat.MAX_ID, "no co-op has such a number");
        }

        public static OptionalInt decodeCoop(Decoder in) {
            int coop = in.varint(Seat.MAX_ID + 1) - 1;
            return coop < 0 ? OptionalInt.empty() : OptionalInt.of(coop);
        }

        @Override
        public String name() {
            return NAME;
        }

        @Override
        public boolean held() {
            return false;
        }

        @Override
        public boolean hasTermsOf(Mandate other) {
            return other instanceof Departure that && coop.equals(that.coop);
        }

        @Override
        public void encode(Encoder out) {
            key.encode(out.octet(6));
            out.varint(coop.orElse(-1) + 1L);
        }
    }
}
