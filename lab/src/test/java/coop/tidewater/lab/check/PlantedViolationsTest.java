package coop.tidewater.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.check.ClientHistory.Nature;
import coop.tidewater.protocol.crypto.Hash;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test plants one violation, and expects that promise, and no other, to be found broken. */
class PlantedViolationsTest {
    private static final Outage OUTAGE = new Outage(10, 20);

    private final Findings findings = new Findings();
    private final ClientHistory history = new ClientHistory(findings);

    @Test
    void anHonestRunBreaksNothing() {
        int first = receipted("a", 1);
        history.receipted(first, at(1), 3);
        history.refusedAsUsed(first);
        history.receipted(history.sent(id("sent before the outage"), Nature.MUST_SUCCEED, 9), at(2), 11);
        history.receipted(history.sent(id("waited for its end"), Nature.MUST_SUCCEED, 11), at(3), 21);
        history.sent(id("given up"), Nature.MUST_SUCCEED, 1);
        history.sent(id("forged"), Nature.FORGED, 1);
        history.refusedAsUsed(race());
        history.read(0, 3, 3);
        checkOrder("a", "sent before the outage", "waited for its end", "left");
        assertBroken();
    }

    @Test
    void manyActionsAreAllFoundAgain() {
        String[] names = new String[200_000];
        for (int index = 0; index < names.length; index++) {
            names[index] = "action " + index;
            receipted(names[index], index + 1);
        }
        assertThat(checkOrder(names).recognised()).isEqualTo(names.length);
        assertBroken();
    }

    @Test
    void aReceiptedActionIsLost() {
        receipted("a", 1);
        checkOrder("b");
        assertBroken(Promise.P1);
    }

    @Test
    void receiptedActionsAreReordered() {
        receipted("a", 1);
        receipted("b", 2);
        checkOrder("b", "a");
        assertBroken(Promise.P1);
    }

    @Test
    void anOutcomeChanges() {
        history.receipted(history.sent(id("a"), Nature.MUST_SUCCEED, 1), new Placement(1, 99, true), 2);
        checkOrder("a");
        assertBroken(Promise.P1);
    }

    @Test
    void theOrderEndsBeforeWhatWasRead() {
        history.read(0, 0, 2);
        checkOrder("a");
        assertBroken(Promise.P1);
    }

    @Test
    void twoBlocksAreCertifiedAtOneHeight() {
        history.sawBlock(7, id("one"));
        history.sawBlock(7, id("another"));
        assertBroken(Promise.P2);
    }

    @Test
    void clientsSawABlockThatTheFinalOrderLacks() {
        history.sawBlock(7, id("one"));
        new OrderCheck(history, findings).block(7, id("another"));
        assertBroken(Promise.P2);
    }

    @Test
    void stateHashesDiffer() {
        NodeCheck nodes = new NodeCheck(findings);
        nodes.stateHash(0, 5, id("one"));
        nodes.stateHash(1, 5, id("another"));
        assertBroken(Promise.P2);
    }

    @Test
    void anActionIsAppliedTwice() {
        receipted("a", 1);
        checkOrder("a", "a");
        assertBroken(Promise.P3);
    }

    @Test
    void aReplayGetsANewReceipt() {
        history.receipted(receipted("a", 1), at(2), 3);
        assertBroken(Promise.P3);
    }

    @Test
    void aBadSignatureIsApplied() {
        history.sent(id("a"), Nature.FORGED, 1);
        checkOrder("a");
        assertBroken(Promise.P3);
    }

    @Test
    void aBadSignatureBlocksItsClaimedSigner() {
        history.refusedAsUsed(history.sent(id("a"), Nature.MUST_SUCCEED, 1));
        checkOrder();
        assertBroken(Promise.P3);
    }

    @Test
    void bothSidesOfARaceSucceed() {
        race();
        checkOrder("left", "right");
        assertBroken(Promise.P3);
    }

    @Test
    void aRaceIsOrderedAndNobodyWins() {
        race();
        OrderCheck check = new OrderCheck(history, findings);
        check.action(id("left"), new Placement(1, 0, false));
        check.finish(1, List.of());
        check.checkRaces();
        assertBroken(Promise.P3);
    }

    @Test
    void aReadGoesBackward() {
        history.read(0, 5, 4);
        assertBroken(Promise.P4);
    }

    @Test
    void aMinorityOrders() {
        history.receipted(history.sent(id("a"), Nature.MUST_SUCCEED, 12), at(1), 13);
        checkOrder("a");
        assertBroken(Promise.P5);
    }

    @Test
    void aNodeStaysBehind() {
        new NodeCheck(findings).neverReached(2, 100);
        assertBroken(Promise.P6);
    }

    @Test
    void anAllowedActionIsRejected() {
        history.sent(id("a"), Nature.MUST_SUCCEED, 1);
        new OrderCheck(history, findings).action(id("a"), new Placement(1, 0, false));
        assertBroken(Promise.P6);
    }

    @Test
    void aCreditAppears() {
        Balances balances = new Balances(new long[] {5, 5}, findings);
        balances.proved(1, 6, 1);
        balances.proved(0, 5, 2);
        balances.transferred(0, 1, 1, 1);
        balances.reached(1);
        assertBroken();
        balances.reached(2);
        assertBroken(Promise.CREDITS_CONSERVED);
    }

    @Test
    void aCreditIsSpentTwice() {
        Balances balances = new Balances(new long[] {1, 0}, findings);
        balances.transferred(0, 1, 1, 1);
        balances.transferred(0, 1, 1, 2);
        assertBroken(Promise.CREDITS_CONSERVED);
    }

    private int receipted(String name, long position) {
        int entry = history.sent(id(name), Nature.MUST_SUCCEED, 1);
        history.receipted(entry, at(position), 2);
        return entry;
    }

    private int race() {
        int left = history.sent(id("left"), Nature.RACER, 1);
        int right = history.sent(id("right"), Nature.RACER, 1);
        history.raced(left, right);
        return right;
    }

    private OrderCheck checkOrder(String... names) {
        OrderCheck check = new OrderCheck(history, findings);
        for (int index = 0; index < names.length; index++) {
            check.action(id(names[index]), at(index + 1));
        }
        check.finish(names.length, List.of(OUTAGE));
        check.checkRaces();
        return check;
    }

    private void assertBroken(Promise... promises) {
        assertThat(findings.violations()).extracting(Violation::promise).containsExactly(promises);
    }

    private static Placement at(long position) {
        return new Placement(position, 0, true);
    }

    private static Hash id(String name) {
        return Hash.of(name.getBytes(StandardCharsets.UTF_8));
    }
}
