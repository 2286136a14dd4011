package coop.tidewater.mirror.notify;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The only origins that the mirror calls for members. A list of forbidden addresses would not do: an inner network may have public ones, and
 * a member's name server can change its answer.
 */
public final class PushServices {
    /** Those of Chrome, Chromium, Firefox, Safari and Edge. */
    public static final List<String> OF_BROWSERS = List.of(
            "https://fcm.googleapis.com",
            "https://jmt17.google.com",
            "https://updates.push.services.mozilla.com",
            "https://*.push.apple.com",
            "https://*.notify.windows.com");

    private static final Pattern ORIGIN = Pattern.compile("(https?://)(\\*\\.)?([a-z0-9.-]+(?::[0-9]{1,5})?)/?");

    /** So narrow that no parser can find another host in it. */
    private static final Pattern ENDPOINT =
            Pattern.compile("(https?://[a-z0-9.:-]+)/(?:[\\w.~:/?=&+-]|%\\p{XDigit}{2})*+");

    private final List<Pattern> origins;

    /** A host that begins with {@code *.} stands for any one label there. */
    public PushServices(List<String> origins) {
        this.origins = origins.stream().map(PushServices::patternOf).toList();
    }

    private static Pattern patternOf(String origin) {
        Matcher parts = ORIGIN.matcher(origin);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "a push service is like https://push.example.org, in lower case and with no path");
        }
        return Pattern.compile(parts.group(1)
                + (parts.group(2) == null ? "" : "[a-z0-9][a-z0-9-]*\\.")
                + Pattern.quote(parts.group(3)));
    }

    /** Empty unless that address may be called. */
    Optional<String> originOf(String endpoint) {
        return Optional.of(ENDPOINT.matcher(endpoint))
                .filter(Matcher::matches)
                .map(parts -> parts.group(1))
                .filter(origin -> origins.stream()
                        .anyMatch(allowed -> allowed.matcher(origin).matches()));
    }
}
