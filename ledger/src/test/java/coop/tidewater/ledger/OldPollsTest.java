package coop.tidewater.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.poll.BallotPaper;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.TreeProof;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Polls that version 3 has left open in a space by invitation. */
class OldPollsTest {
    private final Town town = Town.real(Version.THIRD);
    private final Ledger ledger = town.open();

    @Test
    void theUpgradePartsThemAndAnOutsiderCanReplaceTheirBallot() {
        long space = town.perform(ledger, 1, new Operation.CreateSpace("Back room", false))
                .created()
                .orElseThrow();
        town.perform(ledger, 1, new Operation.DrawRoll(space, OptionalLong.empty(), List.of(3L, 4L), true));
        for (String text : List.of("A roof?", "Expel them?")) {
            var question = new Question(text, List.of("Yes", "No"), 1);
            town.perform(ledger, 1, new Operation.OpenPoll(space, 0, question, 1, town.nowMillis() + 3_600_000));
        }
        town.perform(ledger, 3, new Operation.CastBallot(space, 1, 0, List.of(0)));
        var poll = new Query.OfEntry<>(Sorts.POLLS, space, 1L);
        assertThat(TreeProof.isOfADividedTree(ledger.read(poll).proof().body())).isFalse();

        town.upgrade(ledger);
        town.perform(ledger, 2, new Operation.Transfer(5, 1));

        assertThat(TreeProof.isOfADividedTree(ledger.read(poll).proof().body())).isTrue();
        assertThat(new String(ledger.read(poll).proof().body(), ISO_8859_1))
                .contains("A roof?")
                .doesNotContain("Expel");
        BallotPaper cast = Town.read(ledger, new Query.OfEntry<>(Sorts.BALLOTS, space, new PollKey(1, 3)))
                .orElseThrow();
        town.perform(ledger, 3, new Operation.CastBallot(space, 1, 0, List.of(1)).replacing(cast));
        assertThat(Town.read(ledger, poll).orElseThrow().count().votes()).containsExactly(0L, 1L);
        assertThat(Town.list(ledger, Sorts.POLLS, space, 0L)).containsOnlyKeys(1L, 2L);
        assertThat(Town.list(ledger, Sorts.MEMBERS, space, 0L)).containsOnlyKeys(1L);
    }
}
