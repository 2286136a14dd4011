package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.member.TypedTime;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.poll.Question;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Polls and elections, by the command, at private nodes. */
@Timeout(300)
class PollCommandsTest {
    @Test
    void aRepeatFinishesThePollThatWasLeftPending(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            String until = LocalDate.now(ZoneOffset.UTC).plusDays(2).toString();
            network.succeeds("space create Members --as alice");
            network.succeeds("poll roll 1 --as alice");
            Wallet wallet = network.wallet();
            var opening = new Operation.OpenPoll(
                    1, 0, new Question("Roof?", List.of("Yes", "No"), 1), 1, new TypedTime().convert(until));
            Action left = Action.sign(
                    wallet.network().id(),
                    0,
                    wallet.key("alice").secret(),
                    20,
                    System.currentTimeMillis() + 240_000,
                    opening);
            for (Path file : List.of(
                    wallet.path().resolve("pending/" + left.id().toString().substring(0, 16) + ".action"),
                    folder.resolve("late"))) {
                Files.writeString(file, HexFormat.of().formatHex(left.bytes()));
            }

            assertThat(network.fails("poll open 1 Roof? --quorum 1 --as alice --until " + until))
                    .contains("already, as poll 1");
            network.succeeds("send @late");
            assertThat(network.succeeds("poll list 1"))
                    .containsOnlyOnce("Roof?")
                    .containsOnlyOnce("Roll ");
        }
    }

    @Test
    void membersDecideAndElect(@TempDir Path folder) throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            LocalDate today = LocalDate.now(ZoneOffset.UTC);
            network.succeeds("access officers alice bob --as steward");
            network.succeeds("space create Members --by-invitation --as alice");
            String opening = "poll open 1 Floors? 2 1 --coop 0 --quorum 2 --as alice --until " + today.plusDays(2);
            assertThat(network.succeeds(opening)).contains("Roll 0: 3 voters", "as poll 1");
            assertThat(network.fails(opening)).contains("already, as poll 1");
            assertThat(network.fails("poll vote 1 1 2 --as alice")).contains("more than one");
            network.succeeds("poll vote 1 1 #1 --as alice");
            assertThat(network.fails("poll vote 1 1 #2 --roll 0 --as alice")).contains("cast its ballot already");
            network.succeeds("poll vote 1 1 #2 --as alice");

            var outsider = new Wallet(folder.resolve("carol"));
            outsider.save(network.wallet().network());
            outsider.link(network.wallet().key("carol"), 2);
            var terminal = new Terminal(folder);
            assertThat(terminal.fails("carol", "poll list 1")).contains("shown only to");
            terminal.succeeds("carol", "poll vote 1 1 #1 --roll 0 --as carol");
            terminal.succeeds("carol", "poll vote 1 1 #2 --as carol");
            assertThat(terminal.succeeds("carol", "poll show 1 1")).contains("Floors?", "2. 1: 2");
            assertThat(terminal.succeeds("carol", "poll ballots 1 1")).contains("2-92 [1]");
            assertThat(terminal.succeeds("carol", "poll voters 1 0")).contains("2-92");

            assertThat(network.fails("election call steward 1 bob carol --as alice"))
                    .contains("there is no roll");
            for (String officer : List.of("alice", "bob")) {
                network.succeeds("election bylaws steward 1 0 --quorum 2 --as " + officer);
                network.succeeds("mandate monthly Fee alice 10 --for steward --as " + officer);
            }
            assertThat(network.succeeds("access guardians --for steward --dry-run --as alice"))
                    .contains("it would be refused, because the members elect its officers");
            network.succeeds("election call steward 1 bob carol --as alice");
            assertThat(network.succeeds("account steward")).contains("elected by roll 0 of space 1", "an ELECTION");
            assertThat(terminal.succeeds("carol", "poll list 1")).contains("an ELECTION");
            terminal.succeeds("carol", "poll vote 1 1 --abstain --as carol");
            network.succeeds("poll vote 1 2 for --as alice");
            network.succeeds("poll vote 1 2 1 --roll 0 --as bob");
            assertThat(network.fails("election seat 1 2 --as alice")).contains("the election is open");

            network.skipTo(today.plusDays(9));
            network.succeeds("election seat 1 2 --as alice");
            assertThat(network.succeeds("account steward --accept-old")).contains("the officers 1-95", "2-92", "HELD");
            for (String officer : List.of("bob", "carol")) {
                network.succeeds("mandate confirm Fee --for steward --as " + officer);
            }
            assertThat(network.succeeds("account steward --accept-old")).doesNotContain("HELD");
            assertThat(network.succeeds("poll list 1")).contains("an ELECTION", "The slate has won");
            assertThat(network.succeeds("poll ballots 1 1")).contains("0-98 [1]", "2-92 []", "have [0, 1]");
            network.succeeds("poll show 1 1 --out @tally");
            assertThat(network.succeeds("verify @tally")).contains("with its quorum", "2. 1: 1", "2 of the 3 voters");
            Path tally = folder.resolve("tally");
            Files.writeString(
                    tally,
                    Files.readString(tally, StandardCharsets.ISO_8859_1).replace("Floors", "Ladder"),
                    StandardCharsets.ISO_8859_1);
            assertThat(network.fails("verify @tally")).contains("NOT valid");

            assertThat(network.fails("poll clear 1 1 --as alice")).contains("400 days");
            assertThat(network.succeeds("poll roll 1 --coop 0 --without bob --as alice"))
                    .contains("Roll 3: 2 voters");
            network.succeeds("poll clear 1 3 --as alice");
            network.succeeds("election abolish steward --as bob");
            assertThat(network.succeeds("election abolish steward --as carol")).contains("asked in poll 4");
            assertThat(network.succeeds("account steward --accept-old"))
                    .contains("an AMENDMENT")
                    .doesNotContain("an ELECTION");
            network.skipTo(today.plusDays(18));
            assertThat(network.succeeds("poll show 1 4")).contains("an AMENDMENT", "not voted down");
            network.succeeds("election abolish steward --as bob");
            assertThat(network.succeeds("account steward --accept-old")).doesNotContain("elected by", "an AMENDMENT");
            network.succeeds("space create Board --closed --as alice");
            assertThat(network.fails("poll roll 2 --as alice")).contains("nothing was sent");
        }
    }
}
