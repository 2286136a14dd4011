package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Extremist;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * No message halts a node, however well formed. The nodes run the real ledger, and the simulated links encode and decode all that
 * they send. Two catch up meanwhile, one from an empty disk and across a change of roster.
 */
class ExtremeMessagesTest {
    private static final long FIRST_SEED = Long.getLong("extremes.first", 1);
    private static final long SEEDS = Long.getLong("extremes.seeds", 4);
    private static final int LIAR = 3;
    private static final int SECONDS = 16;

    private final Set<Class<?>> kindsSent = new HashSet<>();

    @Test
    void everyKindOfMessageIsSurvived() {
        long restored = 0;
        for (long seed : LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).toArray()) {
            Result result = run(seed);
            assertThat(result.violations()).as("seed " + seed).isEmpty();
            restored += result.counts().of(Mark.SNAPSHOTS_RESTORED);
        }

        assertThat(kindsSent).containsAll(kindsOf(Message.class).toList());
        assertThat(restored).isPositive();
    }

    private Result run(long seed) {
        var script = new Script(7, seed)
                .withActionsPerSecond(20)
                .withoutSuspension()
                .moving(2, Membership.Kind.NEW_KEYS, 6)
                .during(
                        0.5,
                        SECONDS,
                        new SimFault.Lie(
                                List.of(LIAR), insider -> new Extremist(insider, this::sent).asALiar(seed % 2 == 0)))
                .during(1, 1.1, new SimFault.Backup(List.of(1)))
                .during(5, 6, new SimFault.LostDisk(List.of(1), SimFault.LostDisk.Loss.OLD_LEDGER))
                .during(9, 10, new SimFault.LostDisk(List.of(2), SimFault.LostDisk.Loss.EMPTY));
        for (int node : List.of(1, 2)) {
            script.during(5, 5.1, new Moment(world -> {
                Machine machine = world.machines().get(node);
                machine.delayBy(new Extremist(new SimulatedInsider(world, machine), this::sent).onAnswers());
            }));
            script.during(SECONDS - 1, SECONDS, new Wiretap(node, _ -> Middleman.NONE));
        }
        return script.run(SECONDS);
    }

    private void sent(Message message) {
        kindsSent.add(message.getClass());
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(ExtremeMessagesTest::kindsOf)
                : Stream.of(type);
    }
}
