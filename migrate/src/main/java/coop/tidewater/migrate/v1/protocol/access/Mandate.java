package coop.tidewater.migrate.v1.protocol.access;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v1.protocol.action.RunId;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/**
 * Leave to make payments that are fixed beforehand, so that whoever sends them can change no payee and no amount. Each hangs on
 * one of the account's keys, and ends with it: nothing that a thief has granted outlives the stolen key.
 */
public sealed interface Mandate {
    /** No two of an account's mandates share one. */
    String name();

    PublicKey key();

    void encode(Encoder out);

    static Mandate decode(Decoder in) {
        int kind = in.octet();
        return switch (kind) {
            case 1 -> new ForRun(PublicKey.decode(in), RunId.decode(in), in.varint());
            case 2 -> new Monthly(PublicKey.decode(in), decodeName(in), in.varint(), in.varint(), in.varint());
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
     * Lets the key send one run's batches. It ends when its credits are paid.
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
        public void encode(Encoder out) {
            key.encode(out.octet(1));
            run.encode(out);
            out.varint(credits);
        }
    }

    /**
     * A standing payment, which can be made once in each calendar month of UTC. A month that is missed is not made up.
     *
     * @param nextMonth the first month in which it can be made, as {@link #monthOf} counts
     */
    record Monthly(PublicKey key, String name, long recipient, long amount, long nextMonth) implements Mandate {
        private static final YearMonth FIRST = YearMonth.of(1970, 1);

        public Monthly {
            requireName(name);
            require(amount > 0, "a mandate is for at least one credit");
        }

        /** January 1970 is month 0. */
        public static long monthOf(long timeMillis) {
            return number(YearMonth.from(Instant.ofEpochMilli(timeMillis).atOffset(ZoneOffset.UTC)));
        }

        public static long number(YearMonth month) {
            return FIRST.until(month, ChronoUnit.MONTHS);
        }

        public boolean isDueAt(long timeMillis) {
            return nextMonth <= monthOf(timeMillis);
        }

        public Monthly paidAt(long timeMillis) {
            return new Monthly(key, name, recipient, amount, monthOf(timeMillis) + 1);
        }

        @Override
        public void encode(Encoder out) {
            key.encode(out.octet(2));
            out.text(name).varint(recipient).varint(amount).varint(nextMonth);
        }
    }
}
