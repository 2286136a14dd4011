package coop.tidewater.lab.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A run's folder, which is removed however the run ends. A shell waits for this process to let go of a pipe, which even being
 * killed does; it then thaws any paused node, so that the node can notice and exit, and removes the folder.
 */
final class Scratch implements AutoCloseable {
    private static final String JANITOR = """
            trap '' HUP INT TERM
            paused=$(cat)
            [ -z "$paused" ] || kill -CONT $paused
            for try in 1 2 3 4 5; do rm -rf "$0"; sleep 0.5; [ -e "$0" ] || break; done
            """;

    private final Path path;
    private final Process janitor;

    Scratch(Path parent) throws IOException {
        path = Files.createTempDirectory(Files.createDirectories(parent), "commons-bench-")
                .toAbsolutePath();
        janitor = new ProcessBuilder("sh", "-c", JANITOR, path.toString())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    Path path() {
        return path;
    }

    void thawAtTheEnd(long processId) throws IOException {
        janitor.getOutputStream().write((processId + "\n").getBytes(StandardCharsets.UTF_8));
        janitor.getOutputStream().flush();
    }

    @Override
    public void close() {
        try {
            janitor.getOutputStream().close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        janitor.onExit().join();
    }
}
