package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import java.io.File;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a program on an earlier version's own Java library against a network of the newest version. */
@Timeout(300)
class OldLibraryTest {
    private enum Part {
        CLASSES
    }

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "4, false", "4, true"})
    void itPaysPostsAndVerifiesItsReceiptsAndItsStatement(int version, boolean isPrivate, @TempDir Path folder)
            throws Exception {
        Path classes = new PackedFolders("java-library-" + version + ".tar.xz")
                .unpack(Part.CLASSES, folder.resolve("classes"));
        String libraries = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(entry -> entry.endsWith(".jar") && !entry.endsWith("-0.1.0.jar"))
                .collect(Collectors.joining(File.pathSeparator));
        try (var network = new SmallNetwork(folder, isPrivate)) {
            assertThat(network.succeeds("roster show")).contains("under version " + Version.newest());

            Process program = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "--class-path=" + classes + File.pathSeparator + libraries,
                            "../migrate/fixtures/OldProgram.java",
                            network.wallet().network().id().toString(),
                            network.config().api().toString(),
                            HexFormat.of()
                                    .formatHex(network.wallet()
                                            .key("alice")
                                            .secret()
                                            .seed()),
                            folder.toString())
                    .redirectErrorStream(true)
                    .start();

            assertThat(new String(program.getInputStream().readAllBytes(), UTF_8))
                    .contains(
                            "library " + version, "paid DONE", "posted DONE", "outbox DONE", "balance 970", "lines 3");
            assertThat(network.succeeds("verify @old.receipt")).contains("25 credits");
        }
    }
}
