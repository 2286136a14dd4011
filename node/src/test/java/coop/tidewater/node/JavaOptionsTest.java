package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class JavaOptionsTest {
    @Test
    void benchmarksStartTheirNodesAsTheServiceIsStarted() throws IOException {
        var ofTheService = Pattern.compile("-X[^ \"]+")
                .matcher(Files.readString(Path.of("../deploy/commons.service")))
                .results()
                .map(MatchResult::group)
                .filter(option -> System.getProperty("os.name").equals("Linux") || !option.contains("HugePages"))
                .toList();

        assertThat(new NodeFolder(Path.of("node")).command(4096, 4))
                .filteredOn(word -> word.startsWith("-X"))
                .as("apart from the number of cores, and what the launcher adds")
                .filteredOn(word -> !word.matches(".*(ActiveProcessorCount|ExitOnOutOfMemoryError).*"))
                .containsExactlyInAnyOrderElementsOf(ofTheService);
    }
}
