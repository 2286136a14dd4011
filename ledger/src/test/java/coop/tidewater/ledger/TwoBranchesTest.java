package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.state.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two ledgers from one backup, each with a rescue of its own. Every key is honest, and signs its first slot once on each. */
class TwoBranchesTest {
    private static final int LIAR = 9;

    private final Town town = new Town(10, Genesis.Discipline.STANDARD);
    private final Ledger lost = town.open();
    private final Ledger kept = Ledger.open(town.genesis, town.founded.copy(), Runnable::run, new Cadence(1, 1, 1, 1));

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void eventsOfTheTwoConvictNoneOfTheirSigners(int epochsLater) {
        restart(lost, 1);
        List<SignedHeader> onLost = firstEventsIn(lost);
        town.pass(86_400_000);
        restart(kept, 2);
        List<SignedHeader> onKept = firstEventsIn(kept);
        IntStream.range(0, epochsLater).forEach(_ -> restart(kept, 3));

        accuse(onLost, onKept);
        accuse(onKept, onLost);

        assertThat(kept.governance().convictions()).allMatch(conviction -> conviction.seat() == LIAR);
        assertThat(kept.roster().size()).isGreaterThanOrEqualTo(9);
    }

    @Test
    void norDoesAForkOnTheOtherBranch() {
        restart(lost, 1);
        restart(kept, 2);

        accuse(firstEventsIn(lost), firstEventsIn(lost));

        assertThat(kept.governance().convictions()).isEmpty();
    }

    /** As when every machine was rolled back, and ran for a moment before the operators stopped them. */
    @Test
    void norOneFromBeforeTheRestart() {
        List<SignedHeader> before = firstEventsIn(kept);
        List<SignedHeader> again = firstEventsIn(kept);
        restart(kept, 2);

        accuse(before, again);
        assertThat(kept.governance().convictions()).isEmpty();

        accuse(firstEventsIn(kept), firstEventsIn(kept));
        assertThat(kept.governance().convictions()).as("true forks since").hasSize(7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotDoesNotGoOnTopOfBlocksThatWereGivenUp(boolean haveEndedTheEpoch) {
        if (haveEndedTheEpoch) {
            restart(lost, 1);
        }
        town.order(lost, town.action(1, new Operation.Transfer(2, 1)));
        restart(kept, 2);
        IntStream.range(0, 5).forEach(_ -> town.order(kept, town.action(2, new Operation.Transfer(1, 1))));

        assertThatThrownBy(() ->
                        lost.restore(kept.snapshots().getFirst(), kept.lineage().changes()))
                .isInstanceOfSatisfying(
                        DivergenceException.class,
                        found -> assertThat(found.isOnDisk()).isTrue());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void votesToReleaseThatWereGivenUpReleaseNothingLater(boolean wereAfterAnotherRescue) {
        if (wereAfterAnotherRescue) {
            restart(lost, 1);
        }
        Action[] votes = votesToRelease(lost);
        town.order(lost, votes);
        assertThat(lost.governance().archives().released().height()).isPositive();
        restart(kept, 2);

        town.order(kept, votes);
        assertThat(kept.governance().archives().released().height()).isZero();
        town.order(kept, votesFor(Change.ReleaseHistory.in(lost.committee()), kept));
        assertThat(kept.governance().archives().released().height())
                .as("when the same votes are signed again")
                .isZero();

        town.order(kept, votesToRelease(kept));
        assertThat(kept.governance().archives().released().height()).isPositive();
    }

    private Action[] votesToRelease(Ledger ledger) {
        return votesFor(Change.ReleaseHistory.in(ledger.committee()), ledger);
    }

    private Action[] votesFor(Change release, Ledger ledger) {
        var votes = new ArrayList<>(List.of(vote(ledger, 0, new Operation.Propose(release))));
        IntStream.range(1, 7).forEach(seat -> votes.add(vote(ledger, seat, new Operation.Approve(0, release))));
        votes.add(vote(ledger, 0, new Operation.Enact(0, release)));
        return votes.toArray(Action[]::new);
    }

    private Action vote(Ledger ledger, int seat, Operation operation) {
        return town.actionIn(ledger, Town.operator(seat), Town.keyOf(Town.operator(seat)), operation);
    }

    private static void restart(Ledger ledger, int nonce) {
        ledger.certify(Town.certified(ledger.restart(new Hash(nonce, 0, 0, 0))));
    }

    private List<SignedHeader> firstEventsIn(Ledger ledger) {
        town.pass(1);
        return IntStream.range(0, 7)
                .mapToObj(seat -> town.event(ledger.committee(), seat, 0).signedHeader())
                .toList();
    }

    private void accuse(List<SignedHeader> these, List<SignedHeader> those) {
        town.order(
                kept,
                LIAR,
                IntStream.range(0, these.size())
                        .mapToObj(seat ->
                                new ForkProof(kept.roster().epoch(), seat, these.get(seat), those.get(seat)).toItem())
                        .toArray(Item[]::new));
        town.pass(3_000);
        town.order(kept, 0, new Item[0]);
    }
}
