package coop.tidewater.mirror.notify;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Objects;

/** Makes the mirror's calls. It follows no redirect, and reads no answer's body. */
final class Courier implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration LONGEST_BACKOFF = Duration.ofMinutes(10);
    private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

    /** @param pauseMillis for which the receiver has asked to be left alone */
    record Answer(int status, long pauseMillis) {
        void requireSuccess() throws IOException {
            if (status / 100 != 2) {
                throw new IOException("status " + status);
            }
        }
    }

    private final HttpClient http = HttpClient.newBuilder()
            .followRedirects(HttpClient.Redirect.NEVER)
            .version(HttpClient.Version.HTTP_1_1)
            .build();

    Answer post(String url, Map<String, String> headers, byte[] body) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url))
                .timeout(TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        headers.forEach(request::header);
        HttpResponse<InputStream> response = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        response.body().close();
        Duration pause = response.headers()
                .firstValue("retry-after")
                .map(Courier::pauseIn)
                .orElse(Duration.ZERO);
        return new Answer(response.statusCode(), 1_000 * Math.clamp(pause.toSeconds(), 0, LONGEST_PAUSE.toSeconds()));
    }

    private static Duration pauseIn(String header) {
        try {
            return header.matches("\\d{1,18}")
                    ? Duration.ofSeconds(Long.parseLong(header))
                    : Duration.between(
                            Instant.now(), DateTimeFormatter.RFC_1123_DATE_TIME.parse(header, Instant::from));
        } catch (DateTimeParseException _) {
            return Duration.ZERO;
        }
    }

    static long backoffMillis(int earlierFailures) {
        return Math.min(1_000L << Math.min(earlierFailures, 20), LONGEST_BACKOFF.toMillis());
    }

    /** It names only the host, since the rest of an address is often a secret. */
    static IOException failureOf(String what, String host, Exception cause) {
        return new IOException(what + " to " + host + " failed ("
                + Objects.requireNonNullElse(cause.getMessage(), "no connection") + ")");
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
