package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Change;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nothing reaches the number of an account whose enrolment a rescue under version 3 gave up, after the upgrade either. */
class RetiredNumbersTest {
    private final Town town = Town.inVersion(Version.THIRD);
    private final long lost = town.perform(
                    town.open(), Town.STEWARD, new Operation.Enrol(NewKey.forEnrolment(Town.key("dana"))))
            .created()
            .orElseThrow();
    private final Ledger rescued = town.open();

    @BeforeEach
    void rescue() {
        rescued.certify(Town.certified(rescued.restart(Hash.ZERO)));
        town.upgrade(rescued);
    }

    @Test
    void aRunLeavesOutItsRowAndPaysTheOthers() {
        assertThat(payWages().skipped()).isEqualTo(Map.of(0, Verdict.ACCOUNT_CLOSED));
        assertThat(rescued.account(1).orElseThrow().balance()).isEqualTo(Town.BALANCE - 5);
    }

    @Test
    void suchARunOpensItToNoInvitation() {
        payWages();
        var offer = new Operation.OfferAccount(NewKey.forEnrolment(Town.key("ticket")), 600, OptionalLong.of(lost));

        assertThat(town.perform(rescued, Town.STEWARD, offer).verdict()).isEqualTo(Verdict.ACCOUNT_CLOSED);
    }

    @Test
    void noCreditsAreIssuedToIt() {
        assertThat(town.vote(rescued, new Change.Issue(lost, 20))).isEqualTo(Verdict.ACCOUNT_CLOSED);
    }

    @Test
    void itBecomesNobodysOfficer() {
        var two = new Board.Trustee(2, Town.keyOf(2).publicKey());
        Function<Board.Trustee, Boolean> isAppointed = other -> town.perform(
                        rescued,
                        1,
                        new Operation.Vote(1, new Motion.Appoint(new Board(true, List.of(two, other), 2, 0))))
                .succeeded();

        assertThat(isAppointed.apply(new Board.Trustee(lost, PublicKey.nobodys())))
                .isFalse();
        assertThat(isAppointed.apply(new Board.Trustee(3, Town.keyOf(3).publicKey())))
                .isTrue();
    }

    private Outcome payWages() {
        var rows = List.of(new Operation.Transfer(lost, 20), new Operation.Transfer(2, 5));
        return town.perform(rescued, 1, new PaymentRun("Wages", rows).batch(0));
    }
}
