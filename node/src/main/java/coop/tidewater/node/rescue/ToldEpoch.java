package coop.tidewater.node.rescue;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.EpochId;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An epoch as one operator tells the others of it, such as {@code 3:5f0c9a7be2d41c66}.
 *
 * @param mark the beginning of its identity. Rescues can begin several epochs of one number, so only the first may go without it
 */
public record ToldEpoch(long number, String mark) {
    private static final int MARK_DIGITS = 16;
    private static final Pattern FORM = Pattern.compile("(\\d{1,18})(?::([0-9a-f]{" + MARK_DIGITS + "}))?");

    static ToldEpoch of(EpochId epoch) {
        return new ToldEpoch(epoch.number(), epoch.hash().toString().substring(0, MARK_DIGITS));
    }

    public static ToldEpoch parse(String text) {
        Matcher parts = FORM.matcher(text.toLowerCase(Locale.ROOT));
        require(
                parts.matches() && (parts.group(2) != null || text.equals("0")),
                text + " is not an epoch as 'offer' prints it, such as 3:5f0c9a7be2d41c66");
        return new ToldEpoch(Long.parseLong(parts.group(1)), Objects.requireNonNullElse(parts.group(2), ""));
    }

    boolean isIn(Lineage lineage) {
        return lineage.committee(number)
                .filter(own -> own.id().hash().toString().startsWith(mark))
                .isPresent();
    }

    @Override
    public String toString() {
        return mark.isEmpty() ? String.valueOf(number) : number + ":" + mark;
    }
}
