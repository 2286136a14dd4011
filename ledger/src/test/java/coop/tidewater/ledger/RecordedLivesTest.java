package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.block.BlockBody;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Under an earlier version, the rules make of the same rounds the very blocks that its own release made. If not, a network cannot run both releases
 * side by side, and its history fails an audit.
 */
class RecordedLivesTest {
    private static final Path FOLDER = Path.of(System.getProperty("lives", "../migrate/fixtures"));

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void everyRoundGivesTheBlockThatItGaveThen(int version) throws IOException {
        List<List<RecordedLives.Step>> lives = RecordedLives.read(FOLDER.resolve("version-" + version + "-lives.xz"));

        assertThat(lives.stream().mapToInt(List::size).sum()).isGreaterThan(10_000);
        assertThat(lives.parallelStream().flatMap(life -> firstDifference(version, life).stream()))
                .isEmpty();
    }

    private static Optional<String> firstDifference(int version, List<RecordedLives.Step> life) {
        try (Ledger ledger = Town.real(version).open()) {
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
