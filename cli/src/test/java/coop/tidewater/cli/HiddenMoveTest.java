package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.OutdatedException;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The only node that answers shows a state of version 1. Whatever has been paid since a move, it does not show. */
class HiddenMoveTest {
    private static final Operation.PayRequest REQUEST = new Operation.PayRequest(1, 25, "Eggs", 0);

    @Test
    void aRequestIsNotTakenForUnpaidOnAnOldAnswer() {
        assertThatThrownBy(() -> paymentAsShownFrom(Duration.ofHours(-1))).hasCauseInstanceOf(OutdatedException.class);
    }

    @Test
    void butOnACurrentOne() throws IOException {
        assertThat(paymentAsShownFrom(Duration.ofHours(1))).isEmpty();
    }

    private static Optional<StatementLine> paymentAsShownFrom(Duration fromNow) throws IOException {
        try (Ledger ledger = foundedAt(System.currentTimeMillis() + fromNow.toMillis());
                FalseNode node = FalseNode.showing(ledger);
                var client = new LedgerClient(
                        ledger.genesis().hash(),
                        List.of(Address.parse(node.listen()).resolve()))) {
            return Version1Forms.paymentOf(REQUEST, 0, client);
        }
    }

    private static Ledger foundedAt(long millis) {
        var store = new MemoryStore();
        List<Seat> seats = IntStream.range(0, 4)
                .mapToObj(
                        id -> NodeKeys.generate().seat(id, SigningKey.generate().publicKey(), Address.loopback(id + 1)))
                .toList();
        try (var founding = Founding.inStore(store, millis)) {
            founding.addAccount(Account.member(SigningKey.generate().publicKey(), 0, 77));
            return Ledger.open(
                    founding.finish("old", new Roster(0, Version.FIRST, seats), Genesis.Discipline.STANDARD), store);
        }
    }
}
