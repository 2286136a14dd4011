package coop.tidewater.migrate;

import static coop.tidewater.migrate.TinyNetwork.LATER_MILLIS;
import static coop.tidewater.migrate.TinyNetwork.MOVE_MILLIS;
import static coop.tidewater.migrate.TinyNetwork.key;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Salt;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under version 1, to revoke a stolen key ended what the thief had granted with it. */
class RevokedKeysMandateTest {
    private static final long OWNER = 0;
    private static final long PAYEE = 1;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(longs = {-1, 1})
    void theMoveDoesNotBringItBack(long afterTheMoveMillis) {
        Genesis genesis;
        try (Ledger ledger =
                TinyNetwork.open(folder, Version.FIRST, founding -> fill(founding, MOVE_MILLIS + afterTheMoveMillis))) {
            genesis = ledger.genesis();
            assertThat(collect(ledger, "Gym")).isEqualTo(Verdict.MANDATE_HELD);
        }
        try (Ledger replayed = TinyNetwork.reopen(folder, genesis)) {
            assertThat(collect(replayed, "Gym")).isEqualTo(Verdict.MANDATE_HELD);
            var query = new Query.OfAccount(OWNER);
            assertThat(replayed.read(query).open(query).orElseThrow().salt()).isNotEqualTo(Salt.NONE);
            Access access = replayed.read(query).open(query).orElseThrow().accessAt(LATER_MILLIS);
            assertThat(access.monthlies().filter(mandate -> !mandate.held()))
                    .map(Mandate::name)
                    .containsExactly("Rent");
        }
    }

    private static Verdict collect(Ledger ledger, String name) {
        return TinyNetwork.perform(ledger, PAYEE, key("payee"), new Operation.Collect(OWNER, name, PAYEE, 40));
    }

    private static void fill(Founding founding, long revokedMillis) {
        PublicKey own = key("own").publicKey();
        PublicKey stolen = key("stolen").publicKey();
        var access = new Access(
                List.of(own, stolen),
                Board.NONE,
                List.of(new Access.Vote(0, new Motion.Revoke(stolen), Optional.empty())),
                Optional.of(new Access.Pending(0, revokedMillis)),
                Optional.empty(),
                List.of(
                        new Mandate.Monthly(own, "Rent", PAYEE, 40, 0),
                        new Mandate.Monthly(stolen, "Gym", PAYEE, 40, 0)));
        founding.addAccount(Account.member(own, 0, 0).withAccess(access));
        founding.addAccount(Account.member(key("payee").publicKey(), 0, 0));
    }
}
