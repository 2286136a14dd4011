package coop.tidewater.migrate;

import static coop.tidewater.migrate.TinyNetwork.key;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Account;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldRentsTest {
    private static final long MONTH = Months.earliestAt(TinyNetwork.MOVE_MILLIS);

    @Test
    void aRentGoesOnOnceUnderBothSpellingsAndOwesNothingFromBeforeTheMove(@TempDir Path folder) {
        PublicKey own = key("tenant").publicKey();
        List<Mandate> twins = Stream.of("Rent", "rent")
                .<Mandate>map(name -> new Mandate.Monthly(own, name, 1, 40, MONTH - 5))
                .toList();
        var access = new Access(List.of(own), Board.NONE, List.of(), Optional.empty(), Optional.empty(), twins);
        try (Ledger ledger = TinyNetwork.open(folder, Version.FIRST, founding -> {
            founding.addAccount(Account.member(own, 0, 1_000).withAccess(access));
            founding.addAccount(Account.member(key("landlord").publicKey(), 0, 0));
        })) {
            assertThat(Stream.of(
                                    new Operation.Collect(0, "Rent", 1, 40, MONTH - 1),
                                    new Operation.Collect(0, "Rent", 1, 40),
                                    new Operation.Collect(0, "rent", 1, 40),
                                    new Operation.Collect(0, "rent", 1, 40, MONTH - 1))
                            .map(rent -> TinyNetwork.perform(ledger, 1, key("landlord"), rent)))
                    .containsExactly(Verdict.NOT_DUE, Verdict.DONE, Verdict.NOT_DUE, Verdict.NOT_DUE);
        }
    }
}
