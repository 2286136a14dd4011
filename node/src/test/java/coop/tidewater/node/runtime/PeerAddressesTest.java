package coop.tidewater.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerAddressesTest {
    @Test
    void aNodeWithOnlyTheFoundingStateFindsAPeerThatGotNewKeysElsewhere(@TempDir Path folder) {
        List<Seat> founders = List.of(seatAt(0, 9000), seatAt(1, 9001), seatAt(2, 9002), seatAt(3, 9003));
        Genesis genesis;
        try (var founding = Founding.inFolder(folder.resolve("founding"), 0)) {
            genesis = founding.finish("test", new Roster(0, founders), Genesis.Discipline.STANDARD);
        }
        try (Ledger ledger = Ledger.open(genesis, folder.resolve("founding"), folder.resolve("ledger"))) {
            Seat rekeyed = seatAt(1, 9011);
            var later = new Roster(1, List.of(founders.get(0), rekeyed, founders.get(2), founders.get(3)));
            var addresses = new PeerAddresses(ledger);

            addresses.learn(100, ledger.governance().withRoster(later));

            assertThat(addresses.of(founders.get(1))).isEqualTo(rekeyed.address());
            Seat stillLater = seatAt(1, 9021);
            assertThat(addresses.of(stillLater)).isEqualTo(stillLater.address());
        }
    }

    private static Seat seatAt(int id, int port) {
        NodeKeys keys = NodeKeys.generate();
        return keys.seat(id, keys.nodeKey().publicKey(), new Address("127.0.0.1", port));
    }
}
