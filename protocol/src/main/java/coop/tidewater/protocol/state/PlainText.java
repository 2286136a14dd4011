package coop.tidewater.protocol.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.wire.MalformedException;
import java.util.regex.Pattern;

/** Words that one operator writes and all others are shown. */
final class PlainText {
    /** What could end a line, steer a terminal, or turn the writing round. No Unicode category is named, since those change with the JDK. */
    private static final Pattern STEERING = Pattern.compile("[\\x00-\\x1f\\x7f-\\x9f\\u2028-\\u202e\\u2066-\\u2069]");

    private PlainText() {}

    static void require(String text, int maxBytes, String what) {
        MalformedException.require(
                text.getBytes(UTF_8).length <= maxBytes
                        && !STEERING.matcher(text).find(),
                what + " is one line of at most " + maxBytes + " bytes, without control characters");
    }
}
