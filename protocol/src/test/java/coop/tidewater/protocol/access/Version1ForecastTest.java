package coop.tidewater.protocol.access;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.state.Account;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Members get this release before their network has moved. */
class Version1ForecastTest {
    private final List<PublicKey> keys =
            Stream.generate(() -> SigningKey.generate().publicKey()).limit(5).toList();
    private final NewKey next = NewKey.forRotation(SigningKey.generate(), 0);

    @Test
    void aRentEndsWithItsKey() {
        var rent = new Mandate.Monthly(keys.get(0), "Rent", 1, 50, 0, false);
        Access tenant = Access.of(keys.get(0)).withMandate("Rent", Optional.of(rent));
        var rotation = new Operation.RotateKey(next);

        assertThat(forecast(Version.FIRST, tenant, 0, rotation).endedMandates()).containsExactly(rent);
        assertThat(forecast(Version.SECOND, tenant, 0, rotation).endedMandates())
                .isEmpty();
    }

    @Test
    void aGuardianWhoHasChangedKeysHasNoVote() {
        var guardians = List.of(
                new Board.Trustee(1, keys.get(4)),
                new Board.Trustee(2, keys.get(2)),
                new Board.Trustee(3, keys.get(3)));
        Access ward = Access.of(keys.get(0)).governedBy(keys.subList(0, 1), new Board(false, guardians, 2, 86_400));

        assertThat(forecast(Version.FIRST, ward, 1, new Operation.Recover(0, next))
                        .when())
                .isEqualTo(Forecast.When.REFUSED);
    }

    @Test
    void norIsOneCountedAmongTheVoters() {
        var guardians =
                List.of(trustee(1), trustee(2), new Board.Trustee(3, leftKey()), new Board.Trustee(4, leftKey()));
        Access ward = governedBy(new Board(false, guardians, 2, 86_400))
                .withVotes(List.of(
                        new Access.Vote(0, Motion.HALT, Optional.empty()),
                        new Access.Vote(2, new Motion.KeepOnly(next.key()), Optional.empty())));

        assertThat(inBothVersions(ward, 1, new Operation.Recover(0, next)).map(Forecast::when))
                .containsExactly(Forecast.When.AFTER_DELAY, Forecast.When.NEEDS_VOTES);
    }

    @Test
    void butOfficersWhoHaveChangedKeysCanReplaceABoardThatHasNoQuorumLeft() {
        Access treasury = governedBy(Board.ofOfficers(List.of(new Board.Trustee(1, leftKey()), trustee(2)), 2));
        var anew = new Motion.Appoint(Board.ofOfficers(List.of(trustee(1), trustee(2)), 2));

        assertThat(forecast(Version.FIRST, treasury, 1, new Operation.Vote(0, anew))
                        .when())
                .isEqualTo(Forecast.When.NEEDS_VOTES);
    }

    @Test
    void oneOfficersVoteToRecoverATreasuryDoesNotLockIt() {
        Access treasury = governedBy(Board.ofOfficers(List.of(trustee(1), trustee(2)), 2));

        assertThat(inBothVersions(treasury, 1, new Operation.Recover(0, next)).map(Forecast::locked))
                .containsExactly(false, true);
    }

    @Test
    void aSecondSpellingIsAnotherMandate() {
        Access tenant = Access.of(keys.get(0))
                .withMandate("Rent", Optional.of(new Mandate.Monthly(keys.get(0), "Rent", 1, 50, 0)));
        var twin = new Motion.Grant(new Mandate.Monthly(keys.get(0), "rent", 1, 50, 1));

        assertThat(forecast(Version.FIRST, tenant, 0, new Operation.Vote(0, twin))
                        .when())
                .isEqualTo(Forecast.When.AT_ONCE);
    }

    private Access governedBy(Board board) {
        return Access.of(keys.get(0)).governedBy(keys.subList(0, 1), board);
    }

    private Board.Trustee trustee(int account) {
        return new Board.Trustee(account, keys.get(account));
    }

    private static PublicKey leftKey() {
        return SigningKey.generate().publicKey();
    }

    private Stream<Forecast> inBothVersions(Access ofFirst, int signer, Operation.OfAccess change) {
        return Stream.of(Version.FIRST, Version.SECOND).map(version -> forecast(version, ofFirst, signer, change));
    }

    /** Account n has the key n. */
    private Forecast forecast(int version, Access ofFirst, int signer, Operation.OfAccess change) {
        var electorate = new Electorate(
                number -> Optional.of(Account.member(keys.get((int) number), 0, 0))
                        .map(account -> number == 0 ? account.withAccess(ofFirst) : account),
                0,
                version);
        return Forecast.of(electorate, signer, keys.get(signer), change);
    }
}
