package coop.tidewater.cli.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * The file {@code pid} beside the configuration of a local network's node. People kill by it, so it is emptied when the node ends,
 * and a node that is started by hand takes it over.
 */
public final class PidFile {
    /** The system knows a process's start only roughly. */
    private static final Duration START_SLACK = Duration.ofSeconds(2);

    /** No hook runs after {@code kill -9}. A shell's input ends with the node, however that ends. */
    private static final String CLEAR_AT_THE_END = """
            trap '' HUP INT TERM
            read -r _
            read -r id <"$1" && [ "$id" = "$2" ] && : >"$1"
            """;

    private final Path file;

    public PidFile(Path configFile) {
        this.file = configFile.resolveSibling("pid");
    }

    /** For this process, unless its node is of no local network, or is running already. */
    public void takeOver() {
        try {
            if (!Files.exists(file)) {
                return;
            }
            long own = ProcessHandle.current().pid();
            if (!namesItsProcess()) {
                write(own);
            }
            new ProcessBuilder("/bin/sh", "-c", CLEAR_AT_THE_END, "pid-file", file.toString(), Long.toString(own))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A process that is younger than the file has only inherited the id. */
    private boolean namesItsProcess() throws IOException {
        String id = Files.readString(file).strip();
        Instant latestStart = Files.getLastModifiedTime(file).toInstant().plus(START_SLACK);
        return id.matches("\\d{1,18}")
                && ProcessHandle.of(Long.parseLong(id))
                        .flatMap(process -> process.info().startInstant())
                        .filter(start -> start.isBefore(latestStart))
                        .isPresent();
    }

    void write(long pid) throws IOException {
        Files.writeString(file, pid + "\n");
    }

    void clear(long pid) {
        try {
            if (Files.readString(file).equals(pid + "\n")) {
                Files.writeString(file, "");
            }
        } catch (IOException folderIsGone) {
            // Then nobody can kill by it.
        }
    }
}
