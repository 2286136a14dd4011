package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.state.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** P7 between co-ops. Each hostile one takes half of the room that a block has left. */
class CrowdedBlocksTest {
    private static final long MEMBER = 3;
    private static final List<Long> HOSTILE = IntStream.range(0, 15)
            .filter(seat -> seat != Town.COOP)
            .mapToObj(Town::operator)
            .toList();
    private static final Motion DISMISSAL = new Motion.Appoint(Board.NONE);

    private final Town town = new Town(15, Genesis.Discipline.OFF);
    private final Ledger ledger = town.open();

    @Test
    void aGuardianWithFewWardsStillVotes() {
        guard(1, HOSTILE.subList(0, 7));
        guard(2, HOSTILE.subList(7, 14));
        guard(8, HOSTILE.subList(0, 7));
        guard(9, HOSTILE.subList(7, 14));
        HOSTILE.forEach(each ->
                town.perform(ledger, each, new Operation.Vote(1 + HOSTILE.indexOf(each) / 7, DISMISSAL)));
        guard(4, List.of(MEMBER, 6L));
        guard(5, List.of(MEMBER, 6L));
        town.perform(ledger, MEMBER, new Operation.Vote(4, DISMISSAL));

        assertPlacedAfter(
                (hostile, _) -> new Operation.Vote(8 + HOSTILE.indexOf(hostile) / 7, Motion.HALT),
                1100,
                new Operation.Vote(5, DISMISSAL));
    }

    @Test
    void anAuthorStillErases() {
        assertPlacedAfter((_, _) -> new Operation.Erase(0), 1100, new Operation.Erase(Town.OLD_POSTS - 1));
    }

    @Test
    void aTreasuryStillPays() {
        HOSTILE.forEach(hostile -> issue(hostile, 300 * 256));
        issue(MEMBER, 256);
        var flood = new PaymentRun("Flood", Collections.nCopies(300 * 256, new Operation.Transfer(4, 1)));

        assertPlacedAfter((_, index) -> flood.batch(index), 300, flood.batch(0));
    }

    private void assertPlacedAfter(BiFunction<Long, Integer, Operation> flood, int times, Operation honest) {
        var actions = new ArrayList<Action>();
        HOSTILE.forEach(hostile -> IntStream.range(0, times)
                .forEach(index -> actions.add(town.unsigned(
                        hostile,
                        Town.keyOf(hostile).publicKey(),
                        town.nextNumber(hostile),
                        Action.NO_EXPIRY,
                        flood.apply(hostile, index)))));
        actions.add(town.action(MEMBER, honest));
        town.pass(1_000);

        assertThat(ledger.certify(Town.certified(town.applyUnchecked(ledger, actions)))
                        .find(actions.getLast().id()))
                .isPresent();
    }

    private void guard(long ward, List<Long> guardians) {
        List<Board.Trustee> trustees = AccessTest.trustees(
                guardians.stream().mapToLong(Long::longValue).toArray());
        town.perform(
                ledger,
                ward,
                new Operation.Vote(ward, new Motion.Appoint(Board.ofGuardians(trustees, 2, Duration.ofDays(3)))));
    }

    private void issue(long account, long credits) {
        var change = new Change.Issue(account, credits);
        long proposal = town.perform(ledger, HOSTILE.getFirst(), new Operation.Propose(change))
                .created()
                .orElseThrow();
        HOSTILE.forEach(operator -> town.perform(ledger, operator, new Operation.Approve(proposal, change)));
        town.perform(ledger, HOSTILE.getFirst(), new Operation.Enact(proposal, change));
    }
}
