package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.SeatNames;
import coop.tidewater.protocol.state.CouncilRecord;
import coop.tidewater.protocol.state.SeatCard;
import java.text.Bidi;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuotedTextTest {
    @Test
    void aNameThatRunsFromRightToLeftMovesNoOtherSeatsNumber() {
        for (String name : List.of("\u05d0\u05d1", "Mill \u0645", "Mill\u200f")) {
            String line = new SeatNames(CouncilRecord.EMPTY.withCard(new SeatCard(4, name, ""))).of(List.of(4, 5, 6));

            var layout = new Bidi(line, Bidi.DIRECTION_LEFT_TO_RIGHT);

            assertThat(layout.getLevelAt(line.indexOf('5'))).isZero();
        }
    }
}
