package coop.tidewater.lab.sim;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.STATUSES_PER_SECOND;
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

/** A node answers the status of a peer that is behind with its own. The echo of that says how long a round the peer wants. */
class InsistentLiarTest {
    private static final int NODES = 19;
    private static final int SECONDS = 16;
    private static final int COUNTED_SECONDS = 5;

    @Test
    void oneLiarThatHasItselfAskedAgainAndAgainDoesNotSetTheBeat() {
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
        private Message.@Nullable Status feigned;

        Insistent(Insider liar) {
            this.liar = liar;
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {
            if (message instanceof Message.Status own) {
                feigned = new Message.Status(
                        own.epoch(),
                        Math.max(0, own.certifiedHeight() - FRESH_ROUNDS),
                        0,
                        own.tips(),
                        own.yourNewest(),
                        own.votesFirst(),
                        own.witness(),
                        0);
            }
            links.pass(peer, message instanceof Message.Echo echo ? new Message.Echo(echo.token(), 60_000) : message);
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            replica.pass(peer, message);
            long nowMillis = liar.clock().nowMillis();
            if (feigned != null && nowMillis >= dueMillis.getOrDefault(peer, 0L)) {
                dueMillis.put(peer, nowMillis + 1000 / STATUSES_PER_SECOND);
                liar.send(peer, feigned);
            }
        }
    }
}
