package coop.tidewater.mirror.notify;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** Makes the mirror's calls. It follows no redirect, and reads no answer but its status. */
final class Courier implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration LONGEST_BACKOFF = Duration.ofMinutes(10);

    private final HttpClient http = HttpClient.newBuilder()
            .followRedirects(HttpClient.Redirect.NEVER)
            .version(HttpClient.Version.HTTP_1_1)
            .build();

    int post(String url, Map<String, String> headers, byte[] body) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url))
                .timeout(TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        headers.forEach(request::header);
        HttpResponse<InputStream> response = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        response.body().close();
        return response.statusCode();
    }

    static void requireSuccess(int status) throws IOException {
        if (status / 100 != 2) {
            throw new IOException("status " + status);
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
