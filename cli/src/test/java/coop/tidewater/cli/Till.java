package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.mirror.port.PortServer;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;

/** One run of a port in the test's own process, with the program that calls it. */
final class Till implements AutoCloseable {
    final Path folder;
    final PortCaller caller;
    private final PortServer server;
    private final List<String> warnings = new CopyOnWriteArrayList<>();

    Till(LedgerClient nodes, Path folder, long account, SigningKey key, List<String> acceptedGaps) throws IOException {
        this.folder = folder;
        this.server =
                new PortServer(0, nodes, new Outbox(nodes, folder), Map.of(account, key), acceptedGaps, warnings::add);
        this.caller = new PortCaller(folder, server.port());
    }

    int port() {
        return server.port();
    }

    String run() throws IOException, InterruptedException {
        return caller.send(caller.to("/v1/run")).path("run").asString();
    }

    /** What to give to {@code --accept-gap}, if it has warned. It waits for the fence. */
    Optional<String> gap() throws IOException, InterruptedException {
        assertThat(outcomeOf("no-such-key").path("status").asInt()).isIn(404, 409);
        return warnings.stream()
                .map(warning -> warning.replaceAll(".*--accept-gap ", ""))
                .reduce((_, later) -> later);
    }

    JsonNode outcomeOf(String key) throws IOException, InterruptedException {
        return caller.send(caller.to("/v1/operations/" + key));
    }

    JsonNode pay(String key, String body) throws IOException, InterruptedException {
        return pay(key, body, Optional.empty(), "");
    }

    JsonNode pay(String key, String body, Optional<String> run, String query) throws IOException, InterruptedException {
        HttpRequest.Builder request = caller.posting("/v1/operations" + query, key, body);
        run.ifPresent(name -> request.header("Port-Run", name));
        return caller.send(request);
    }

    byte[] backup() throws IOException, InterruptedException {
        return caller.bytesOf(caller.to("/v1/backup"));
    }

    /** What a kill would leave. Another program reads it, since closing a file gives up this one's lock of it. */
    byte[] snapshot() throws IOException, InterruptedException {
        Process cat = new ProcessBuilder("cat", storeIn(folder).toString()).start();
        byte[] bytes = cat.getInputStream().readAllBytes();
        assertThat(cat.waitFor()).isZero();
        return bytes;
    }

    static Path storeIn(Path folder) {
        return folder.resolve(PortServer.STORE_FILE);
    }

    static Path putBack(byte[] store, Path folder) throws IOException {
        Files.write(storeIn(Files.createDirectories(folder)), store);
        return folder;
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
