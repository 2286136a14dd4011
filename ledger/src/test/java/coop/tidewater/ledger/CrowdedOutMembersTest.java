package coop.tidewater.ledger;

import static coop.tidewater.ledger.Town.COMMONS;
import static coop.tidewater.ledger.Town.STEWARD;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Limit;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P7 within one co-op. The hostile take all that the rules give them, as through a lying node. */
class CrowdedOutMembersTest {
    private static final long MEMBER = 3;
    private static final List<Long> HOSTILE = List.of(1L, 2L, 5L, 6L, 7L, 8L, 9L, 10L);
    private static final Limit SMALL = new Limit(32 << 20, 0);
    private static final Operation SPACE = new Operation.CreateSpace("mine", true);
    private static final Operation POST = Operation.Publish.unsalted(COMMONS, new byte[Post.MAX_TEXT_BYTES]);

    private Town town = new Town(Budget.BASE);
    private Ledger ledger = town.open();
    private long nextRecruit = Town.operator(4);

    @Test
    void aFewCannotFillTheMemory() {
        enrolUpToThreeQuarters();
        HOSTILE.forEach(hostile -> exhaust(hostile, _ -> SPACE));

        assertAllThatAMemberNeedsIsServed();
    }

    @Test
    void norWithPagesOfNumbers() {
        enrolUpToThreeQuarters();
        for (long hostile : HOSTILE) {
            order(LongStream.range(1, 4000)
                    .mapToObj(i -> action(hostile, i << 40, new Operation.Transfer(hostile, 1)))
                    .toList());
        }

        assertServed(SPACE);
        assertServed(SPACE);
    }

    @Test
    void norSpendTheAllowanceForPosts() {
        open(Budget.BASE.withAllowances(Budget.BASE.business(), SMALL));
        floodWithPosts();

        assertServed(POST);
    }

    @Test
    void norTheRoomOnTheDisks() {
        open(Budget.BASE.withDiskBytes(SMALL.bytes(), Budget.BASE.history().bytes()));
        floodWithPosts();

        assertServed(POST);
    }

    @Test
    void norTheAllowanceForBusiness() {
        open(Budget.BASE.withAllowances(new Limit(8 << 20, 0), Budget.BASE.personal()));
        HOSTILE.subList(0, 4).forEach(hostile -> exhaust(hostile, self -> new Operation.Transfer(self, 1)));

        assertThat(ledger.overQuota(town.action(STEWARD, enrolment()))).isEmpty();
    }

    @Test
    void norCanASteward() {
        exhaust(STEWARD, _ -> enrolment());

        assertAllThatAMemberNeedsIsServed();
    }

    @Test
    void norItsRecruitsThoughItLeavesAQuarterItself() {
        long first = nextRecruit;
        order(List.of(action(STEWARD, town.nextNumber(STEWARD), enrolment())));
        enrolUpToThreeQuarters();
        for (long recruit = first; recruit < first + 100; recruit++) {
            long signer = recruit;
            order(LongStream.range(0, 4)
                    .mapToObj(
                            number -> town.unsigned(signer, Town.recruitsKey(signer), number, Action.NO_EXPIRY, SPACE))
                    .toList());
        }

        assertServed(SPACE);
    }

    @Test
    void norCanItsRecruitsSpendTheAllowanceForPosts() {
        floodWithRecruits(Budget.BASE.withAllowances(Budget.BASE.business(), new Limit(1 << 20, 0)));

        assertServed(POST);
    }

    @Test
    void postsFromTheReserveAreFewAndLeaveItsRestForKeys() {
        floodWithRecruits(Budget.BASE.withAllowances(Budget.BASE.business(), new Limit(1 << 20, 0)));
        long before = postBytes();
        assertServed(POST);
        assertServed(POST);

        assertThat(ledger.overQuota(town.action(MEMBER, POST))).isPresent();
        assertThat(postBytes() - before).isGreaterThan(2L * Post.MAX_TEXT_BYTES);
        assertServed(new Operation.RotateKey(NewKey.forRotation(Town.key("next"), MEMBER)));
    }

    @Test
    void shortPostsGoOnOnceRecruitsHaveSpentTheRoomOnTheDisks() {
        floodWithRecruits(
                Budget.BASE.withDiskBytes(1 << 20, Budget.BASE.history().bytes()));

        assertThat(ledger.overQuota(town.action(MEMBER, POST))).isPresent();
        assertServed(Operation.Publish.unsalted(COMMONS, new byte[800]));
    }

    @Test
    @ExpectedToFail(value = "load-15: a large run needs its co-op's allowance", withExceptions = AssertionError.class)
    void aFewCannotStopALargePayRun() {
        open(Budget.BASE.withAllowances(new Limit(8 << 20, 0), Budget.BASE.personal()));
        town.vote(ledger, new Change.Issue(MEMBER, 5_000));
        HOSTILE.subList(0, 4).forEach(hostile -> exhaust(hostile, self -> new Operation.Transfer(self, 1)));
        var wages = new PaymentRun("Wages", Collections.nCopies(5_000, new Operation.Transfer(4, 1)));

        IntStream.range(0, wages.id().batches()).forEach(batch -> assertServed(wages.batch(batch)));
    }

