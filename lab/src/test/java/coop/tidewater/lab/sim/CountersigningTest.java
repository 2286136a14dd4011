package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.SimFault.Crash;
import coop.tidewater.lab.sim.SimFault.Lie;
import coop.tidewater.lab.sim.SimFault.SlowLedger;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of seven seats, four are a majority and five a supermajority. So with three ledgers held, each certificate needs a countersignature. */
class CountersigningTest {
    private static final List<Integer> ALL = IntStream.range(0, 7).boxed().toList();
    private static final List<Integer> LAGGARDS = List.of(4, 5, 6);

    private final Map<Double, Long> heights = new HashMap<>();

    /** It lasts for more rounds than may be uncertified. Members of the laggards are among those who wait. */
    @Test
    void receiptsGoOnWhileOverAThirdOfTheLedgersStandStill() {
        var seconds = new ArrayList<RunRecorder.Second>();
        Result result = holding(LAGGARDS, 4, 11).run(12, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.BLOCKS_COUNTERSIGNED)).isPositive();
        assertThat(seconds.subList(5, 11)).as("of 50 actions a second").allMatch(second -> second.open() < 50);
    }

    @Test
    void butNotUnderVersion3() {
        Result result = looking(holding(LAGGARDS, 4, 7).foundedIn(Version.THIRD), 5, 6.9)
                .run(8);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.MAJORITIES_SHOWN)).isZero();
        assertThat(heights.get(6.9)).isPositive().isEqualTo(heights.get(5.0));
    }

    @Test
    void norWithoutAMajorityOfLedgers() {
        Result result = looking(holding(List.of(3, 4, 5, 6), 4, 7), 5, 6.9).run(8);

        assertThat(result.violations()).isEmpty();
        assertThat(heights.get(6.9)).isPositive().isEqualTo(heights.get(5.0));
    }

    @ParameterizedTest
    @ValueSource(doubles = {6, 6.03, 6.06, 6.09})
    void everyReceiptOutlastsALossOfPowerEverywhere(double seconds) {
        Result result = holding(LAGGARDS, 4, 6.5)
                .during(seconds, 7, new Crash(ALL, true))
                .run(8);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.BLOCKS_COUNTERSIGNED)).isPositive();
    }

    @Test
    void forkersAmongTheExecutorsChangeNothing() {
        Result result = holding(LAGGARDS, 4, 8)
                .withoutSuspension()
                .during(4.5, 8, Lie.of(new Fault.Fork(2), List.of(0)))
                .run(9);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.FORKERS_FOUND)).isPositive();
        assertThat(result.counts().of(Mark.BLOCKS_COUNTERSIGNED)).isPositive();
    }

    @Test
    void theLastBlockOfAnEpochIsCountersigned() {
        var ended = new ArrayList<BlockHeader>();
        Result result = holding(LAGGARDS, 3.5, 9)
                .moving(4, Membership.Kind.NEW_KEYS, 6)
                .during(
                        8.9,
                        8.95,
                        new Moment(world -> List.of(1, 5)
                                .forEach(node -> ended.add(
                                        world.machines().get(node).ledger().certified()))))
                .run(11);

        assertThat(result.violations()).isEmpty();
        assertThat(ended).extracting(BlockHeader::nextEpoch).containsExactly(1L, 0L);
    }

    /** It has missed more rounds than its graph is deep, and is needed as soon as it is back. */
    @Test
    void aNodeThatReturnsCountersignsBeforeItsLedgerHasMoved() {
        Script script = holding(List.of(6), 7, 13)
                .withDepth(8)
                .during(4, 7, new Crash(List.of(6), false))
                .during(10, 13, new Crash(List.of(4, 5), false));
        Result result = looking(script, 11, 12).run(14);

        assertThat(result.violations()).isEmpty();
        assertThat(heights.get(12.0)).isGreaterThan(heights.get(11.0));
    }

    /** The graph has stood still without them, so they go on from their disks. */
    @Test
    void soDoOverAThirdThatReturnTogether() {
        Script script = holding(LAGGARDS, 4, 14).during(6, 6.5, new Crash(LAGGARDS, true));
        Result result = looking(script, 11, 12).run(15);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.STARTS_FROM_DISK)).isGreaterThan(ALL.size());
        assertThat(heights.get(12.0)).isGreaterThan(heights.get(11.0));
    }

    /** Of thirteen, it reaches five laggards and three others, who are a supermajority with it. Those three could all be lying. */
    @Test
    void aNodeThatStartsDrawsNoStartingLineFromCountersignersLedgers() {
        var answered = new ArrayList<Long>();
        Script script = holding(new Script(13), List.of(7, 8, 9, 10, 11), 4, 9)
                .during(4, 6.5, new Crash(List.of(12), false))
                .during(6, 9, new SimFault.Partition(List.of(12), List.of(0, 1, 2, 3), false))
                .during(6.4, 9, new Wiretap(12, _ -> new WithoutShares()))
                .during(6.4, 9, new SlowLedger(List.of(12), Micros.ofMillis(50)));
        glancing(
                looking(script, 6.0),
                6.5,
                12,
                world -> world.machines()
                        .get(12)
                        .progress()
                        .filter(Progress::isCurrent)
                        .ifPresent(progress -> answered.add(progress.certifiedHeight())));

        assertThat(script.run(12).violations()).isEmpty();
        assertThat(answered).isNotEmpty().allMatch(height -> height >= heights.get(6.0));
    }

    /** Two liars sign, but claim the height of the three laggards. That leaves two who claim more, and they could be the liars. */
    @Test
    void liarsCannotMakeALaggardTakeItsLedgerForRecent() {
        var answering = new ArrayList<Boolean>();
        Script script = holding(LAGGARDS, 4, 16).during(4, 16, new Lie(List.of(0, 1), _ -> new Modest()));
        glancing(
                script,
                15.2,
                15.5,
                world -> world.machines(LAGGARDS)
                        .forEach(laggard ->
                                answering.add(laggard.progress().orElseThrow().isCurrent())));

        assertThat(script.run(17).violations()).isEmpty();
        assertThat(answering).isNotEmpty().containsOnly(false);
    }

    /** They would show how far the network has come, but may be late, or there may be none. */
    private static final class WithoutShares implements Middleman {
        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (!(message instanceof Message.Share)) {
                replica.pass(peer, message);
            }
        }
    }

    /** It never claims more than it did first. */
    private static final class Modest implements Middleman {
        private long height = Long.MAX_VALUE;

        @Override
        public void outgoing(int peer, Message message, Channel links) {
            links.pass(
                    peer,
                    switch (message) {
                        case Message.Share share ->
                            new Message.Share(
                                    share.height(),
                                    atMost(share.certifiedHeight()),
                                    share.wantedRoundMillis(),
                                    share.signature());
                        case Message.Status status ->
                            new Message.Status(
                                    status.epoch(),
                                    atMost(status.certifiedHeight()),
                                    status.round(),
                                    status.tips(),
                                    status.yourNewest(),
                                    status.listening(),
                                    status.witness(),
                                    status.token());
                        default -> message;
                    });
        }

        private long atMost(long claimed) {
            height = Math.min(height, claimed);
            return height;
        }
    }

    private static Script holding(List<Integer> nodes, double fromSeconds, double untilSeconds) {
        return holding(new Script(7), nodes, fromSeconds, untilSeconds);
    }

    private static Script holding(Script script, List<Integer> nodes, double fromSeconds, double untilSeconds) {
        return script.foundedIn(Version.newest())
                .during(fromSeconds, untilSeconds, new SlowLedger(nodes, Micros.ofSeconds(untilSeconds - fromSeconds)));
    }

    /** Notes the highest certified block at each of those times. */
    private Script looking(Script script, double... times) {
        for (double seconds : times) {
            script.during(seconds, seconds + 0.001, new Moment(world -> heights.put(seconds, highestOf(world))));
        }
        return script;
    }

    private static long highestOf(World world) {
        return world.machines().stream()
                .mapToLong(machine -> machine.ledger().certified().height())
                .max()
                .orElseThrow();
    }

    private static void glancing(Script script, double fromSeconds, double untilSeconds, Consumer<World> glance) {
        for (double seconds = fromSeconds; seconds < untilSeconds; seconds += 0.02) {
            script.during(seconds, seconds + 0.001, new Moment(glance));
        }
    }
}
