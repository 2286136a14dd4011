package coop.tidewater.protocol.claim;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;

/**
 * An invoice, a month's rent or a refund. Its {@link ClaimKey} says which, and whose.
 *
 * @param day counted from 1970 in UTC: when it is due or, once it is no longer {@linkplain #isOpen open}, when it ended
 * @param secret of an invoice's {@link ClaimCode}, and otherwise 0
 */
public record Claim(String name, long amount, long paid, long forgiven, Consent consent, long day, int secret) {
    /** 31 December 9999. */
    public static final int LAST_DAY = 2_932_896;

    /** So long can a link be paid, and is a settled month on record. Older versions forgot an invoice then. */
    public static final int KEPT_DAYS = 400;

    /** The debtor's. An invoice is not owed until it is accepted, though it can be paid. */
    public enum Consent {
        OFFERED,
        ACCEPTED,
        DECLINED
    }

    public Claim {
        require(paid <= amount && forgiven <= amount - paid, "a claim is never paid or forgiven beyond its amount");
    }

    public static Claim ofRent(String name, long amount, long month) {
        return new Claim(
                name,
                amount,
                0,
                0,
                Consent.ACCEPTED,
                Months.named(month).atDay(1).toEpochDay(),
                0);
    }

    public static long dayAt(long timeMillis) {
        return Duration.ofMillis(timeMillis).toDays();
    }

    public long left() {
        return amount - paid - forgiven;
    }

    public boolean isOpen() {
        return left() > 0 && consent != Consent.DECLINED;
    }

    /** Whether it ended more than {@link #KEPT_DAYS} ago. */
    public boolean hasLapsedAt(long timeMillis) {
        return !isOpen() && day + KEPT_DAYS < dayAt(timeMillis);
    }

    public Claim withName(String other) {
        return new Claim(other, amount, paid, forgiven, consent, day, secret);
    }

    public Claim withPayment(long more) {
        return new Claim(name, amount, paid + more, forgiven, consent, day, secret);
    }

    public Claim withForgiven(long inAll) {
        return new Claim(name, amount, paid, inAll, consent, day, secret);
    }

    public Claim withConsent(Consent given) {
        return new Claim(name, amount, paid, forgiven, given, day, secret);
    }

    public Claim endedOn(long lastDay) {
        return new Claim(name, amount, paid, forgiven, consent, lastDay, secret);
    }

    public static Claim decode(Decoder in) {
        return new Claim(
                Mandate.decodeName(in),
                in.varint(),
                in.varint(),
                in.varint(),
                in.choice(Consent.values()),
                in.varint(),
                in.varint(ClaimCode.MAX_SECRET));
    }

    public void encode(Encoder out) {
        out.text(name)
                .varint(amount)
                .varint(paid)
                .varint(forgiven)
                .choice(consent)
                .varint(day)
                .varint(secret);
    }
}
