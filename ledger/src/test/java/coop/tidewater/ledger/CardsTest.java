package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Salt;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CardsTest {
    private final Town town = new Town();
    private final Ledger ledger = town.open();

    @Test
    void aCardIsProvedWithOnlyAHashOfTheRestAndPassesForNoAccount() {
        Answer answer = ledger.read(new Query.OfCard(1));

        assertThat(answer.open(new Query.OfCard(1)))
                .contains(new AccountCard(Town.keyOf(1).publicKey(), Town.COOP, false, false, Optional.empty()));
        assertThat(answer.proof().leaves().getFirst().record()).hasSize(PublicKey.BYTES + 3 + Hash.BYTES);
        assertThatThrownBy(() -> answer.open(new Query.OfAccount(1))).isInstanceOf(UnprovedException.class);
        assertThatThrownBy(() -> answer.open(new Query.OfCard(2))).isInstanceOf(UnprovedException.class);
        assertThat(Town.read(ledger, new Query.OfCard(1 << 20))).isEmpty();
    }

    @Test
    void whoeverKnewASaltOrKnowsAColleaguesDoesNotKnowItAfterThePayroll() {
        List<Salt> founded = salts();
        var wages = new PaymentRun(
                "wages",
                LongStream.of(1, 2, 2)
                        .mapToObj(payee -> new Operation.Transfer(payee, 1))
                        .toList());
        town.perform(ledger, 0, wages.batch(0));
        List<Salt> paid = salts();
        town.perform(ledger, 1, new Operation.Transfer(2, 1));

        assertThat(Stream.of(founded, paid, salts()).flatMap(List::stream)).doesNotHaveDuplicates();
        assertThat(founded.getFirst().high() ^ paid.getFirst().high())
                .isNotEqualTo(founded.getLast().high() ^ paid.getLast().high());
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-86: a card's proof has a hash of the rest (k-92)",
            withExceptions = AssertionError.class)
    void aCardDoesNotShowThatItsAccountWasPaid() {
        byte[] before =
                ledger.read(new Query.OfCard(2)).proof().leaves().getFirst().record();
        town.perform(ledger, 1, new Operation.Transfer(2, 1));

        assertThat(ledger.read(new Query.OfCard(2)).proof().leaves().getFirst().record())
                .isEqualTo(before);
    }

    @Test
    @ExpectedToFail(value = "bug-k-93: version 1's state had no secret", withExceptions = AssertionError.class)
    void aCopyOfVersion1sStateGivesNoSaltAway() {
        Town old = Town.inVersion(Version.FIRST);
        Ledger real = old.open();
        Ledger copy = old.open();
        old.perform(real, 3, new Operation.Transfer(4, 1));
        old.order(copy);

        assertThat(copy.account(1).orElseThrow().salt())
                .isNotEqualTo(real.account(1).orElseThrow().salt());
    }

    private List<Salt> salts() {
        return LongStream.of(1, 2)
                .mapToObj(number -> Town.read(ledger, new Query.OfAccount(number))
                        .orElseThrow()
                        .salt())
                .toList();
    }
}
