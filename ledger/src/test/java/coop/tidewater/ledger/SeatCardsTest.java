package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.SeatCard;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeatCardsTest {
    private static final Operation CARD = new Operation.SetCard("Bäckerei", "tel. 12");

    private final Chamber chamber = new Chamber(5);

    private List<SeatCard> cards() {
        chamber.checkReplay();
        return chamber.ledger.council().details().cards();
    }

    @Test
    void anOperatorWritesAndRemovesOnlyItsOwnAndEndsNoEpoch() {
        assertThat(chamber.town.perform(chamber.ledger, 1, CARD).verdict()).isEqualTo(Verdict.NOT_AN_OPERATOR);
        chamber.as(2, CARD);
        chamber.as(3, CARD);
        chamber.as(3, new Operation.SetCard("", ""));

        assertThat(cards()).containsExactly(new SeatCard(2, "Bäckerei", "tel. 12"));
        assertThat(chamber.ledger.roster().epoch()).isZero();
    }

    @Test
    void itOutlastsNewNodeKeysButNotANewOperator() {
        chamber.as(4, CARD);
        Candidate next = Town.candidate(4, "new");
        chamber.decide(new Change.Replace(next));
        assertThat(cards()).hasSize(1);

        var seat = new Seat(
                4,
                next.seat().nodeKey(),
                next.seat().blockKey(),
                Town.key("other").publicKey(),
                "node4:1");
        chamber.decide(new Change.Replace(new Candidate(seat, next.possession())));

        assertThat(cards()).isEmpty();
    }

    @Test
    void itIsOneShortLine() {
        for (String text : List.of("a\nb", "\033[2J", "a" + (char) 0x202e, "ä".repeat(51))) {
            assertThatThrownBy(() -> new Operation.SetCard(text, "")).isInstanceOf(MalformedException.class);
            assertThatThrownBy(() -> new Operation.SetCard("", text)).isInstanceOf(MalformedException.class);
        }
    }
}
