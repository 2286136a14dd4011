package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Answers;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Four of ten ledgers lag, so their nodes countersign, check no signatures, and catch up by outlines. Every run audits each action's signature. */
class OutlinesUnderAttackTest {
    private static final List<Integer> LIARS = List.of(0, 1);
    private static final List<Integer> LAGGARDS = List.of(6, 7, 8, 9);
    private static final int SECONDS = 22;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
    }

    private static Script lagging(long seed) {
        return lagging(seed, LAGGARDS);
    }

    private static Script lagging(long seed, List<Integer> laggards) {
        return new Script(10, seed)
                .foundedIn(Version.FOURTH)
                .withoutSuspension()
                .during(2, 12, new SimFault.SlowLedger(laggards, Micros.ofMillis(150)));
    }

    private static Counts passed(Script script) {
        Result result = script.run(SECONDS);
        assertThat(result.violations()).isEmpty();
        return result.counts();
    }

    private static boolean isOutline(Message.Request request) {
        return request instanceof Message.AskBlock asked && asked.form() == Message.AskBlock.Form.OUTLINE;
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSourceOfFalseOutlinesIsFoundOut(long seed) {
        Counts counts = passed(lagging(seed).during(1, SECONDS, new SimFault.Lie(LIARS, _ -> falseOutlines(seed))));

        assertThat(counts.of(Mark.BLOCKS_COUNTERSIGNED)).isPositive();
        assertThat(counts.of(Mark.OUTLINES_UNFILLED)).isPositive().isLessThan(counts.of(Mark.OUTLINES_FILLED) / 10);
    }

    private static Middleman falseOutlines(long seed) {
        var random = new SplittableRandom(seed);
        return new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                boolean isOutline = message instanceof Message.Slice slice && isOutline(slice.request());
                links.pass(peer, isOutline ? Answers.alterBlock(message, this::altered) : message);
            }

            private Optional<Block> altered(Block outline) {
                byte[] bytes = outline.body().clone();
                bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                return Optional.of(new Block(outline.certified(), bytes));
            }
        };
    }

    /** They must apply the rounds themselves after all. */
    @ParameterizedTest
    @MethodSource("seeds")
    void forgeriesThatTheyDidNotCheckAreNotAppliedWhenNoBlockComes(long seed) {
        Script script = lagging(seed).during(4, SECONDS, SimFault.Lie.of(new Fault.Forge(), LIARS));
        LAGGARDS.forEach(node -> script.during(6, 16, new Wiretap(node, _ -> new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!(message instanceof Message.Slice slice && isOutline(slice.request()))) {
                    replica.pass(peer, message);
                }
            }
        })));

        assertThat(passed(script).of(Mark.BLOCKS_COUNTERSIGNED)).isPositive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void forksAndLossesOfPowerMidwayChangeNothing(long seed) {
        double lossSeconds = 6 + new SplittableRandom(seed).nextDouble(7);
        // The forker's shares are not heard, and a majority must execute without it.
        Counts counts = passed(lagging(seed, LAGGARDS.subList(1, 4))
                .during(3, SECONDS, SimFault.Lie.of(new Fault.Fork(3), List.of(0)))
                .during(lossSeconds, lossSeconds + 0.5, new SimFault.Crash(List.of(4, 5, 8, 9), true)));

        assertThat(counts.of(Mark.FORKERS_FOUND)).isPositive();
        assertThat(counts.of(Mark.OUTLINES_FILLED)).isPositive();
    }

    /** The rounds that they have ordered beyond the epoch's last are void, and fill no outline. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noHonestSourceIsBlamedAcrossAChangeOfRoster(long seed) {
        Counts counts =
                passed(lagging(seed).moving(6, Membership.Kind.REMOVE, 0).moving(13, Membership.Kind.ADMIT, 0));

        assertThat(counts.of(Mark.EPOCHS_ENTERED)).isPositive();
        assertThat(counts.of(Mark.OUTLINES_FILLED)).isPositive();
        assertThat(counts.of(Mark.BLOCKS_REJECTED)).isZero();
    }

    @Test
    void peersOfVersionThreeAreAskedForNone() {
        var asked = new AtomicInteger();
        Counts counts = passed(new Script(10)
                .foundedIn(Version.THIRD)
                .during(2, 12, new SimFault.SlowLedger(List.of(9), Micros.ofMillis(150)))
                .during(0.1, SECONDS, new Wiretap(9, _ -> new Middleman() {
                    @Override
                    public void outgoing(int peer, Message message, Channel links) {
                        asked.addAndGet(message instanceof Message.Request request && isOutline(request) ? 1 : 0);
                        links.pass(peer, message);
                    }
                })));

        assertThat(counts.of(Mark.BLOCKS_FETCHED)).isPositive();
        assertThat(asked).hasValue(0);
    }
}
