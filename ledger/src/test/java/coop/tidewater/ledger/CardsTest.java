package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Salt;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
    void aCardDoesNotShowThatItsAccountWasPaid() {
        town.perform(ledger, 3, new Operation.AddKey(NewKey.forRotation(SigningKey.generate(), 3)));
        List<Object> before = whatItsProofShows(2);

        town.perform(ledger, 1, new Operation.Transfer(2, 1));
        town.perform(ledger, 2, new Operation.Transfer(3, 1));

        assertThat(whatItsProofShows(2)).isEqualTo(before);
    }

    private List<Object> whatItsProofShows(long account) {
        return ledger.read(new Query.OfListedCard(account)).proof().leaves().stream()
                .flatMap(leaf -> Stream.<Object>of(ByteBuffer.wrap(leaf.record()), leaf.path()))
                .toList();
    }

    @Test
    void aListedCardFollowsItsAccountAndPassesForNoOther() {
        SigningKey next = SigningKey.generate();
        town.perform(ledger, 1, new Operation.Transfer(2, 1));
        Answer stale = ledger.read(new Query.OfListedCard(1));
        town.perform(ledger, 1, new Operation.RotateKey(NewKey.forRotation(next, 1)));
        town.perform(ledger, 2, new Operation.AddKey(NewKey.forRotation(SigningKey.generate(), 2)));

        long count = stale.proof().summary().accounts().count();
        assertThat(LongStream.rangeClosed(0, count))
                .allMatch(account -> Town.read(ledger, new Query.OfListedCard(account))
                        .equals(Town.read(ledger, new Query.OfCard(account))));
        Answer fresh = ledger.read(new Query.OfListedCard(1));
        assertThat(fresh.open(new Query.OfCard(1)).orElseThrow().key()).isEqualTo(next.publicKey());
        var mixed = new StateProof(
                fresh.proof().summary(),
                List.of(
                        fresh.proof().leaves().getFirst(),
                        stale.proof().leaves().getLast()),
                new byte[0]);
        assertThatThrownBy(() -> new Answer(mixed, fresh.anchor()).open(new Query.OfCard(1)))
                .isInstanceOf(UnprovedException.class);
        for (long other : List.of(2L, 33L, count)) {
            assertThatThrownBy(() -> fresh.open(new Query.OfCard(other))).isInstanceOf(UnprovedException.class);
        }
    }

    @Test
    void aCopyOfVersion1sStateGivesNoSaltAway() {
        assertThat(Stream.of(1, 2)
                        .map(amount -> {
                            Town old = Town.inVersion(Version.FIRST);
                            Ledger moved = old.open();
                            old.perform(moved, 3, new Operation.Transfer(4, amount));
                            Salt fromTheMove = moved.account(1).orElseThrow().salt();
                            old.upgrade(moved);
                            old.perform(moved, 5, new Operation.Transfer(6, 1));
                            return List.of(
                                    fromTheMove, moved.account(1).orElseThrow().salt());
                        })
                        .flatMap(List::stream)
                        .distinct())
                .as("one that both had from the move, and then one each")
                .hasSize(3);
    }

    private List<Salt> salts() {
        return LongStream.of(1, 2)
                .mapToObj(number -> Town.read(ledger, new Query.OfAccount(number))
                        .orElseThrow()
                        .salt())
                .toList();
    }
}
