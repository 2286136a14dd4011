package coop.tidewater.migrate.v3.protocol.action;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a line has in the place of a sealed reference. Anybody can write the like as a plain one, which then does not open.
 *
 * @param post holds the envelope
 * @param commitment that of its {@link Opening}
 */
public record SealedReference(long post, String commitment) {
    private static final String PREFIX = "sealed:";
    private static final Pattern FORM = Pattern.compile(PREFIX + "([0-9]{1,18}):([0-9a-f]{40})");

    public static Optional<SealedReference> in(String reference) {
        return reference.startsWith(PREFIX)
                ? Optional.of(FORM.matcher(reference))
                        .filter(Matcher::matches)
                        .map(parts -> new SealedReference(Long.parseLong(parts.group(1)), parts.group(2)))
                : Optional.empty();
    }

    public boolean isOpenedBy(Opening opening) {
        return opening.commitment().equals(commitment);
    }

    @Override
    public String toString() {
        return PREFIX + post + ":" + commitment;
    }
}
