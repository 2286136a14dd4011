package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.lines.ArchivedLines;
import coop.tidewater.ledger.lines.LineArchive;
import coop.tidewater.ledger.lines.LineAudit;
import coop.tidewater.ledger.lines.LineSource;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An account that is opened after a rescue is like any other, and no other number leads to its place. */
class AccountsInSeriesTest {
    private final Town town = new Town();
    private final Ledger ledger = town.open();
    private final long erin = enrolAfterARescue();
    private final long fred = enrolAfterARescue();

    /** Of erin's place. */
    private final List<Long> others =
            List.of(Numbering.placeOf(erin), erin + Numbering.PLACES, erin - Numbering.PLACES);

    private long enrolAfterARescue() {
        ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));
        var state = ledger.books().state().certifiedSummary();
        long next = state.numbering().numberAt(state.accounts().count());
        var enrolment = new Operation.Enrol(NewKey.forEnrolment(Town.keyOf(next)));
        assertThat(town.perform(ledger, Town.STEWARD, enrolment).created()).hasValue(next);
        assertThat(town.perform(ledger, Town.STEWARD, enrolment).created()).hasValue(next);
        assertThat(verdictOn(1, new Operation.Transfer(next, 40))).isEqualTo(Verdict.DONE);
        return next;
    }

    private Verdict verdictOn(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    @Test
    void noOtherNumberIsPaidOrReadOrSignsInItsPlace() {
        town.perform(ledger, erin, new Operation.NameReader(1, true));
        assertThat(Town.list(ledger, Sorts.READERS, erin)).containsOnlyKeys(1L);
        for (long other : others) {
            Action action = town.actionIn(ledger, other, Town.keyOf(erin), new Operation.Transfer(1, 1));

            assertThat(verdictOn(1, new Operation.Transfer(other, 1))).isEqualTo(Verdict.NO_SUCH_ACCOUNT);
            assertThat(ledger.standing(action)).isNotEqualTo(Standing.OPEN);
            assertThat(town.order(ledger, action).size()).isZero();
            assertThat(Town.read(ledger, new Query.OfAccount(other))).isEmpty();
            assertThat(Town.read(ledger, new Query.OfCard(other))).isEmpty();
            assertThat(Town.read(ledger, new Query.OfAccess(other))).isEmpty();
            assertThat(Town.read(ledger, new Query.OfNumber(other, 0))).isEmpty();
            assertThat(Town.read(ledger, new Query.OfEntry<>(Sorts.READERS, other, 1L)))
                    .isEmpty();
        }
        assertThat(Town.read(ledger, new Query.OfAccount(erin)).orElseThrow().balance())
                .isEqualTo(40);
    }

    @Test
    void aPayRunWithSuchANumberBeforeAHigherOnePaysNobody() {
        for (long other : others) {
            var run = new PaymentRun("May", List.of(new Operation.Transfer(other, 1), new Operation.Transfer(fred, 1)));

            assertThat(verdictOn(1, run.batch(0))).isEqualTo(Verdict.NO_SUCH_ACCOUNT);
        }
        assertThat(ledger.account(fred).orElseThrow().balance()).isEqualTo(40);
    }

    @Test
    void itsInvoiceIsPaidInEachForm() {
        town.perform(ledger, fred, new Operation.ChangeClaim(fred, ClaimChange.bill(erin, "Eggs", 6, 0)));
        var key = new Query.OfEntry<>(Sorts.CLAIMS, fred, ClaimKey.of(erin, "Eggs", ClaimKey.INVOICE));
        int secret = Town.read(ledger, key).orElseThrow().secret();
        var invoice = new Debt.Invoice(fred, "Eggs", erin, secret);

        assertThat(List.of(
                        verdictOn(2, new Operation.PayRequest(fred, 1, "Eggs", new ClaimCode(erin, secret).asMade())),
                        verdictOn(erin, new Operation.PayDebt(erin, invoice, 1, 1, false)),
                        verdictOn(erin, new Operation.PayRequest(fred, 1, "Eggs", new ClaimCode(erin, 0).asMade()))))
                .containsOnly(Verdict.DONE);
        assertThat(Town.read(ledger, key).orElseThrow().paid()).isEqualTo(3);
    }

    @Test
    void itsBanIsKeptOrLiftedAsAsked() {
        assertThat(verdictOn(1, new Operation.Expel(Town.COMMONS, erin, true))).isEqualTo(Verdict.DONE);
        assertThat(verdictOn(1, new Operation.Expel(Town.COMMONS, erin, false, true)))
                .isEqualTo(Verdict.BANNED);
        assertThat(verdictOn(1, new Operation.Expel(Town.COMMONS, erin, false))).isEqualTo(Verdict.DONE);
        assertThat(verdictOn(erin, new Operation.Join(Town.COMMONS))).isEqualTo(Verdict.DONE);
    }

    @Test
    void theLongestBatchStillFitsInAnEvent() {
        var row = new Operation.Transfer(Numbering.LIMIT - 1, 1L << 40, "r".repeat(Payment.MAX_REFERENCE_BYTES));
        var run = new PaymentRun("n".repeat(RunId.MAX_NAME_BYTES), Collections.nCopies(64 * RunId.BATCH_ROWS, row));

        assertThat(town.actionIn(ledger, erin, Town.keyOf(erin), run.batch(0)).bytes().length + 8 * Hash.BYTES)
                .as("with the path of the longest run")
                .isLessThan(Item.MAX_BYTES);
    }

    @Test
    void nodesAndArchivesHaveItsLinesUnderNoOtherNumber() {
        for (int block = 0; block < 60; block++) {
            town.order(ledger, paying(erin, fred), paying(fred, 3), paying(3, erin));
        }
        var store = new MemoryArchive();
        while (archiveIn(store).height() < ledger.applied().height()) {
            LineArchive reopened = archiveIn(store);
            reopened.add(reopened.height(), ledger.blocks(reopened.height() + 1, 2, Long.MAX_VALUE));
        }
        var archived = new ArchivedLines(store);
        var audit = new LineAudit(store);
        ledger.blocks(1, Long.MAX_VALUE).forEach(audit::check);
        audit.requireAllChecked();

        for (LineSource source : List.of(ledger.lines(), archived)) {
            assertThat(LongStream.of(erin, fred).map(account -> sumOfLines(account, source)))
                    .containsExactly(40L, 40L);
            long last = ledger.applied().position();
            assertThat(others)
                    .allMatch(other -> source.volumeAt(last)
                            .orElseThrow()
                            .reaching(other, last)
                            .isEmpty());
        }
        assertThat(archived.proofSince(erin, 0).orElseThrow().open(new Query.OfAccount(erin)))
                .isPresent();
        assertThat(archived.likelyPositionOf(erin, 3)).isPresent();
        assertThat(others)
                .allMatch(other -> archived.proofSince(other, 0).isEmpty()
                        && archived.likelyPositionOf(other, 3).isEmpty());
    }

    private Action paying(long payer, long recipient) {
        return town.actionIn(ledger, payer, Town.keyOf(payer), new Operation.Transfer(recipient, 1));
    }

    private long sumOfLines(long account, LineSource source) {
        long sum = 0;
        for (LineChain chain = ledger.account(account).orElseThrow().lines(); !chain.isEmpty(); ) {
            var page = source.volumeAt(chain.position())
                    .orElseThrow()
                    .reaching(account, chain.position())
                    .orElseThrow()
                    .page()
                    .through(chain.position());
            sum += page.open(chain).stream().mapToLong(StatementLine::change).sum();
            chain = page.before();
        }
        return sum;
    }

    private LineArchive archiveIn(MemoryArchive store) {
        var network = new LineArchive.Network() {
            @Override
            public Answer account(long account, long minPosition) {
                return ledger.read(new Query.OfAccount(account));
            }

            @Override
            public LineChain chainAt(long account, long position) {
                throw new AssertionError("it has no gap");
            }

            @Override
            public List<Block> blocksFrom(long height) {
                return ledger.blocks(height, 2, Long.MAX_VALUE);
            }
        };
        return new LineArchive(store, network, new LineArchive.Shape(3, 10));
    }
}
