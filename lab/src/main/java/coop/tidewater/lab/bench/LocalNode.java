package coop.tidewater.lab.bench;

import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's process on this machine, through any number of restarts. */
final class LocalNode {
    private static final int LAST_WORDS_LINES = 12;

    private final NodeFolder folder;
    private final List<String> command;
    private final Consumer<String> onCrash;
    private @Nullable Process process;
    private boolean isRetired;

    /** @param onCrash told if the process ends without having been killed from here */
    LocalNode(NodeFolder folder, List<String> command, Consumer<String> onCrash) {
        this.folder = folder;
        this.command = command;
        this.onCrash = onCrash;
    }

    NodeFolder folder() {
        return folder;
    }

    synchronized void start() throws IOException {
        if (!isRetired) {
            process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(folder.outputFile().toFile()))
                    .start();
            var _ = process.onExit().thenAccept(this::ended);
        }
    }

    void kill() {
        Process doomed;
        synchronized (this) {
            doomed = process;
            process = null;
        }
        if (doomed != null) {
            doomed.destroyForcibly().onExit().join();
        }
    }

    /** Kills it for good: a fault that ends after this does not start it again. */
    void retire() {
        synchronized (this) {
            isRetired = true;
        }
        kill();
    }

    synchronized void pause(Scratch scratch) throws IOException {
        if (process != null) {
            scratch.thawAtTheEnd(process.pid());
            Shell.run("sh", "-c", "kill -STOP " + process.pid());
        }
    }

    synchronized void resume() throws IOException {
        if (process != null) {
            Shell.run("sh", "-c", "kill -CONT " + process.pid());
        }
    }

    List<String> log() {
        try {
            return new String(Files.readAllBytes(folder.outputFile()), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        } catch (IOException unreadable) {
            return List.of();
        }
    }

    private synchronized void ended(Process ended) {
        if (ended.equals(process)) {
            process = null;
            List<String> log = log();
            String lastWords =
                    String.join("\n    ", log.subList(Math.max(0, log.size() - LAST_WORDS_LINES), log.size()));
            onCrash.accept("%s ended by itself with exit code %d:%n    %s"
                    .formatted(folder.path().getFileName(), ended.exitValue(), lastWords));
        }
    }
}
