package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The links have room, but look congested. A third of the nodes echo no status, and show their heavy events to half of the others.
 * The other half keep up only if they are served what they pull.
 */
class FalseCongestionTest {
    private static final int NODES = 19;
    private static final List<Integer> GANG =
            IntStream.range(NODES - NODES / 3, NODES).boxed().toList();
    private static final int SECONDS = 18;
    private static final int SETTLED_SECOND = 10;

    /** Those that connect last are next to each other in every list of peers. */
    @Test
    void liarsThatLineUpDoNotStarveRepair() {
        keepsGoing(new Script(NODES).during(0.8, 1.5, new SimFault.Crash(GANG, false)));
    }

    @Test
    void aPassingDelayDoesNotStarveRepair() {
        var delay = new SimFault.PoorNetwork(Conditions.TARGET.withDelay(Micros.ofMillis(600)));

        keepsGoing(new Script(NODES).during(6, 8, delay));
    }

    private static void keepsGoing(Script script) {
        var rounds = new ArrayList<Long>();
        Result result = script.withHeavyLoad()
                .withoutSuspension()
                .during(2, SECONDS, new SimFault.Lie(GANG, Mute::new))
                .run(SECONDS, second -> rounds.add(second.round()));

        assertThat(result.violations()).isEmpty();
        assertThat(rounds.subList(SETTLED_SECOND, SECONDS)).doesNotHaveDuplicates();
    }

    private record Mute(Insider liar) implements Middleman {
        @Override
        public void outgoing(int peer, Message message, Channel links) {
            boolean passes = switch (message) {
                case Message.Echo _ -> false;
                case CompactEvent compact -> GANG.contains(peer) || (peer < GANG.getFirst() / 2 && isPush(compact));
                default -> true;
            };
            if (passes) {
                links.pass(peer, message);
            }
        }

        private boolean isPush(CompactEvent compact) {
            return liar.isOwn(compact.ref()) && compact.wholeEvent() == null;
        }
    }
}
