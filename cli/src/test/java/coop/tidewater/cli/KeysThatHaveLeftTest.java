package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.AccountName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Others can remove a key that has handed nothing over. What only it opens is lost no sooner than the key itself. */
@Timeout(300)
class KeysThatHaveLeftTest {
    private static final String ADVICE = "commons key hand-over --from";

    @TempDir
    Path folder;

    private SmallNetwork network;
    private String alice;

    @BeforeEach
    void giveAliceSecrets() throws IOException {
        network = new SmallNetwork(folder, true);
        network.succeeds("space create Board --closed --as alice");
        network.succeeds("space post 1 minutes --as alice");
        network.succeeds("pay alice 5 --reference Plumber --as bob");
        network.succeeds("key new next");
        alice = AccountName.of(network.wallet().account("alice"));
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @Test
    void aRecoveredAccountTakesOverFromTheKeyThatTurnsUp() throws IOException {
        network.succeeds("access guardians bob carol --delay 86400 --as alice");
        putAway("alice");
        String said = recover();
        waitOutTheDelay();
        network.succeeds("key link next " + alice);
        assertThat(read()).contains("locked").doesNotContain("minutes");

        // As the page saves a key that has no account yet.
        Files.write(
                fileOf("found"),
                Files.readAllLines(folder.resolve("alice.key")).stream()
                        .filter(line -> !line.startsWith("account"))
                        .toList());
        network.succeeds("key hand-over --from found --as next");

        putAway("found");
        assertThatNextAloneReadsAll();
        assertThat(said).contains(ADVICE);
    }

    @Test
    void aTreasurysNewKeyTakesOverFromTheOldOneInItsFolder() throws IOException {
        network.succeeds("access officers bob carol --as alice");
        String said = recover();
        network.succeeds("key link next alice");

        putAway("alice");
        assertThatNextAloneReadsAll();
        assertThat(said).contains(ADVICE);
    }

    @Test
    void aTreasurysKeyHandsOverBeforeItsOfficersReplaceIt() throws IOException {
        network.succeeds("access officers bob carol --as alice");
        String code = network.succeeds("key code next --for alice").strip();
        network.succeeds("key hand-over --to " + code + " --as alice");
        putAway("alice");
        recover();
        network.succeeds("key link next " + alice);

        assertThatNextAloneReadsAll();
    }

    @Test
    void aKeyThatWasVotedOutStillGivesWhatItAloneOpens() throws IOException {
        Files.writeString(folder.resolve("add"), network.succeeds("key add next --sign-only --as alice"));
        network.succeeds("send @add");
        network.wallet().link(network.wallet().key("next"), AccountName.parse(alice));
        String revoke =
                "access revoke " + network.wallet().key("alice").secret().publicKey();
        network.succeeds(revoke + " --leave-behind --as next");
        String said = network.succeeds(revoke + " --as alice");
        waitOutTheDelay();
        assertThat(read()).contains("locked").doesNotContain("minutes");

        network.succeeds("key hand-over --as next");

        putAway("alice");
        assertThatNextAloneReadsAll();
        assertThat(said).contains(ADVICE);
    }

    @Test
    void aFounderWhoLeavesGivesThePastToThoseWhoHaveNotAskedYet() throws IOException {
        network.succeeds("space create Annals --closed --show-past --as alice");
        network.succeeds("space post 2 founded --as alice");
        admit("bob", "alice");
        network.succeeds("space post 2 grown --as alice");
        admit("carol", "alice");

        network.succeeds("space leave 2 --as alice");

        assertThat(network.succeeds("space read 2 --as carol")).contains("founded", "grown");
        assertThat(network.succeeds("space read 2 --as bob")).contains("founded", "grown");
    }

    @Test
    void whoLeavesGivesARecoveredMemberTheirOwnTimeAndNoMore() throws IOException {
        network.succeeds("space create Yard --closed --as bob");
        network.succeeds("space post 2 before --as bob");
        admit("alice", "bob");
        network.succeeds("space post 2 together --as bob");
        network.succeeds("access officers bob carol --as alice");
        putAway("alice");
        recover();
        network.succeeds("key link next " + alice);

        network.succeeds("space leave 2 --as bob");

        assertThat(network.succeeds("space read 2 --as next"))
                .contains("together")
                .doesNotContain("before");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bob", "bob carol"})
    void nobodyLeavesWhileTheOnlyOtherReaderIsBeingRecovered(String voters) throws IOException {
        network.succeeds("space create Yard --closed --as bob");
        admit("alice", "bob");
        network.succeeds("space post 2 together --as bob");
        network.succeeds("access guardians bob carol --delay 86400 --as alice");
        putAway("alice");
        String vote = "access recover next --for " + alice + " --as ";
        List.of(voters.split(" ")).forEach(guardian -> network.succeeds(vote + guardian));

        assertThat(network.fails("space leave 2 --as bob")).contains("NOT left", "no heir yet");

        if (!voters.contains("carol")) {
            network.succeeds(vote + "carol");
        }
        waitOutTheDelay();
        network.succeeds("key link next " + alice);
        network.succeeds("space leave 2 --as bob");
        assertThat(network.succeeds("space read 2 --as next")).contains("together");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneMemberWhoCanKeepThePostsIsEnough(boolean closesHerAccount) throws IOException {
        network.succeeds("space create Yard --closed --as bob");
        admit("alice", "bob");
        admit("carol", "bob");
        network.succeeds("space post 2 together --as bob");
        network.succeeds("access guardians bob carol --delay 86400 --as alice");
        putAway("alice");
        recover();
        if (closesHerAccount) {
            network.succeeds("member close --as carol");
            network.succeeds("member close --now --as carol");
        }

        network.succeeds("space leave 2 --as bob");

        waitOutTheDelay();
        network.succeeds("key link next " + alice);
        network.succeeds("space read 2 --as next");
        network.succeeds("space keys --as carol");
        assertThat(network.succeeds("space read 2 --as next")).contains("together");
    }

    @Test
    void aKeyIsNotSignedAwayBeforeItHasHandedOver() throws IOException {
        String rotate = "key rotate next --sign-only --as alice";
        assertThat(network.fails(rotate)).contains("NOT replaced", "some posts of space 1, 1 of your sealed");

        network.succeeds("key hand-over --to next --as alice");
        Files.writeString(folder.resolve("rotate"), network.succeeds(rotate));
        putAway("alice");
        network.succeeds("send @rotate");

        network.succeeds("key link next " + alice);
        assertThatNextAloneReadsAll();
    }

    @Test
    void norIsALeavingSignedThatLeavesANewcomerWithoutThePast() {
        network.succeeds("space create Annals --closed --show-past --as alice");
        network.succeeds("space post 2 founded --as alice");
        admit("bob", "alice");
        String leave = "space leave 2 --sign-only --as alice";

        assertThat(network.fails(leave)).contains("NOT left");
        network.succeeds(leave + " --leave-behind");
    }

    private void admit(String guest, String admin) {
        network.succeeds("space invite 2 " + guest + " --as " + admin);
        network.succeeds("space join 2 --as " + guest);
    }

    /** The limit in docs/GUARANTEES.md. */
    @Test
    void whatOnlyALostKeyOpenedStaysLockedAndTheSpaceGoesOn() throws IOException {
        network.succeeds("access guardians bob carol --delay 86400 --as alice");
        putAway("alice");
        assertThat(recover()).contains("lost with");
        waitOutTheDelay();
        network.succeeds("key link next " + alice);
        network.succeeds("key hand-over --as next");
        network.succeeds("space post 1 afresh --as next");

        assertThat(read()).contains("afresh", "locked", ADVICE).doesNotContain("minutes");
    }

    private String recover() {
        network.succeeds("access recover next --for " + alice + " --as bob");
        return network.succeeds("access recover next --for " + alice + " --as carol");
    }

    private void waitOutTheDelay() throws IOException {
        network.skipTo(LocalDate.now(ZoneOffset.UTC).plusDays(5));
    }

    private String read() {
        return network.succeeds("space read 1 --as next");
    }

    private void assertThatNextAloneReadsAll() throws IOException {
        putAway("bob");
        assertThat(read()).contains("minutes");
        assertThat(network.succeeds("statement next")).contains("Plumber");
    }

    private void putAway(String key) throws IOException {
        Files.move(fileOf(key), folder.resolve(key + ".key"));
    }

    private Path fileOf(String key) {
        return network.wallet().path().resolve("keys/" + key + ".key");
    }
}
