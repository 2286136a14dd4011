package coop.tidewater.protocol.claim;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The reference that pays a claim. It is the claim's name, unless that is a rent's and longer than a reference may be. */
public final class ClaimReference {
    private static final int START_BYTES = 44;
    private static final Pattern SHORTENED = Pattern.compile("…#([0-9a-f]{16})\\z");

    private ClaimReference() {}

    /** A long name gives its start and its {@linkplain ClaimKey#markOf mark}. */
    /** An invoice, or a rent that a landlord states, is paid by its very name. */
    static void requirePayable(String name) {
        MalformedException.require(
                !PaymentName.fold(name).isEmpty()
                        && name.getBytes(UTF_8).length <= Operation.Transfer.MAX_REFERENCE_BYTES,
                "an invoice or a rent needs a name of at most 64 bytes, by which it is paid");
    }

    /** The name of what a landlord owes back of that month. */
    public static String ofRefund(String rent, long month) {
        return of(rent) + " (" + Months.named(month) + ")";
    }

    public static String of(String name) {
        if (name.getBytes(UTF_8).length <= Operation.Transfer.MAX_REFERENCE_BYTES) {
            return name;
        }
        CharBuffer start = CharBuffer.wrap(name);
        UTF_8.newEncoder().encode(start, ByteBuffer.allocate(START_BYTES), true);
        return start.flip() + "…#" + HexFormat.of().toHexDigits(ClaimKey.markOf(name));
    }

    /** The mark of the long name that a reference stands for, if it has that form. */
    public static OptionalLong markIn(String reference) {
        Matcher end = SHORTENED.matcher(reference);
        return end.find() ? OptionalLong.of(HexFormat.fromHexDigitsToLong(end.group(1))) : OptionalLong.empty();
    }
}
