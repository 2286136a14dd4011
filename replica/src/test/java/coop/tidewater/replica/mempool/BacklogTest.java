package coop.tidewater.replica.mempool;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BacklogTest {
    private static final int BUDGET_BYTES = 8 << 20;
    private static final int PAYMENT_BYTES = 110;
    private static final int POST_BYTES = 16 << 10;

    private final Backlog backlog = new Backlog(BUDGET_BYTES);
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMillis;

    @Test
    void aMemberWhoFloodsPostsIsTheOnlyOneRefusedAndDelaysNobody() {
        int taken = 0;
        while (offer(action(1, 0, POST_BYTES, false)) == Submission.TAKEN) {
            taken++;
        }
        assertThat(taken * POST_BYTES).isLessThan(BUDGET_BYTES / 2);
        assertThat(offer(action(1, 0, PAYMENT_BYTES, false))).isEqualTo(Submission.OVER_SHARE);

        IntStream.range(2, 22).forEach(account -> offer(action(account, 0, PAYMENT_BYTES, false)));

        assertThat(accountsOfNext(23)).filteredOn(account -> account != 1).hasSize(20);
    }

    @Test
    void aCoopThatFloodsFromManyAccountsLeavesRoomAndTurnsForOthers() {
        long account = 100;
        while (offer(action(account++, 1, PAYMENT_BYTES, false)) == Submission.TAKEN) {}

        assertThat(offer(action(1, 0, POST_BYTES, false))).isEqualTo(Submission.TAKEN);
        assertThat(accountsOfNext(6)).contains(1L).containsSubsequence(100L, 101L, 102L);
    }

    @Test
    @ExpectedToFail(value = "bug-k-86: a recruit sends what a member would", withExceptions = AssertionError.class)
    void andForItsOwnMembers() {
        long account = 100;
        while (offer(action(account++, 1, PAYMENT_BYTES, false)) == Submission.TAKEN) {}

        assertThat(offer(action(1, 1, PAYMENT_BYTES, false))).isEqualTo(Submission.TAKEN);
    }

    @Test
    void aLateLineRefusesItsOwnRepeatsAndNothingElse() {
        IntStream.range(0, 100).forEach(_ -> offer(action(1, 0, PAYMENT_BYTES, false)));
        accountsOfNext(50);
        backlog.review(1_000, lagging(0));

        assertThat(refusedOf(2_000, 1, false)).isZero();
        assertThat(refusedOf(2_000, 1, true)).isEqualTo(2_000);
        assertThat(refusedOf(2_000, 2, false)).isZero();
        assertThat(refusedOf(2_000, 2, true)).isZero();
    }

    @Test
    void aLineOfRepeatsIsShutAtOnceOnlyWhileTheLedgersLagAndFirstCopiesHaveWaitedLong() {
        offer(action(1, 1, PAYMENT_BYTES, false));
        backlog.add(action(3, 0, PAYMENT_BYTES, true), 3_000);
        backlog.review(3_000, lagging(0));
        assertThat(refusedOf(1, 2, true)).isZero();

        backlog.review(3_050, lagging(1_000));
        assertThat(refusedOf(1, 2, true)).isOne();
        assertThat(refusedOf(1, 2, false)).isZero();
    }

    /** The first copies wait elsewhere, so these co-ops have no line here. Ten repeats come for each action that leaves. */
    @Test
    void aStormOfRepeatsIsTakenOnlyAsFastAsItsSmallShareLeaves() {
        IntStream.range(0, 4_000).forEach(account -> backlog.add(action(account, 0, PAYMENT_BYTES, false), 0));
        int[] takenByCoop = new int[100];
        int left = 0;
        for (nowMillis = 2_000; nowMillis < 62_000; nowMillis += 50) {
            backlog.review(nowMillis, lagging(900));
            for (int copy = 0; copy < 110; copy++) {
                int coop = copy < 10 ? 0 : 1 + random.nextInt(99);
                IncomingAction action = action(random.nextLong(), coop, PAYMENT_BYTES, coop > 0);
                if (backlog.admission().judge(action) == Submission.TAKEN) {
                    backlog.add(action, nowMillis);
                    takenByCoop[coop]++;
                }
            }
            for (int place = 0; place < 10; place++, left++) {
                backlog.settled(next());
            }
        }

        assertThat(takenByCoop[0]).as("first copies").isEqualTo(left);
        assertThat(takenByCoop).doesNotContain(0);
        assertThat(IntStream.of(takenByCoop).skip(1).sum()).isLessThan(left / 5);
    }

    /** A client decides that, by not reading its answers. */
    @Test
    void anActionThatStoodAtTheDoorForAnHourDoesNotPutOffEveryRepeatAsLong() {
        backlog.add(new IncomingAction(new Item(new byte[PAYMENT_BYTES]), 0, 1, 1, 1, false, 3_600_000), 0);
        backlog.review(0, lagging(0));

        assertThat(backlog.admission().patienceMillis()).isLessThan(40_000);
    }

    @Test
    void whatIsPutBackGoesFirst() {
        IntStream.range(0, 2_000).forEach(account -> offer(action(account, 0, PAYMENT_BYTES, false)));
        Stream.generate(this::next).limit(1_999).toList().reversed().forEach(backlog::putBack);

        assertThat(accountsOfNext(2)).containsExactly(0L, 1L);
    }

    @Test
    void halfOfWhatLeavesIsTheOldestHoweverSmallItsShare() {
        IntStream.range(0, 1_000).forEach(_ -> offer(action(1, 1, PAYMENT_BYTES, false)));
        IntStream.range(2, 1_000).forEach(account -> offer(action(account, account, PAYMENT_BYTES, false)));

        assertThat(Collections.frequency(accountsOfNext(400), 1L)).isBetween(199, 202);
    }

    @Test
    void actionsThatExpireInTheirLineCountUntilTheyLeaveIt() {
        for (int post = 0; post < 200; post++) {
            backlog.settled(backlog.add(action(1, 0, POST_BYTES, false), nowMillis));
        }
        backlog.review(nowMillis, lagging(0));
        assertThat(offer(action(1, 0, POST_BYTES, false))).isEqualTo(Submission.OVER_SHARE);

        while (!backlog.isEmpty()) {
            backlog.remove();
        }
        assertThat(backlog.heldBytes()).isZero();
    }

    private static ReleaseRate.Load lagging(long millis) {
        return new ReleaseRate.Load(millis, (double) millis, 0, 0, 100);
    }

    private long refusedOf(int count, long account, boolean isRepeat) {
        return Stream.generate(() -> action(account, 0, PAYMENT_BYTES, isRepeat))
                .limit(count)
                .filter(action -> backlog.admission().judge(action) != Submission.TAKEN)
                .count();
    }

    private List<Long> accountsOfNext(int count) {
        var accounts = new ArrayList<Long>();
        while (accounts.size() < count) {
            accounts.add(next().action.account());
        }
        return accounts;
    }

    private Outgoing next() {
        Outgoing next = backlog.remove();
        backlog.charge(next);
        return next;
    }

    private Submission offer(IncomingAction action) {
        Submission verdict = backlog.admission().judge(action);
        if (verdict == Submission.TAKEN) {
            backlog.add(action, nowMillis);
            backlog.review(nowMillis, lagging(0));
        }
        return verdict;
    }

    private IncomingAction action(long account, int coop, int bytes, boolean isRepeat) {
        byte[] content = new byte[bytes];
        random.nextBytes(content);
        return new IncomingAction(new Item(content), 0, account, coop, 1, isRepeat, 0);
    }
}
