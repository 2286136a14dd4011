package coop.tidewater.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Governance;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UndoneLinksTest {
    /** Between two rescues a stranger got account 14, and a new co-op's operator 15. */
    @Test
    void aLaterOperatorsAccountVouchesForNoneBelowIt() {
        List<Seat> seats = IntStream.range(0, 5)
                .mapToObj(
                        id -> NodeKeys.generate().seat(id, SigningKey.generate().publicKey(), Address.loopback(1)))
                .toList();
        List<Governance.Operator> operators = IntStream.range(0, 5)
                .mapToObj(id -> new Governance.Operator(id, id < 4 ? 10 + id : 15))
                .toList();
        var now = new Governance(new Roster(3, seats), 0, operators, 0, List.of(), List.of(), 0, 0, Archives.NONE);

        assertThat(UndoneLinks.foundingAccounts(new Roster(0, seats.subList(0, 4)), now))
                .isBetween(10L, 14L);
    }
}
