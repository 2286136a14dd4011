package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A treasury pays one invoice by its officers' approvals, or by its bookkeeper's allowance. */
class InvoicesTest {
    private static final long TREASURY = 4;
    private static final long BOOKKEEPER = 8;
    private static final long SUPPLIER = 9;
    private static final PublicKey KEY = Town.keyOf(TREASURY).publicKey();

    private final Town town = new Town();
    private final Ledger ledger = town.open();

    @BeforeEach
    void appointOfficers() {
        vote(TREASURY, new Motion.Appoint(Board.ofOfficers(AccessTest.trustees(5, 6, 7), 2)));
    }

    @Test
    void theApprovalThatMakesTheQuorumPaysItOnce() {
        assertThat(List.of(pay(5, 30, "No. 7"), pay(5, 30, "No. 7"), pay(6, 31, "No. 7")))
                .containsOnly(Verdict.APPROVED);
        assertThat(List.of(pay(SUPPLIER, 30, "No. 7"), pay(TREASURY, 30, "No. 7")))
                .containsOnly(Verdict.NO_MANDATE);
        assertThat(spent()).isZero();

        assertThat(pay(7, 30, "no.7")).isEqualTo(Verdict.DONE);

        assertThat(treasury().lines().position()).isEqualTo(ledger.applied().position());
        assertThat(List.of(pay(5, 30, "No. 7"), pay(6, 30, "No. 7"))).containsOnly(Verdict.ALREADY_PAID);
        assertThat(pay(1, 30, "No. 7")).as("a stranger's guess").isEqualTo(Verdict.NO_MANDATE);
        assertThat(spent()).isEqualTo(30);
    }

    @Test
    void oneThatCannotBePaidYetKeepsTheOtherApprovals() {
        pay(5, Town.BALANCE + 1, "Oven");
        assertThat(pay(6, Town.BALANCE + 1, "Oven")).isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        town.perform(ledger, 1, new Operation.Transfer(TREASURY, 1));
        vote(7, Motion.HALT);
        assertThat(pay(6, Town.BALANCE + 1, "Oven")).isEqualTo(Verdict.PAYER_LOCKED);
        vote(7, Motion.WITHDRAW);

        assertThat(pay(6, Town.BALANCE + 1, "Oven")).isEqualTo(Verdict.DONE);
    }

    @Test
    void anOfficerTakesBackOneApprovalAndHearsIfItIsPaidAlready() {
        pay(5, 30, "No. 7");
        pay(5, 40, "No. 8");
        List<Motion> approved = treasury().accessAt(0).votes().stream()
                .map(vote -> vote.motion())
                .toList();
        List<Operation> withdrawals = approved.stream()
                .<Operation>map(motion -> new Operation.Vote(TREASURY, Motion.Withdraw.of(motion)))
                .toList();

        assertThat(town.perform(ledger, 6, withdrawals.getFirst()).verdict())
                .as("another's")
                .isEqualTo(Verdict.UNFIT_CHANGE);
        assertThat(town.perform(ledger, 5, withdrawals.getFirst()).verdict()).isEqualTo(Verdict.DONE);

        assertThat(List.of(pay(6, 30, "No. 7"), pay(6, 40, "No. 8"))).containsExactly(Verdict.APPROVED, Verdict.DONE);
        assertThat(town.perform(ledger, 5, withdrawals.getLast()).verdict()).isEqualTo(Verdict.UNFIT_CHANGE);
        assertThat(spent()).isEqualTo(40);
    }

    @Test
    void anApprovalGoesWithTheKeyThatGaveIt() {
        pay(5, 30, "No. 7");
        town.perform(ledger, 5, new Operation.RotateKey(NewKey.forRotation(Town.key("new"), 5)));

        assertThat(pay(6, 30, "No. 7")).isEqualTo(Verdict.APPROVED);
    }

