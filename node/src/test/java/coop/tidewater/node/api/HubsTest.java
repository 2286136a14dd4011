package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.fair.Source;
import coop.tidewater.node.api.http.NettyThread;
import coop.tidewater.node.api.request.TrafficClass.Weight;
import coop.tidewater.replica.host.FairQueue;
import coop.tidewater.replica.host.FairShare;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

    /** Each of its two lanes asks for its next turn when the last has ended. */
    @Test
    void theRepeatsOfAProxyForManyCoopsGiveWayToItsFirstCopies() throws UnknownHostException {
        record Turn(boolean isOfRepeats, List<FairShare> path) {}
        var door = new FairQueue<Turn>();
        Source proxy = hub(0, 0);
        Consumer<Boolean> ask = isOfRepeats -> {
            var turn = new Turn(isOfRepeats, isOfRepeats ? proxy.path(Weight.OF_RETRIES) : proxy.path());
            door.add(turn.path(), turn);
        };
        Stream.of(false, false, true, true).forEach(ask);

        int turnsOfRepeats = 0;
        for (int turn = 0; turn < TURNS; turn++) {
            Turn served = door.remove();
            door.charge(served.path(), 1);
            turnsOfRepeats += served.isOfRepeats() ? 1 : 0;
            proxy.earned(1, turn % 300);
            ask.accept(served.isOfRepeats());
        }

        assertThat(turnsOfRepeats).isBetween(1, TURNS / 20);
    }

    private static Source hub(int prefix, int coop) throws UnknownHostException {
        var source = new Source(
                new Source.Home(InetAddress.getByAddress(new byte[] {127, 0, (byte) prefix, 1}), System::nanoTime),
                new NettyThread(new EmbeddedChannel().eventLoop(), System::nanoTime));
        source.earned(100_000, coop);
        return source;
    }
}
