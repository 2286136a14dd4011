package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Four nodes sign a long round, and only node 0 gets its certificate. The others lose power, and then node 1 comes back alone. */
class LoggedTextsTest {
    private long heightBefore;
    private long longestFetched;
    private boolean lacksTexts;

    @Test
    void aSignerThatFetchesItsOwnBlockKeepsTheTextsInItsLog() {
        var script = new Script(4).withLongBlocks();
        for (int node = 1; node < 4; node++) {
            script.during(1.9, 5.5, new Wiretap(node, _ -> deafToCertificates()));
        }

        Result result = script.during(4.9, 5, new Moment(world -> heightBefore = heightOf(world)))
                .during(5, 6, new SimFault.Crash(List.of(1), true))
                .during(5, 10, new SimFault.Crash(List.of(2, 3), true))
                .during(9.9, 10, new Moment(this::look))
                .run(4);

        assertThat(result.violations()).isEmpty();
        assertThat(longestFetched).isGreaterThanOrEqualTo(Tuning.LONG_ROUND_ITEMS);
        assertThat(lacksTexts).isFalse();
    }

    private void look(World world) {
        longestFetched = LongStream.rangeClosed(heightBefore + 1, heightOf(world))
                .map(height -> world.monitor().block(height).header().actionCount())
                .max()
                .orElse(0);
        lacksTexts = ledgerOf(world).arrears().lacksPosts();
    }

    private static long heightOf(World world) {
        return ledgerOf(world).certified().height();
    }

    private static NodeLedger ledgerOf(World world) {
        return world.machines().get(1).ledger();
    }

    private static Middleman deafToCertificates() {
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!(message instanceof Message.Share
                        || message instanceof Message.Certified
                        || message instanceof Message.Slice)) {
                    replica.pass(peer, message);
                }
            }
        };
    }
}