    @Test
    void aBookkeeperPaysUpToTheAllowanceInEachMonthUntilOneOfficerStopsIt() {
        var grant = new Motion.Grant(new Mandate.Allowance(KEY, "Supplies", BOOKKEEPER, 20));
        vote(5, grant);
        assertThat(pay(BOOKKEEPER, 15, "Flour")).isEqualTo(Verdict.NO_MANDATE);
        vote(6, grant);
        pay(5, 15, "Flour");

        assertThat(List.of(pay(BOOKKEEPER, 15, "Flour"), pay(BOOKKEEPER, 6, "Salt"), pay(BOOKKEEPER, 5, "Salt")))
                .containsExactly(Verdict.DONE, Verdict.NO_MANDATE, Verdict.DONE);
        assertThat(treasury().extended().orElseThrow().votes()).isEmpty();
        town.pass(Duration.ofDays(31).toMillis());
        assertThat(List.of(pay(BOOKKEEPER, 15, "Flour"), pay(BOOKKEEPER, 19, "Yeast")))
                .containsExactly(Verdict.ALREADY_PAID, Verdict.DONE);
        vote(7, Motion.HALT);
        assertThat(pay(BOOKKEEPER, 1, "Eggs")).isEqualTo(Verdict.PAYER_LOCKED);
        vote(7, Motion.WITHDRAW);
        vote(7, new Motion.Cancel("supplies"));
        assertThat(pay(BOOKKEEPER, 1, "Eggs")).isEqualTo(Verdict.NO_MANDATE);
        assertThat(spent()).isEqualTo(39);
    }

    @Test
    void oneOnARentsTermsIsThatMonthsRent() {
        var rent = new Motion.Grant(new Mandate.Monthly(KEY, "Hall", SUPPLIER, 30, 0));
        List.of(5L, 6L).forEach(officer -> vote(officer, rent));
        List.of(5L, 6L).forEach(officer -> pay(officer, 30, "hall"));

        assertThat(town.perform(ledger, SUPPLIER, new Operation.Collect(TREASURY, "Hall", SUPPLIER, 30, 0))
                        .verdict())
                .isEqualTo(Verdict.NOT_DUE);
        assertThat(spent()).isEqualTo(30);
    }

    @Test
    void aPartThatIsPaidBesideARefundIsNotRepeatedInTheOldForm() {
        town.perform(ledger, 5, new Operation.ChangeClaim(TREASURY, ClaimChange.bill(SUPPLIER, "No. 7", 5, 0)));
        town.perform(ledger, SUPPLIER, new Operation.Transfer(TREASURY, 5, "No. 7"));
        approve(new Operation.ChangeClaim(TREASURY, ClaimChange.refund(SUPPLIER, "No. 7", 5)));
        town.perform(ledger, SUPPLIER, new Operation.ChangeClaim(SUPPLIER, ClaimChange.bill(TREASURY, "No. 7", 60, 0)));
        approve(new Operation.PayDebt(TREASURY, new Debt.Invoice(SUPPLIER, "No. 7", TREASURY, 0), 0, 30, false));
        approve(new Operation.PayDebt(TREASURY, new Debt.Refund(SUPPLIER, "No. 7"), 0, 5, false));

        pay(5, 30, "No. 7");
        pay(6, 30, "No. 7");

        assertThat(spent()).isEqualTo(30);
    }

    private void approve(Operation operation) {
        town.perform(ledger, 5, operation);
        town.perform(ledger, 6, operation);
    }

    private Verdict pay(long signer, long amount, String reference) {
        return town.perform(
                        ledger,
                        signer,
                        new Operation.PayFrom(TREASURY, new Operation.PayRequest(SUPPLIER, amount, reference, 0)))
                .verdict();
    }

    private void vote(long signer, Motion motion) {
        assertThat(town.perform(ledger, signer, new Operation.Vote(TREASURY, motion))
                        .verdict())
                .isEqualTo(Verdict.DONE);
    }

    private long spent() {
        return Town.BALANCE - treasury().balance();
    }

    private Account treasury() {
        return Town.read(ledger, new Query.OfAccount(TREASURY)).orElseThrow();
    }
}
