package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.OVERDUE_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.create.ParentChoice;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.peers.Offence;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TipsTest {
    private static final int LIAR = 3;

    private final TestGraph node = new TestGraph(4, Rules.standard(4));

    /** The others end their rounds with the liar's help, and are in debt here. It has not forked. */
    @Test
    void aNodeThatHasFallenBehindBuildsOnItsDebtorsIfItHasNobodyElse() {
        node.tips.setCostly(LIAR, true);

        othersReachRoundNineInDebt();

        assertThat(IntStream.of(1, 2, LIAR).filter(node.tips::mayChoose)).containsExactly(1, 2);
    }

    @Test
    void butNotOnADeeperDebtorThanItNeeds() {
        var larger = new TestGraph(7, Rules.standard(7));
        larger.host.reputation.report(6, Offence.FORKER_AS_PARENT, 2);

        IntStream.range(1, 7).forEach(creator -> reachRoundNine(larger, creator));

        assertThat(larger.tips.mayChoose(6)).isFalse();
    }

    @Test
    void norOnMoreOfEqualDebt() {
        var larger = new TestGraph(7);
        IntStream.range(1, 7).forEach(creator -> larger.add(larger.make(creator, 0)));
        IntStream.of(1, 2, 3).forEach(creator -> larger.host.reputation.report(creator, Offence.SKIPPED_PUSH));
        var choice =
                new ParentChoice(larger.roster, 0, Pace.standard(7), larger.graph, larger.tips, larger.availability);

        assertThat(choice.forRound(1, null).orElseThrow())
                .map(EventRef::creator)
                .containsExactly(1, 2, 4, 5, 6);
    }

    /** Two of seven die after round 0, and one of the rest is in debt. */
    @Test
    void anOverdueRoundCountsOnTheDeadNoLonger() {
        var larger = new TestGraph(7);
        IntStream.range(0, 7).forEach(creator -> larger.add(larger.make(creator, 0)));
        larger.growTo(1);
        larger.host.reputation.report(4, Offence.SKIPPED_PUSH);
        assertThat(larger.tips.mayChoose(4)).isFalse();

        larger.host.pass(OVERDUE_MILLIS + 1);

        assertThat(larger.tips.mayChoose(4)).isTrue();
    }

    @Test
    void norDoesAnyOnceTheirLinksAreDown() {
        TestGraph larger = twoOfSevenDead();
        assertThat(larger.tips.mayChoose(4)).isFalse();

        IntStream.of(5, 6).forEach(larger.host.peers::disconnected);
        larger.peersHaveCertified(-1);
        larger.host.pass(1);

        assertThat(larger.tips.mayChoose(4)).isTrue();
    }

    @Test
    void orOnceOneRoundHasWaitedForThemInVain() {
        TestGraph larger = twoOfSevenDead();
        for (int millis = 0; millis <= OVERDUE_MILLIS; millis += SWEEP_MILLIS) {
            larger.peersHaveCertified(-1);
        }

        larger.growTo(2);
        larger.host.pass(1);

        assertThat(larger.tips.mayChoose(4)).isTrue();
    }

    private static TestGraph twoOfSevenDead() {
        var larger = new TestGraph(7);
        IntStream.range(0, 7).forEach(creator -> larger.add(larger.make(creator, 0)));
        larger.growTo(1);
        larger.host.reputation.report(4, Offence.SKIPPED_PUSH);
        return larger;
    }

    @Test
    void butStillDoesWithoutASuspectIfItCan() {
        var larger = new TestGraph(7);
        larger.growTo(1);
        larger.add(larger.make(5, 1));
        larger.host.reputation.report(4, Offence.SKIPPED_PUSH);

        larger.host.pass(OVERDUE_MILLIS + 1);

        assertThat(larger.tips.mayChoose(4)).isFalse();
    }

    @Test
    void theDeadTakeNoPartOnceARoundIsOverdueOrThreeHavePassed() {
        node.add(node.make(3, 0));
        node.growTo(2);
        assertThat(node.tips.isTakingPart(3)).isTrue();

        node.host.pass(OVERDUE_MILLIS + 1);
        assertThat(node.tips.isTakingPart(3)).isFalse();

        node.growTo(3);
        assertThat(IntStream.range(0, 4).filter(node.tips::isTakingPart)).containsExactly(0, 1, 2);
    }

    private void othersReachRoundNineInDebt() {
        IntStream.of(1, 2).forEach(honest -> node.host.reputation.report(honest, Offence.FORKER_AS_PARENT, 2));
        IntStream.of(1, 2, LIAR).forEach(creator -> reachRoundNine(node, creator));
    }

    private static void reachRoundNine(TestGraph node, int creator) {
        node.tips.admitted(TestGraph.event(new Slot(creator, 9, 0), List.of(), 0, Payload.EMPTY));
    }
}
