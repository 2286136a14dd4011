package coop.tidewater.lab.sim;

import static coop.tidewater.replica.Tuning.LOOK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each share says how long a round its sender wants. */
class InsistentLiarTest {
    private static final int NODES = 19;
    private static final int SECONDS = 16;
    private static final int COUNTED_SECONDS = 5;

    @Test
    void oneLiarThatSaysItAgainAndAgainDoesNotSetTheBeat() {
        var lie = new SimFault.Lie(List.of(NODES - 1), Insistent::new);

        assertThat(lastRoundsOf(new Script(NODES).during(1, SECONDS, lie)))
                .isCloseTo(lastRoundsOf(new Script(NODES)), withinPercentage(10));
    }

    private static long lastRoundsOf(Script script) {
        var rounds = new ArrayList<Long>();
        assertThat(script.run(SECONDS, second -> rounds.add(second.round())).violations())
                .isEmpty();
        return rounds.get(SECONDS - 1) - rounds.get(SECONDS - 1 - COUNTED_SECONDS);
    }

    private static final class Insistent implements Middleman {
        private final Insider liar;
        private final Map<Integer, Long> dueMillis = new HashMap<>();
        private Message.@Nullable Share feigned;

        Insistent(Insider liar) {
            this.liar = liar;
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {
            if (message instanceof Message.Share own) {
                feigned = new Message.Share(own.height(), own.certifiedHeight(), 60_000, own.signature());
                links.pass(peer, feigned);
            } else {
                links.pass(peer, message);
            }
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            replica.pass(peer, message);
            long nowMillis = liar.clock().nowMillis();
            if (feigned != null && nowMillis >= dueMillis.getOrDefault(peer, 0L)) {
                dueMillis.put(peer, nowMillis + LOOK_MILLIS / 2);
                liar.send(peer, feigned);
            }
        }
    }
}
