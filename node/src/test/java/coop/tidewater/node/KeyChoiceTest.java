package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.RetiredKeys;
import coop.tidewater.node.startup.KeyChoice;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class KeyChoiceTest {
    private final Path present;
    private final Path retired;
    private final Roster beforeTheVote;
    private final Roster afterIt;
    private final Path configFile;
    private KeyChoice choice;
    private long nowMillis;

    KeyChoiceTest(@TempDir Path folder) throws IOException {
        try (var network = new TestNetwork(folder, 4, Map.of())) {
            configFile = network.node(0).configFile();
            NodeConfig config = NodeConfig.read(configFile);
            choice = new KeyChoice(config);
            beforeTheVote = config.readGenesis().roster();
            present = config.keyFile();
        }
        retired = new RetiredKeys(present).retire();
        NodeKeys next = NodeKeys.generate();
        next.write(present);
        var seats = new ArrayList<>(beforeTheVote.seats());
        seats.set(
                0,
                next.seat(
                        0,
                        seats.getFirst().operatorKey(),
                        Address.parse(seats.getFirst().address())));
        afterIt = new Roster(1, seats);
    }

    @Test
    void itRunsOnTheOldKeysUntilTheVote() throws IOException {
        runHereOnTheOldKeys();

        assertThat(nextKeys(beforeTheVote, 0)).isEqualTo(retired);
        assertThat(nextKeys(beforeTheVote, 3)).isEqualTo(retired);
        assertThat(nextKeys(afterIt, 0)).isEqualTo(present);
        assertThat(nextKeys(afterIt, 0)).isEqualTo(present);
    }

    @Test
    void oneThatHasMissedTheVoteComesBackToTheNew() throws IOException {
        runHereOnTheOldKeys();

        assertThat(nextKeys(beforeTheVote, 0)).isEqualTo(retired);
        assertThat(nextKeys(beforeTheVote, 1)).isEqualTo(present);
        assertThat(nextKeys(beforeTheVote, 3)).isEqualTo(present);
    }

    @Test
    void itNeverTakesKeysThatMayBeRunningElsewhere() {
        assertThat(nextKeys(beforeTheVote, 0)).isEqualTo(present);
    }

    @Test
    void itTakesTheKeysThatWereVotedInThoughStillNewerOnesWereMade() throws IOException {
        runHereOnTheOldKeys();
        Path proposed = new RetiredKeys(present).retire();
        NodeKeys.generate().write(present);

        assertThat(nextKeys(afterIt, 0)).isEqualTo(proposed);
    }

    @Test
    void oneThatHasRunSinceBeforeTheNewKeysAndMissedTheVoteTriesThem() throws IOException {
        runHereOnTheOldKeys();
        NodeKeys running = NodeKeys.read(retired);

        assertThat(choice.changes(running, beforeTheVote, 0, 0)).isFalse();
        assertThat(choice.changes(running, beforeTheVote, 0, 600_000)).isTrue();
        assertThat(choice.config().keyFile()).isEqualTo(present);
    }

    @Test
    void oneThatStaysCutOffTriesEveryKeyThatMayHaveBeenVotedIn() throws IOException {
        runHereOnTheOldKeys();
        Path proposed = new RetiredKeys(present).retire();
        NodeKeys.generate().write(present);

        assertThat(Stream.generate(() -> nextKeys(beforeTheVote, 0)).limit(4))
                .containsExactly(retired, present, retired, proposed);
    }

    /** Its folder may be a copy, or a spare may have had them since, and be silent for the moment. */
    @Test
    void norAfterAStartThoseOnWhichItRanBefore() {
        runHereOnTheOldKeys();

        choice = new KeyChoice(choice.config());

        assertThat(nextKeys(beforeTheVote, 0)).isEqualTo(present);
    }

    @Test
    @ExpectedToFail(value = "operate3-3: it cannot know that there is no spare", withExceptions = AssertionError.class)
    void afterAStartItGoesOnWithRetiredKeysIfThereIsNoSpare() {
        runHereOnTheOldKeys();

        choice = new KeyChoice(choice.config());

        assertThat(nextKeys(beforeTheVote, 0)).isEqualTo(retired);
    }

    @Test
    void oneThatWasToldToUseTheOldKeysChangesOverTooAndStartsOnceThoseAreDestroyed() throws IOException {
        Files.writeString(
                configFile,
                Files.readString(configFile).replaceAll("(?m)^keys *=.*", "keys = " + retired.getFileName()));
        choice = new KeyChoice(NodeConfig.read(configFile));

        assertThat(Stream.generate(() -> nextKeys(beforeTheVote, 0)).limit(2)).containsExactly(present, retired);
        assertThat(nextKeys(beforeTheVote, 3)).isEqualTo(retired);
        assertThat(nextKeys(afterIt, 0)).isEqualTo(present);
        assertThat(new RetiredKeys(choice.config().keyFile()).destroyIfReplacedIn(afterIt))
                .containsExactly(retired);
        assertThat(NodeConfig.read(configFile).keyFile()).isEqualTo(present);
    }

    /** It had joined after the founding, and has lost its ledger. */
    @Test
    void oneWhoseRosterSeatsNoneOfItsKeysTriesThemAll() throws IOException {
        runHereOnTheOldKeys();
        Path proposed = new RetiredKeys(present).retire();
        NodeKeys.generate().write(present);
        var founders = new Roster(0, beforeTheVote.seats().subList(1, 4));

        assertThat(Stream.generate(() -> nextKeys(founders, 0)).limit(3))
                .containsExactlyInAnyOrder(retired, present, proposed);
    }

    /** Its peers hung up before it had the block, and in their stall they keep taking it for a guide. */
    @Test
    void oneThatIsCutOffByTheVoteItselfChangesOverInSeconds() {
        runHereOnTheOldKeys();
        NodeKeys running = NodeKeys.read(retired);

        assertThat(IntStream.rangeClosed(1, 15)
                        .anyMatch(second ->
                                choice.changes(running, beforeTheVote, second % 3 == 0 ? 2 : 0, 1000L * second)))
                .isTrue();
        assertThat(choice.config().keyFile()).isEqualTo(present);
    }

    @Test
    void oneThatStaysCutOffIsMostlyOnItsSeatedKeys() {
        runHereOnTheOldKeys();
        long unseatedMillis = 0;
        while (nowMillis < 3_600_000) {
            long beganMillis = nowMillis;
            unseatedMillis += nextKeys(beforeTheVote, 0).equals(retired) ? nowMillis - beganMillis : 0;
        }

        assertThat(unseatedMillis).isBetween(1L, nowMillis / 10);
    }

    private void runHereOnTheOldKeys() {
        assertThat(choice.changes(NodeKeys.read(retired), beforeTheVote, 3, 0)).isFalse();
    }

    /** At the next change, or after ten minutes. */
    private Path nextKeys(Roster roster, int peers) {
        NodeKeys running = NodeKeys.read(choice.config().keyFile());
        long endMillis = nowMillis + 600_000;
        while (nowMillis < endMillis && !choice.changes(running, roster, peers, nowMillis)) {
            nowMillis += 1000;
        }
        return choice.config().keyFile();
    }
}
