package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.execution.RoundActions;
import coop.tidewater.ledger.execution.RoundTouches;
import coop.tidewater.ledger.rules.LedgerRules;
import coop.tidewater.ledger.rules.Places.Many;
import coop.tidewater.ledger.rules.Places.Touch;
import coop.tidewater.ledger.rules.Touches;
import coop.tidewater.ledger.rules.quotas.TouchRation;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Liars aim at trees with all that their events hold. */
class TouchRationTest {
    private static final int FLOOD = 3_000;
    private static final int HONEST_NODE = 3;
    private static final Mends MENDS = new Mends(Version.newest());

    private final Town town = new Town();
    private final Ledger ledger = town.open();

    @Test
    void liarsGetOnlyWhatNobodyElseAsksForAndAnyNodeCanRunTheBlockAgain() {
        List<Action> flood = requests(5, FLOOD);
        Applied block = town.apply(
                ledger, List.of(event(0, flood), event(1, requests(6, FLOOD)), event(HONEST_NODE, requests(4, 200))));

        assertThat(block.placedByEvent().getLast()).isEqualTo(200);
        assertThat(block.header().actionCount()).isEqualTo(TouchRation.LEAST_PER_BLOCK / 3 + 1);
        ledger.certify(Town.certified(block));
        assertThat(ledger.standing(flood.getLast())).isEqualTo(Standing.OPEN);
        assertThat(town.open().replay(ledger.blocks(1, 1).getFirst()).header()).isEqualTo(block.header());
    }

    @Test
    void norCanOneMemberTakeItsNodesPart() {
        List<Action> modest = requests(4, 50);

        ledger.certify(Town.certified(town.apply(
                ledger, List.of(event(HONEST_NODE, requests(5, FLOOD)), event(HONEST_NODE, modest)))));

        assertThat(modest).allMatch(action -> ledger.standing(action) == Standing.NUMBER_USED);
    }

    @Test
    void aBatchThatNeedsMoreThanANodesPartHasItsTurnAndARecoveryNeverWaits() {
        Touch one = Touches.at(Sorts.RUNS, 5, RunRecord.Key.of("wages"));
        Action other = requests(5, 1).getFirst();
        var claims = new ArrayList<>(List.of(
                new TouchRation.Claim(0, 100, 0, other, Many.copiesOf(one, 257)),
                new TouchRation.Claim(
                        1,
                        100,
                        0,
                        town.action(4, new Operation.Recover(4, NewKey.forRotation(Town.key("new"), 4))),
                        Many.copiesOf(one, 30))));
        IntStream.range(2, FLOOD).forEach(place -> claims.add(new TouchRation.Claim(place, place % 99, 1, other, one)));

        List<BitSet> blocks = LongStream.range(0, 100)
                .mapToObj(height -> TouchRation.deferred(claims, height, 0))
                .toList();

        assertThat(blocks)
                .noneMatch(deferred -> deferred.get(1))
                .filteredOn(deferred -> !deferred.get(0))
                .hasSize(1);
    }

    @Test
    void theRowsOfBatchesThatMustWaitAreNotLookedUpAndEachNodeHasItsTurn() {
        var run = new PaymentRun(
                "wages",
                LongStream.range(100, 356)
                        .mapToObj(payee -> new Operation.Transfer(payee, 1, "May"))
                        .toList());
        Action batch = town.action(5, run.batch(0));
        List<CheckedEvent> events = IntStream.range(0, 100)
                .mapToObj(node -> event(node, List.of(batch)))
                .toList();
        var reads = new AtomicInteger();
        var touches = new Touches(
                _ -> {
                    reads.incrementAndGet();
                    return Optional.empty();
                },
                _ -> Optional.empty(),
                0,
                MENDS);

        BitSet neverTried = RoundTouches.of(events, touches, 0, 0).deferred();
        assertThat(reads).hasValueLessThan(2 * TouchRation.LEAST_PER_BLOCK);

        LongStream.range(1, 100)
                .forEach(height -> neverTried.and(
                        RoundTouches.of(events, touches, height, 0).deferred()));
        assertThat(neverTried.stream()).isEmpty();
    }

    @Test
    void rowsWithoutAReferenceCountIfTheyMayPayARentAndNoRecipientIsLookedUpForABatchThatMustWait() {
        town.perform(ledger, 5, new Operation.PayRequest(1, 1, "No. 1", town.nowMillis() / 1000));
        Account creditor = ledger.account(5).orElseThrow().asCreditor();
        var reads = new AtomicInteger();
        var touches = new Touches(
                number -> {
                    reads.incrementAndGet();
                    return number == 5 || number == 6 ? Optional.of(creditor) : ledger.account(number);
                },
                ledger::space,
                town.nowMillis(),
                MENDS);
        LongFunction<Action> wagesOf = payee -> town.action(
                5, new PaymentRun("r", Collections.nCopies(256, new Operation.Transfer(payee, 1))).batch(0));

        assertThat(touches.of(wagesOf.apply(6)).count())
                .isEqualTo(256 + touches.of(wagesOf.apply(7)).count());

        var _ = RoundTouches.of(List.of(event(0, Collections.nCopies(FLOOD, wagesOf.apply(7)))), touches, 1, 0);
        assertThat(reads).hasValueLessThan(FLOOD * 256 / 5);
    }

