package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * A liar stops signing while a node is down, so the network stands still until that node is back. The liar reaches it first, and
 * brings it all that it missed but the lowest events. So no honest peer is known to hold those, and no rising floor makes them needless.
 */
class FirstSenderTest {
    private static final int SLEEPER = 0;
    private static final List<Integer> HONEST = List.of(1, 2);
    private static final int LIAR = 3;

    private static final int DOWN_SECOND = 3;
    private static final int STILL_SECOND = 5;
    private static final int BACK_SECOND = 7;
    private static final int HEALED_SECOND = 9;
    private static final int RESUMED_SECOND = 14;
    private static final int SECONDS = 30;

    /** The events of the sleeper's first moments away are the lowest that it lacks. */
    private static final int WITHHELD_MILLIS = 1_200;

    @Test
    void whatItWithholdsIsAskedOfOthers() {
        roundsResumeDespite(FirstSender::new);
    }

    @Test
    void itGainsNothingByAnsweringAtTheLastMoment() {
        roundsResumeDespite(Dawdler::new);
    }

    /** That once reset the only clock by which a node turned to other peers, and kept four nodes crawling for five minutes. */
    @Test
    void norByLettingARoundPassNowAndThen() {
        roundsResumeDespite(liar -> new Dawdler(liar) {
            @Override
            public boolean gagsReplica() {
                return super.gagsReplica() && (ageMillis() < 7_000 || ageMillis() % 7_000 > 300);
            }
        });
    }

    private static void roundsResumeDespite(Function<Insider, Middleman> lie) {
        var rounds = new ArrayList<Long>();
        var whileItLied = new Counts();
        Result result = new Script(4)
                .withDepth(40)
                .withoutSuspension()
                .during(DOWN_SECOND, BACK_SECOND, new SimFault.Crash(List.of(SLEEPER), false))
                .during(STILL_SECOND, HEALED_SECOND, new SimFault.Partition(List.of(SLEEPER), HONEST, false))
                .during(DOWN_SECOND, SECONDS, new SimFault.Lie(List.of(LIAR), lie::apply))
                // Afterwards the liar is honest but still shunned, and its own chain may need a poll.
                .during(
                        SECONDS,
                        SECONDS + 1,
                        new Moment(world -> world.machines().forEach(machine -> whileItLied.add(machine.counts()))))
                .run(SECONDS, second -> rounds.add(second.round()));

        assertThat(result.violations()).isEmpty();
        assertThat(whileItLied.of(Mark.EVENTS_PULLED)).isPositive();
        assertThat(result.counts().of(Mark.FORKS_TAKEN_AS_CLAIMED)
                        + result.counts().of(Mark.FORKS_TAKEN_AS_BACKED)
                        + whileItLied.of(Mark.TIPS_CONFIRMED))
                .as("events that needed a claim or a poll")
                .isZero();
        assertThat(rounds.subList(BACK_SECOND, HEALED_SECOND + 1)).containsOnly(rounds.get(BACK_SECOND));
        assertThat(rounds.subList(RESUMED_SECOND, SECONDS)).doesNotHaveDuplicates();
    }

    private static class FirstSender implements Middleman {
        final Insider liar;
        private final long beganMillis;
        private final List<Event> upperEvents = new ArrayList<>();

        FirstSender(Insider liar) {
            this.liar = liar;
            this.beganMillis = liar.clock().wallMillis();
        }

        @Override
        public void logged(Event event) {
            if (ageMillis() > WITHHELD_MILLIS && !gagsReplica()) {
                upperEvents.add(event);
            }
        }

        @Override
        public boolean gagsReplica() {
            return ageMillis() >= (STILL_SECOND - DOWN_SECOND) * 1_000;
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (peer == SLEEPER && message instanceof Message.Status && gagsReplica()) {
                upperEvents.forEach(event -> liar.send(SLEEPER, CompactEvent.whole(event)));
                upperEvents.clear();
            }
            if (peer != SLEEPER || !(message instanceof Message.Pull)) {
                replica.pass(peer, message);
            }
        }

        long ageMillis() {
            return liar.clock().wallMillis() - beganMillis;
        }
    }

    /** It does answer, seconds late, and so is the first to bring each further layer of events too. */
    private static class Dawdler extends FirstSender {
        private record Answer(long dueMillis, Message.Pull pull) {}

        private final Queue<Answer> answers = new ArrayDeque<>();
        private final Map<Long, Event> unsent = new HashMap<>();

        Dawdler(Insider liar) {
            super(liar);
        }

        @Override
        public void logged(Event event) {
            unsent.put(event.ref().packedSlot(), event);
            super.logged(event);
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            super.incoming(peer, message, replica);
            if (peer == SLEEPER && message instanceof Message.Pull pull) {
                answers.add(new Answer(ageMillis() + (ageMillis() < 10_000 ? 4_000 : 9_000), pull));
            }
            while (!answers.isEmpty() && answers.element().dueMillis() <= ageMillis()) {
                answers.remove().pull().wants().stream()
                        .map(want -> unsent.remove(want.packedSlot()))
                        .filter(Objects::nonNull)
                        .forEach(event -> liar.send(SLEEPER, CompactEvent.whole(event)));
            }
        }
    }
}
