package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A liar behaves until its epoch's last round. Then it shows its events to node 0 alone, and signs no block. */
class PrivateWitnessTest {
    private static final int LIAR = 3;
    private static final int SECONDS = 6;

    private long lastRound;

    /** Whether node 0 decides before the others have pulled those events depends on the moment, so several are tried. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void case6ANodeThatHasDecidedTheLastBlockHelpsTheOthersDecideIt(long seed) {
        goesPrivateFrom(Long.MAX_VALUE, seed);
        long round = lastRound;

        for (int index = 0; index < 3; index++) {
            goesPrivateFrom(Slot.pack(LIAR, round, index), seed);
        }
        goesPrivateFrom(Slot.pack(LIAR, round + 1, 0), seed);
    }

    private void goesPrivateFrom(long packedSlot, long seed) {
        var secrecy = new SimFault() {
            @Override
            public List<Integer> nodes() {
                return List.of(LIAR);
            }

            @Override
            public void begin(World world) {
                world.machines().get(LIAR).corrupt(liar(packedSlot));
            }

            @Override
            public void end(World world) {
                world.machines().getFirst().ledger().epochChanges(0, 1).stream()
                        .findFirst()
                        .ifPresent(change ->
                                lastRound = change.lastBlock().header().round());
            }
        };
        Script script = new Script(4, seed).moving(2, Membership.Kind.NEW_KEYS, 1);

        Result result = script.during(1, SECONDS, secrecy).run(SECONDS);
        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.FORKS_TAKEN_AS_CLAIMED)
                        + result.counts().of(Mark.FORKS_TAKEN_AS_BACKED))
                .as("events that needed a claim or a poll")
                .isZero();
        assertThat(lastRound).isPositive();
    }

    private static Middleman liar(long fromPackedSlot) {
        return new Middleman() {
            private boolean isPrivate;

            @Override
            public void logged(Event event) {
                isPrivate |= event.creator() == LIAR && event.ref().packedSlot() >= fromPackedSlot;
            }

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (!isPrivate || (peer == 0 && message instanceof CompactEvent)) {
                    links.pass(peer, message);
                }
            }
        };
    }
}
