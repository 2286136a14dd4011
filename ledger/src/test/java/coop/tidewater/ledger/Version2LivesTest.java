package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockBody;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Under version 2, the rules make of the same rounds the very blocks that its own release made. If not, a network cannot run both releases
 * side by side, and its history fails an audit. Ask {@code Records.isSince} before a rule does anything else.
 */
class Version2LivesTest {
    private static final Path LIVES = Path.of(System.getProperty("lives", "../migrate/fixtures/version-2-lives.xz"));

    @Test
    void everyRoundGivesTheBlockThatItGaveThen() throws IOException {
        List<List<Version2Lives.Step>> lives = Version2Lives.read(LIVES);

        assertThat(lives.stream().mapToInt(List::size).sum()).isGreaterThan(10_000);
        assertThat(lives.parallelStream().flatMap(life -> firstDifference(life).stream()))
                .isEmpty();
    }

    private static Optional<String> firstDifference(List<Version2Lives.Step> life) {
        try (Ledger ledger = Town.real(Version.SECOND).open()) {
            for (Version2Lives.Step step : life) {
                long height = step.round().applyTo(ledger).block().header().height();
                if (Version2Lives.markOfNewest(ledger) != step.blockMark()) {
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
