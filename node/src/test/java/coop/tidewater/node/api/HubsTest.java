package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.FairQueue;
import java.net.InetAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

/** How the door is divided among addresses that have all earned the rank of a hub. */
class HubsTest {
    private static final int TURNS = 1_000;

    @Test
    void aCoopWithManyPrefixesGetsNoMoreTurnsThanOneWithASingleProxy() throws UnknownHostException {
        var door = new FairQueue<Source>();
        Source proxy = hub(0, 1);
        for (int prefix = 0; prefix <= 64; prefix++) {
            Source source = prefix == 0 ? proxy : hub(prefix, 2);
            for (int turn = 0; turn < TURNS; turn++) {
                door.add(source.path(), source);
            }
        }

        int proxysTurns = 0;
        for (int turn = 0; turn < TURNS; turn++) {
            Source served = door.remove();
            door.charge(served.path(), 1);
            proxysTurns += served.equals(proxy) ? 1 : 0;
        }

        assertThat(proxysTurns).isBetween(TURNS / 2 - 2, TURNS / 2 + 2);
    }

    private static Source hub(int prefix, int coop) throws UnknownHostException {
        var source = new Source(new Source.Home(InetAddress.getByAddress(new byte[] {127, 0, (byte) prefix, 1})));
        source.earned(100_000, coop);
        return source;
    }
}