    @Test
    void aMemberCanHoldMoreThanItsOwnShare() {
        enrolUpToThreeQuarters();

        IntStream.range(0, 20).forEach(_ -> assertServed(SPACE));
    }

    @Test
    @ExpectedToFail(
            value = "load-15: beyond its own share, a member needs the co-op's memory",
            withExceptions = AssertionError.class)
    void alsoOnceAFewHaveTakenAllThatTheyMay() {
        enrolUpToThreeQuarters();
        HOSTILE.forEach(hostile -> exhaust(hostile, _ -> SPACE));

        IntStream.range(0, 20).forEach(_ -> assertServed(SPACE));
    }

    @Test
    @ExpectedToFail(value = "load-15: a space's memory is never freed", withExceptions = AssertionError.class)
    void aSpaceThatAllHaveLeftHoldsNoMemory() {
        LongSupplier held = () -> ledger.coop(Town.COOP).orElseThrow().used(Quota.MEMORY, town.nowMillis());
        IntStream.range(0, 20).forEach(_ -> assertServed(SPACE));
        long before = held.getAsLong();

        long space = town.perform(ledger, MEMBER, SPACE).created().orElseThrow();
        town.perform(ledger, MEMBER, new Operation.Leave(space));

        assertThat(held.getAsLong()).isEqualTo(before);
    }

    @Test
    @ExpectedToFail(
            value = "load-15: a long post needs its co-op's room on the disks",
            withExceptions = AssertionError.class)
    void longPostsGoOnTooOnceRecruitsHaveSpentThatRoom() {
        floodWithRecruits(
                Budget.BASE.withDiskBytes(1 << 20, Budget.BASE.history().bytes()));

        assertServed(POST);
    }

    private long postBytes() {
        return Town.read(ledger, new Query.OfCoop(Town.COOP))
                .orElseThrow()
                .unarchived()
                .postBytes();
    }

    private void floodWithRecruits(Budget budget) {
        open(budget);
        for (int count = 0; count < 40; count++) {
            long recruit = nextRecruit;
            order(List.of(action(STEWARD, town.nextNumber(STEWARD), enrolment())));
            order(LongStream.range(0, 9)
                    .mapToObj(number -> town.unsigned(
                            recruit,
                            Town.recruitsKey(recruit),
                            number,
                            Action.NO_EXPIRY,
                            number == 0 ? new Operation.Join(COMMONS) : POST))
                    .toList());
        }
    }

    private void assertAllThatAMemberNeedsIsServed() {
        List<Board.Trustee> guardians = Stream.of(8L, 9L)
                .map(each -> new Board.Trustee(each, Town.keyOf(each).publicKey()))
                .toList();
        assertServed(SPACE);
        assertServed(
                new Operation.Vote(MEMBER, new Motion.Appoint(Board.ofGuardians(guardians, 2, Duration.ofDays(3)))));
        assertServed(new Operation.AddKey(NewKey.forRotation(Town.key("tablet"), MEMBER)));
        assertServed(new Operation.Vote(
                MEMBER, new Motion.Grant(new Mandate.Monthly(Town.keyOf(MEMBER).publicKey(), "rent", 9, 30, 0))));
    }

    private Operation enrolment() {
        return Town.enrolment(nextRecruit++);
    }

    private void open(Budget budget) {
        town = new Town(budget);
        ledger = town.open();
    }

    /** As in a small co-op, most of the memory is the accounts'. */
    private void enrolUpToThreeQuarters() {
        order(LongStream.range(0, Budget.BASE.memory().bytes() * 3 / 4 / Prices.ACCOUNT_BYTES)
                .mapToObj(_ -> action(STEWARD, town.nextNumber(STEWARD), enrolment()))
                .toList());
    }

    private void floodWithPosts() {
        HOSTILE.forEach(hostile -> town.perform(ledger, hostile, new Operation.Join(COMMONS)));
        HOSTILE.forEach(hostile -> exhaust(hostile, _ -> POST));
    }

    private void exhaust(long signer, LongFunction<Operation> operation) {
        int count = 100;
        while (order(LongStream.range(0, count)
                        .mapToObj(_ -> action(signer, town.nextNumber(signer), operation.apply(signer)))
                        .toList())
                == count) {}
    }

    private void assertServed(Operation operation) {
        Action action = town.action(MEMBER, operation);
        assertThat(ledger.overQuota(action)).isEmpty();
        assertThat(town.order(ledger, action).outcome(0).verdict()).isEqualTo(Verdict.DONE);
    }

    private int order(List<Action> actions) {
        return ledger.certify(Town.certified(town.applyUnchecked(ledger, actions)))
                .size();
    }

    private Action action(long signer, long number, Operation operation) {
        return town.unsigned(signer, Town.keyOf(signer).publicKey(), number, Action.NO_EXPIRY, operation);
    }
}
