package coop.tidewater.protocol.wire;

import java.util.function.Function;

/**
 * Checks that what has just been encoded decodes to the same value. A record that does not would be certified first, and halt every node
 * when it is next read. Tests, which enable assertions, and the simulator check it. A node does not, since it could only halt earlier.
 */
public final class ReadBack {
    private static volatile boolean isOn = ReadBack.class.desiredAssertionStatus();

    private ReadBack() {}

    public static void switchOn() {
        isOn = true;
    }

    /** @param start where the value begins in {@code encoded}, which it ends */
    public static <T> void check(T value, Encoder encoded, int start, Function<Decoder, ? extends T> decode) {
        if (!isOn) {
            return;
        }
        var in = new Decoder(encoded.buffer(), start, encoded.size() - start);
        T read;
        try {
            read = decode.apply(in);
            in.finish();
        } catch (MalformedException e) {
            throw new AssertionError(value + " does not decode", e);
        }
        if (!read.equals(value)) {
            throw new AssertionError(value + " decodes to " + read);
        }
    }
}
