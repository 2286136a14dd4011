package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.disk.Folders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** A real server on loopback, in a folder of its own. Without one installed the test is skipped, unless -Dpostgres=required. */
final class PostgresServer implements AutoCloseable {
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private final Path programs = findPrograms();
    private final Path folder;
    private final int port;

    PostgresServer() throws IOException {
        // It refuses to run as root, and nobody else can enter a test's own folder.
        this.folder = Files.createTempDirectory(Path.of("/tmp"), "postgres");
        if (IS_ROOT) {
            Files.setOwner(
                    folder,
                    folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        this.port = Terminal.freePorts(1).api().getFirst().port();
        run("initdb", "--no-sync", "--auth=trust", "--username=mirror", "--encoding=UTF8", "--no-locale");
        Files.writeString(
                folder.resolve("postgresql.auto.conf"),
                "listen_addresses = '127.0.0.1'\nunix_socket_directories = ''\nport = " + port + "\n");
        run("pg_ctl", "start", "--log=log");
    }

    private static Path findPrograms() {
        File[] ofDebian = Objects.requireNonNullElse(new File("/usr/lib/postgresql").listFiles(), new File[0]);
        Optional<Path> found = Stream.concat(
                        Stream.of(ofDebian).map(version -> version.toPath().resolve("bin")),
                        Stream.of(System.getenv("PATH").split(":")).map(Path::of))
                .filter(place -> Files.isExecutable(place.resolve("postgres")))
                .findFirst();
        if (found.isEmpty() && !"required".equals(System.getProperty("postgres"))) {
            System.out.println("SKIPPED: the mirror in PostgreSQL, which is not installed");
            Assumptions.abort();
        }
        return found.orElseThrow();
    }

    String address() {
        return "postgresql://127.0.0.1:" + port + "/postgres?user=mirror";
    }

    List<Path> filesWith(String text) throws IOException {
        var found = new ArrayList<Path>();
        run("pg_ctl", "stop");
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    found.add(folder.relativize(file));
                }
            }
        }
        run("pg_ctl", "start", "--log=log");
        return found;
    }

    void crashAndRestart() throws IOException {
        run("pg_ctl", "restart", "--mode=immediate", "--log=log");
    }

    private void run(String program, String... arguments) throws IOException {
        var command = new ArrayList<>(
                IS_ROOT ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups") : List.<String>of());
        command.addAll(List.of(programs.resolve(program).toString(), "-D", folder.toString()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        String complaint = new String(process.getErrorStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue()).as(complaint).isZero();
    }

    @Override
    public void close() throws IOException {
        run("pg_ctl", "stop", "--mode=immediate");
        Folders.delete(folder);
    }
}
