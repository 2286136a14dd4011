package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.quota.Usage;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PayRunsTest {
    private static final long PAYER = 1;
    private static final int ROWS = 2 * RunId.BATCH_ROWS + 3;

    private final Town town = new Town();
    private final Ledger ledger = town.open();
    /** The payer can afford a batch only because nearly all of its rows pay the payer. */
    private final PaymentRun may = new PaymentRun("May", rows(2));

    private static List<Operation.Transfer> rows(long recipient) {
        return IntStream.range(0, ROWS)
                .mapToObj(row -> new Operation.Transfer(row % 128 == 0 ? recipient : PAYER, 1))
                .toList();
    }

    @BeforeEach
    void fundThePayer() {
        List.of(3, 4).forEach(giver -> town.perform(ledger, giver, new Operation.Transfer(PAYER, Town.BALANCE)));
    }

    @AfterEach
    void theBlocksReplay() {
        Ledger follower = town.open();
        for (Block block : ledger.blocks(1, Long.MAX_VALUE)) {
            follower.replay(block);
            follower.certify(block.certified());
        }
    }

    @Test
    void eachPaymentHasAPositionAfterItsBatchAndAReceiptOfItsOwn() {
        Action batch = town.action(PAYER, may.batch(1));
        Action after = town.action(5, new Operation.Transfer(6, 1));
        Receipts block = town.order(ledger, batch, after);
        long position = block.receipt(0).position();

        for (int place = 0; place < RunId.BATCH_ROWS; place++) {
            Receipt receipt = ledger.receipt(
                            may.payment(PAYER, RunId.BATCH_ROWS + place).id())
                    .orElseThrow();
            assertThat(receipt.position()).isEqualTo(position + 1 + place);
            assertThat(receipt.inclusion().isIn(block.block().header())).isTrue();
        }
        assertThat(ledger.receipt(after.id()).orElseThrow().position()).isEqualTo(position + 1 + RunId.BATCH_ROWS);
        assertThat(ledger.receipt(may.payment(PAYER, 0).id())).isEmpty();
        assertThat(account(2).balance()).isEqualTo(Town.BALANCE + 2);
    }

    @Test
    void aNameIsBoundOnceAndEachBatchIsPaidOnceUnderAnyNumber() {
        assertThat(verdict(may.batch(2))).isEqualTo(Verdict.DONE);
        assertThat(verdict(may.batch(2))).isEqualTo(Verdict.ALREADY_PAID);
        assertThat(verdict(new PaymentRun("May", rows(5)).batch(0))).isEqualTo(Verdict.RUN_DIFFERS);
        assertThat(run(PAYER, "May").orElseThrow().unpaid().stream()).containsExactly(0, 1);

        Receipts twiceInABlock = town.order(ledger, town.action(PAYER, may.batch(0)), town.action(PAYER, may.batch(0)));
        assertThat(twiceInABlock.outcome(1 + RunId.BATCH_ROWS).verdict()).isEqualTo(Verdict.ALREADY_PAID);
        assertThat(verdict(may.batch(1))).isEqualTo(Verdict.DONE);
        assertThat(verdict(may.batch(1))).isEqualTo(Verdict.ALREADY_PAID);
        assertThat(account(2).balance()).isEqualTo(Town.BALANCE + 5);

        assertThat(verdict(new PaymentRun("June", rows(2)).batch(2))).isEqualTo(Verdict.DONE);
        assertThat(town.perform(ledger, 5, may.batch(2)))
                .as("another payer's May")
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void aBatchThatCannotPayEveryRowPaysNoneBindsNothingAndStaysPayable() {
        var small = new Operation.Transfer(2, 1);
        var dear = new PaymentRun("May", List.of(small, new Operation.Transfer(2, 3 * Town.BALANCE)));
        var huge = new Operation.Transfer(2, Long.MAX_VALUE);

        assertThat(verdict(dear.batch(0))).isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        assertThat(verdict(new PaymentRun("May", List.of(huge, huge, small, small, small)).batch(0)))
                .isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        assertThat(verdict(new PaymentRun("May", List.of(small, new Operation.Transfer(999, 1))).batch(0)))
                .isEqualTo(Verdict.NO_SUCH_ACCOUNT);
        assertThat(ledger.certified().header().actionCount()).isOne();
        assertThat(account(2).balance()).isEqualTo(Town.BALANCE);
        assertThat(run(PAYER, "May")).isEmpty();

        town.perform(ledger, 5, new Operation.Transfer(PAYER, 1));
        assertThat(verdict(dear.batch(0))).isEqualTo(Verdict.DONE);
        assertThat(account(PAYER).balance()).isZero();
    }

    @Test
    void aBatchCannotBeChangedOrMovedWithinItsRun() {
        Operation.PayBatch good = may.batch(0);
        assertThatThrownBy(() -> new Operation.PayBatch(good.run(), 2, good.path(), good.rows()))
                .isInstanceOf(MalformedException.class);
        assertThatThrownBy(
                        () -> new Operation.PayBatch(good.run(), 0, good.path(), rows(5).subList(0, RunId.BATCH_ROWS)))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void everyRunIsFoundByItsNameAndNoProofCanDenyOne() {
        List<String> names =
                IntStream.range(0, 60).mapToObj(week -> "week " + week).toList();
        names.forEach(name -> verdict(new PaymentRun(name, List.of(new Operation.Transfer(2, 1))).batch(0)));

        assertThat(names)
                .allMatch(name -> run(PAYER, name).isPresent() && run(2, name).isEmpty());
        var query = new Query.OfRun(PAYER, names.getLast());
        Answer answer = ledger.read(query);
        List<StateProof.Leaf> leaves = answer.proof().leaves();
        var cut = new StateProof(answer.proof().summary(), leaves.subList(0, leaves.size() - 1), new byte[0]);
        assertThatThrownBy(() -> query.open(cut, answer.anchor().header())).isInstanceOf(UnprovedException.class);
    }

    @Test
    void aRunIsChargedByItsPaymentsAndForItsMemoryButOneThatHasBegunCanBeFinished() {
        Usage before = account(PAYER).usage();
        verdict(may.batch(0));
        Usage after = account(PAYER).usage();
        assertThat(after.of(Quota.BUSINESS)).isGreaterThan(RunId.BATCH_ROWS * Prices.PAYMENT_BYTES);
        assertThat(after.of(Quota.MEMORY)).isGreaterThan(before.of(Quota.MEMORY));

        town.spendShare(ledger, PAYER);
        Budget budget = ledger.coop(7).orElseThrow().budget().withMemoryBytes(1);
        var change = new Change.SetBudget(7, budget);
        town.perform(ledger, Town.operator(0), new Operation.Propose(change));
        List.of(1, 2).forEach(seat -> town.perform(ledger, Town.operator(seat), new Operation.Approve(0, change)));
        town.perform(ledger, Town.operator(0), new Operation.Enact(0, change));

        assertThat(verdict(new PaymentRun("June", rows(2)).batch(0))).isEqualTo(Verdict.OVER_BUDGET);
        assertThat(verdict(may.batch(1))).isEqualTo(Verdict.DONE);
    }

    @Test
    void oneCoopGetsHalfOfWhatThePaceAllowsAndItsOtherBatchesStayOpen() {
        var flood = new PaymentRun("flood", Collections.nCopies(140_000, new Operation.Transfer(PAYER, 1)));
        var actions = new ArrayList<Action>();
        for (int batch = 0; batch < 540; batch++) {
            actions.add(
                    town.unsigned(PAYER, Town.keyOf(PAYER).publicKey(), batch, Action.NO_EXPIRY, flood.batch(batch)));
        }
        Action leftOver = actions.getLast();
        town.perform(ledger, 5, new Operation.Transfer(Town.operator(0), 1));
        Action ofAnotherCoop =
                town.action(Town.operator(0), new PaymentRun("May", List.of(new Operation.Transfer(2, 1))).batch(0));
        actions.add(ofAnotherCoop);

        Receipts block = ledger.certify(Town.certified(town.applyUnchecked(ledger, actions)));

        assertThat(block.size()).isEqualTo(244 * (1 + RunId.BATCH_ROWS) + 2);
        assertThat(block.find(ofAnotherCoop.id())).isPresent();
        assertThat(ledger.standing(leftOver)).isEqualTo(Standing.OPEN);
        assertThat(town.applyUnchecked(ledger, actions).header().actionCount())
                .as("half of the other half, while no time passes")
                .isEqualTo(122 * (1 + RunId.BATCH_ROWS));
        town.pass(500);
        assertThat(town.applyUnchecked(ledger, List.of(leftOver)).header().actionCount())
                .isEqualTo(1 + RunId.BATCH_ROWS);
    }

    private Verdict verdict(Operation operation) {
        return town.perform(ledger, PAYER, operation).verdict();
    }

    private Account account(long number) {
        return Town.read(ledger, new Query.OfAccount(number)).orElseThrow();
    }

    private Optional<RunRecord> run(long payer, String name) {
        return Town.read(ledger, new Query.OfRun(payer, name));
    }
}
