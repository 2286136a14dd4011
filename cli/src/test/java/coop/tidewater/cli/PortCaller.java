package coop.tidewater.cli;

import coop.tidewater.client.AccountName;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A program that uses the mirror's port. */
final class PortCaller {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Path wallet;
    private final int port;

    PortCaller(Path wallet, int port) {
        this.wallet = wallet;
        this.port = port;
    }

    static String transfer(long from, long to, long amount, String more) {
        return "{\"kind\": \"transfer\", \"from\": \"%s\", \"to\": \"%s\", \"amount\": %d%s}"
                .formatted(AccountName.of(from), AccountName.of(to), amount, more);
    }

    String token() throws IOException {
        return Files.readString(wallet.resolve("port.token")).strip();
    }

    HttpRequest.Builder to(String path) throws IOException {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .header("Authorization", "Bearer " + token());
    }

    HttpRequest.Builder posting(String path, String key, String body) throws IOException {
        return to(path).header("Idempotency-Key", key)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body));
    }

    byte[] bytesOf(HttpRequest.Builder request) throws IOException, InterruptedException {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .body();
    }

    JsonNode send(HttpRequest.Builder request) throws IOException, InterruptedException {
        return JsonMapper.shared().readTree(bytesOf(request));
    }

    JsonNode perform(String key, String body) throws IOException, InterruptedException {
        return send(posting("/v1/operations", key, body));
    }

    JsonNode performInThisRun(String key, String body) throws IOException, InterruptedException {
        String run = send(to("/v1/run")).path("run").asString();
        return send(posting("/v1/operations", key, body).header("Port-Run", run));
    }

    /** Until there is an outcome or a 4xx, as the guide says. */
    JsonNode insist(String path, String key, String body) throws InterruptedException {
        while (true) {
            try {
                JsonNode answer = send(posting(path, key, body));
                if (answer.isArray() || answer.path("status").asInt() < 500) {
                    return answer;
                }
            } catch (IOException _) {
                // The mirror is away.
            }
            Thread.sleep(200);
        }
    }
}
