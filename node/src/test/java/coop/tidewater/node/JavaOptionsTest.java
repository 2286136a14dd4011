package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JavaOptionsTest {
    private static final String OF_THE_HEAP = "-X(m[nsx]|X:(InitialRAM|MaxRAM|NewRatio|ErgoHeap)).*";

    @Test
    void benchmarksStartTheirNodesAsTheServiceIsStarted() throws IOException {
        assertThat(new NodeFolder(Path.of("node")).command(4096, 4))
                .filteredOn(word -> word.startsWith("-X") && !word.matches(OF_THE_HEAP))
                .as("apart from the number of cores, and what the launcher adds")
                .filteredOn(word -> !word.matches(".*(ActiveProcessorCount|ExitOnOutOfMemoryError).*"))
                .containsExactlyInAnyOrderElementsOf(Stream.concat(
                                optionsIn("deploy/commons.service"),
                                optionsIn("commons").filter(word -> word.matches("-XX:(CompileCommand|Tier3).*")))
                        .filter(word -> !word.matches(OF_THE_HEAP))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"4g, 2048", "8g, 4096", "64g, 4096"})
    void theServicesHeapIsHalfOfItsLimitUpToFourGigabytes(String limit, int heapMegabytes) throws Exception {
        List<String> ofTheService = Stream.of(
                        optionsIn("commons").filter(word -> word.matches("-XX:(MaxRAM|ErgoHeap).*")),
                        optionsIn("deploy/commons.service"),
                        Stream.of("-XX:MaxRAM=" + limit))
                .flatMap(options -> options)
                .toList();
        List<String> ofABenchmark = new NodeFolder(Path.of("node"))
                .command(heapMegabytes, 4).stream()
                        .filter(word -> word.startsWith("-X"))
                        .toList();

        assertThat(heapOf(ofTheService)).hasSize(3).isEqualTo(heapOf(ofABenchmark));
    }

    private static Stream<String> optionsIn(String file) throws IOException {
        return Pattern.compile("-X[^ \"\\n)]+")
                .matcher(Files.readString(Path.of("..", file)).replaceAll("(?m)^#.*", ""))
                .results()
                .map(MatchResult::group)
                .filter(option -> System.getProperty("os.name").equals("Linux") || !option.contains("HugePages"));
    }

    /** Its first and largest sizes, and that of its young generation. */
    private static List<String> heapOf(List<String> options) throws IOException {
        var command = new ArrayList<>(options);
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-XX:+PrintFlagsFinal", "-version"));
        try (var flags = new ProcessBuilder(command).start().inputReader()) {
            return flags.lines()
                    .filter(line -> line.matches(".* (InitialHeapSize|MaxHeapSize|MaxNewSize) .*"))
                    .map(line -> line.replaceAll("\\{.*| ", ""))
                    .toList();
        }
    }
}