    @Test
    void cancellationsOfALongScheduleThatIsNotThereTakeTheirPositionsAndSoCountAgainstTheirQuota() {
        town.perform(ledger, 5, new Operation.PayRequest(1, 1, "No. 1", town.nowMillis() / 1000));
        var cancel = new Operation.CancelSchedule(
                5, new Schedule(5, new RunId("x", Schedule.MAX_ROWS, Hash.ZERO), 0, 0, 0, List.of()));
        List<Action> flood =
                Stream.generate(() -> town.action(5, cancel)).limit(200).toList();

        assertThat(town.apply(ledger, List.of(event(0, flood))).header().actionCount())
                .isEqualTo(flood.size());
    }

    @Test
    void ordinaryPaymentsPostsAndHaltsOfAMemberWhoHasEverythingTouchNoTree() {
        SigningKey tablet = Town.key("tablet");
        town.perform(
                ledger,
                3,
                new Operation.Vote(
                        3, new Motion.Appoint(Board.ofGuardians(AccessTest.trustees(5, 6), 2, Duration.ofDays(3)))));
        town.perform(ledger, 3, new Operation.AddKey(NewKey.forRotation(tablet, 3)));
        town.perform(
                ledger,
                3,
                new Operation.Vote(
                        3, new Motion.Grant(new Mandate.Monthly(Town.keyOf(3).publicKey(), "Rent", 9, 30, 0))));
        var state = new NaiveState(ledger);
        state.treePages.clear();
        LedgerRules rules = town.rulesOver(state, 9);

        for (Operation ordinary : List.of(
                new Operation.Transfer(1, 1, "Eggs"),
                Operation.Publish.unsalted(Town.COMMONS, new byte[1]),
                new Operation.Vote(3, Motion.HALT))) {
            Action action = town.unsigned(3, tablet.publicKey(), town.nextNumber(3), Action.NO_EXPIRY, ordinary);
            assertThat(new Touches(state.accounts()::get, state.spaces()::get, town.nowMillis(), MENDS)
                            .of(action)
                            .count())
                    .isZero();
            assertThat(rules.apply(action).map(Outcome::verdict)).contains(Verdict.DONE);
        }
    }

    @Test
    void aRemovalThatKeepsBansTouchesWhatAnyOtherDoes() {
        var touches = new Touches(_ -> Optional.empty(), _ -> Optional.empty(), 0, MENDS);

        assertThat(Stream.of(false, true)
                        .map(keepsBan ->
                                touches.of(town.action(1, new Operation.Expel(Town.COMMONS, 3, false, keepsBan))))
                        .map(all -> all.listed()
                                .map(touch -> Hash.of(touch.key().get()))
                                .toList())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void aReplayHasNoPageFetched() {
        Action paid = town.action(1, new Operation.PayRequest(2, 1, "No. 1", 0));
        town.order(ledger, paid);
        var touches = new Touches(ledger::account, ledger::space, town.nowMillis(), MENDS);

        assertThat(RoundTouches.of(List.of(event(0, List.of(paid))), touches, 2, 0)
                        .allowed(RoundActions.worthFetchingFor(ledger::standing)))
                .isEmpty();
        assertThat(RoundActions.toPrefetch(event(0, List.of(paid)), touches, ledger::standing))
                .isEmpty();
    }

    @Test
    void norHasARivalForANumberOrAnActionByAnothersKey() {
        var touches = new Touches(ledger::account, ledger::space, town.nowMillis(), MENDS);
        List<Action> actions = IntStream.range(0, 20)
                .mapToObj(each -> town.unsigned(
                        1 + each % 2,
                        Town.keyOf(1).publicKey(),
                        0,
                        Action.NO_EXPIRY,
                        new Operation.PayRequest(3, 1, "No. " + each, 0)))
                .toList();

        assertThat(RoundActions.toPrefetch(event(0, actions), touches, ledger::standing))
                .isNotEmpty()
                .hasSize(touches.of(actions.getFirst()).count());
    }

    @Test
    @ExpectedToFail(value = "bug-k-88: each event is fetched for by itself", withExceptions = AssertionError.class)
    void norARivalInAnotherEvent() {
        var touches = new Touches(ledger::account, ledger::space, town.nowMillis(), MENDS);
        List<Action> first = requests(5, 1);
        Action rival = town.unsigned(
                5,
                Town.keyOf(5).publicKey(),
                first.getFirst().number(),
                Action.NO_EXPIRY,
                new Operation.PayRequest(3, 1, "Another", 0));
        var _ = RoundActions.toPrefetch(event(0, first), touches, ledger::standing);

        assertThat(RoundActions.toPrefetch(event(1, List.of(rival)), touches, ledger::standing))
                .isEmpty();
    }

    private List<Action> requests(long payer, int count) {
        PublicKey key = Town.keyOf(payer).publicKey();
        return IntStream.range(0, count)
                .mapToObj(each -> town.unsigned(
                        payer,
                        key,
                        town.nextNumber(payer),
                        Action.NO_EXPIRY,
                        new Operation.PayRequest(payer, 1, "No. " + each, 0)))
                .toList();
    }

    private static CheckedEvent event(int creator, List<Action> actions) {
        return new CheckedEvent(Hash.ZERO, 0, creator, actions, List.of(), List.of());
    }
}
