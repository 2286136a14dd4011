package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.roster.Roster;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The control for P5: the check is not blind, whichever roster orders. */
class StallsTest {
    private final Stalls stalls = new Stalls(6);

    @Test
    void eachEpochIsJudgedByItsOwnRoster() {
        Roster founders = roster(0, 0, 1, 2, 3);
        Roster heirs = roster(1, 0, 1, 2, 3, 4, 5);
        assertThat(stalls.allows(heirs, 7)).isTrue();

        stalls.regrouped(List.of(group(0, 1, 2, 4), group(3, 5)));

        assertThat(stalls.allows(founders, 100)).isTrue();
        assertThat(stalls.allows(heirs, 8)).isTrue();
        assertThat(stalls.allows(heirs, 9)).isFalse();
    }

    @Test
    void nodesWithoutASeatMakeNoSupermajority() {
        stalls.regrouped(List.of(group(0, 1, 2, 3)));

        assertThat(stalls.allows(roster(1, 2, 3, 4, 5), 0)).isTrue();
        assertThat(stalls.allows(roster(1, 2, 3, 4, 5), 1)).isFalse();
    }

    private static Roster roster(long epoch, int... nodes) {
        return new Roster(
                epoch, IntStream.of(nodes).mapToObj(CheapNotary::seatOf).toList());
    }

    private static BitSet group(int... nodes) {
        return IntStream.of(nodes).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
