package coop.tidewater.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.StateSummary.Extent;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StateSummaryTest {
    private static final Extent USED = new Extent(3, Hash.ZERO);
    private static final StateSummary TODAYS = StateSummary.of(table -> new Extent(table.number() + 1, Hash.ZERO), 2);

    @Test
    void tablesAreNumberedInOrder() {
        assertThat(StateTable.ALL).allMatch(table -> StateTable.ALL.indexOf(table) == table.number());
    }

    @Test
    void aNewTableChangesTheRootOnlyOnceItIsUsed() {
        assertThat(with(Extent.EMPTY).root()).isEqualTo(TODAYS.root());
        assertThat(Stream.of(TODAYS, with(USED), with(Extent.EMPTY, USED)).map(StateSummary::root))
                .doesNotHaveDuplicates();
    }

    @Test
    void aReaderKeepsTablesThatItDoesNotKnow() {
        var out = new Encoder();
        with(Extent.EMPTY, USED).encode(out);

        assertThat(StateSummary.decode(new Decoder(out.toBytes()))).isEqualTo(with(Extent.EMPTY, USED));
    }

    @Test
    void stallsChangeTheRootAndAreReadBack() {
        for (StateSummary summary :
                List.of(TODAYS, StateSummary.of(table -> table.number() == 0 ? USED : Extent.EMPTY, 0))) {
            var out = new Encoder();
            summary.withStalls(21_000).encode(out);

            assertThat(Decoder.whole(out.toBytes(), StateSummary::decode)).isEqualTo(summary.withStalls(21_000));
            assertThat(summary.withStalls(21_000).root()).isNotEqualTo(summary.root());
        }
    }

    private static StateSummary with(Extent... later) {
        return new StateSummary(
                Stream.concat(TODAYS.extents().stream(), Stream.of(later)).toList(), 2, 0, Numbering.UNRESCUED);
    }
}
