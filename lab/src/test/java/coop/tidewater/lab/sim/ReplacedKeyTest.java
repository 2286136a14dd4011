package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.liar.Tricks;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a replica meets for a moment at a change of keys, drawn out: a link from a key that its roster does not seat. */
class ReplacedKeyTest {
    private static final List<Integer> REPLACED = List.of(1);

    /** Node 0 starts again in a stall, and of the two that answer it only node 3 holds its seat. */
    @Test
    void itsStatusIsNoAnswerToAShutGate() {
        var stillShut = new Look(machine -> {
            assertThat(machine.progress().orElseThrow().waitingFor()).contains("1 more peers to say where they stand");
            assertThat(machine.counts().of(Mark.STARTS_FROM_DISK)).isEqualTo(1);
        });
        Result result = new Script(4)
                .during(4, 12, new OtherKey())
                .during(4, 12, new SimFault.Crash(List.of(2), false))
                .during(4, 5, new SimFault.Crash(List.of(0), false))
                .during(11, 11.5, stillShut)
                .run(12);

        assertThat(result.violations()).isEmpty();
    }

    /** An honest node under such a key says that it is no witness. Whoever has stolen the key need not. */
    @Test
    void norIfItClaimsToBeAWitness() {
        var stillShut =
                new Look(machine -> assertThat(machine.progress().orElseThrow().waitingFor())
                        .contains("1 more peers to say where they stand"));
        Result result = new Script(4)
                .during(4, 12, new OtherKey())
                .during(4.1, 11.9, new SimFault.Lie(REPLACED, "claims to be a witness", _ -> new FalseWitness()))
                .during(4, 12, new SimFault.Crash(List.of(2), false))
                .during(4, 5, new SimFault.Crash(List.of(0), false))
                .during(11, 11.5, stillShut)
                .run(12);

        assertThat(result.violations()).isEmpty();
    }

    /** With the forger's own signature, one more vouch would be enough. */
    @Test
    void itsVouchGetsNoForgeryTrusted() {
        Result result = new Script(4)
                .withoutSuspension()
                .during(4, 8, new OtherKey())
                .during(4.1, 7.9, new SimFault.Lie(List.of(0, 1), "vouches", Tricks::vouchFalsely))
                .run(8);

        assertThat(result.violations()).isEmpty();
    }

    private static final class FalseWitness implements Middleman {
        @Override
        public void outgoing(int peer, Message message, Channel links) {
            links.pass(
                    peer,
                    message instanceof Message.Status told
                            ? new Message.Status(
                                    told.epoch(),
                                    told.certifiedHeight(),
                                    told.round(),
                                    told.tips(),
                                    told.yourNewest(),
                                    told.listening(),
                                    Message.Witness.YES,
                                    told.token())
                            : message);
        }
    }

    private record OtherKey() implements SimFault {
        @Override
        public List<Integer> nodes() {
            return REPLACED;
        }

        @Override
        public void begin(World world) {
            world.machines(REPLACED)
                    .forEach(machine -> machine.restartAs(
                            StandInSigner.newKeysFor(machine.id(), 1).seat()));
        }

        @Override
        public void end(World world) {
            world.machines(REPLACED).forEach(machine -> machine.restartAs(StandInSigner.seatOf(machine.id())));
        }
    }

    private record Look(Consumer<Machine> atNodeZero) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            atNodeZero.accept(world.machines().getFirst());
        }

        @Override
        public void end(World world) {}
    }
}
