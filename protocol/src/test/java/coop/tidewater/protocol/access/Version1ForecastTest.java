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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(value = "k-32: votes are counted as after the move", withExceptions = AssertionError.class)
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
