package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.block.BlockBody;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Under an earlier version, the rules make of the same rounds the very blocks that its own release made. If not, a network cannot run both releases
 * side by side, and its history fails an audit.
 */
class RecordedLivesTest {
    private static final Path FOLDER = Path.of(System.getProperty("lives", "../migrate/fixtures"));

    @ParameterizedTest
    @CsvSource({"2-lives, 2, 10000", "3-lives, 3, 10000", "4-lives, 4, 10000", "3-to-4-lives, 3, 5000", "4-bugs, 4, 50"
    })
    void everyRoundGivesTheBlockThatItGaveThen(String name, int version, int leastBlocks) throws IOException {
        List<List<RecordedLives.Step>> lives = RecordedLives.read(FOLDER.resolve("version-" + name + ".xz"));

        assertThat(lives.stream().mapToInt(List::size).sum()).isGreaterThan(leastBlocks);
        assertThat(lives.parallelStream().flatMap(life -> firstDifference(version, life).stream()))
                .isEmpty();
    }

    private static Optional<String> firstDifference(int version, List<RecordedLives.Step> life) {
        try (Ledger ledger = RecordedLives.townIn(version).open()) {
            for (RecordedLives.Step step : life) {
                long height = step.round().applyTo(ledger).block().header().height();
                if (RecordedLives.markOfNewest(ledger) != step.blockMark()) {
                    return Optional.of("block " + height + " differs. It now holds:"
                            + BlockBody.of(ledger.blocks(height, 1, Long.MAX_VALUE)
                                            .getFirst())
                                    .entries()
                                    .stream()
                                    .map(entry -> "\n  %s by %d: %s"
                                            .formatted(
                                                    entry.outcome().verdict(),
                                                    entry.action().signer(),
                                                    entry.action().operation()))
                                    .collect(Collectors.joining()));
                }
            }
            return Optional.empty();
        }
    }
}
