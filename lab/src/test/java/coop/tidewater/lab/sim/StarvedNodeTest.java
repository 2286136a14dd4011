package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.SimFault.Crash;
import coop.tidewater.lab.sim.SimFault.SlowLedger;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.Version;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Mode;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of thirteen seats, seven are a majority and nine a supermajority. */
class StarvedNodeTest {
    private static final int NODES = 13;
    private static final int STARVED = NODES - 1;
    private static final List<Integer> TWO = List.of(11, STARVED);

    private static final Conditions LATE = Conditions.TARGET.withDelay(Micros.ofMillis(300));

    private record Glance(Progress progress, long highestRound, long carried, long checked, long countersigned) {}

    private final Map<Double, Glance> seen = new HashMap<>();

    @Test
    void itStaysInTheGraphAndDoesNothingElseUntilItHasTimeAgain() {
        Script busy = script().asAmong300().withOneBusyNode().withStandIns();

        Result result =
                looking(starving(busy, List.of(STARVED), 3, 9), 6, 8.9, 13).run(14);

        assertThat(result.violations()).isEmpty();
        assertThat(at(6).progress.mode()).isEqualTo(Mode.RESTING);
        assertThat(at(6).progress.isCurrent()).isFalse();
        assertThat(at(8.9).progress.round()).isGreaterThanOrEqualTo(at(8.9).highestRound - Tuning.FRESH_ROUNDS);
        assertThat(at(8.9).progress.certifiedHeight()).isEqualTo(at(6).progress.certifiedHeight());
        assertThat(at(8.9).checked).isEqualTo(at(6).checked);
        assertThat(at(13).progress.isCurrent()).isTrue();
        assertThat(at(13).checked).isGreaterThan(at(8.9).checked);
    }

    /** It is on time again, but its thread stays full. A busy node has far more to hand on than its peers can carry. */
    @Test
    void itKeepsUpWithTheGraphAndCarriesNothing() {
        Script busy = script().asAmong300().withOneBusyNode().withStandIns();
        Script script = straining(starving(busy, List.of(STARVED), 3, 5), List.of(STARVED), 5, 14);

        Result result = looking(script, 8, 13.9).run(14);

        assertThat(result.violations()).isEmpty();
        assertThat(at(13.9).progress.mode()).isEqualTo(Mode.EXECUTING);
        assertThat(at(13.9).progress.round()).isGreaterThanOrEqualTo(at(13.9).highestRound - 1);
        assertThat(at(13.9).carried).isEqualTo(at(8).carried);
    }

    /** Four others withhold their shares and one ledger is held, which leaves six. */
    @Test
    void theyExecuteAgainWhenLiarsLeaveABlockWithoutAMajority() {
        Script script = starving(script(), TWO, 3, 11)
                .during(7, 11, new SlowLedger(List.of(4), Micros.ofSeconds(4)))
                .during(7, 11, new SimFault.Lie(List.of(0, 1, 2, 3), "withholding shares", _ -> new Withholder()));

        Result result = looking(script, 6.9, 9.5, 10.9).run(11);

        assertThat(result.violations()).isEmpty();
        assertThat(at(6.9).progress.mode()).isEqualTo(Mode.RESTING);
        assertThat(at(9.5).progress.mode()).isEqualTo(Mode.EXECUTING);
        assertThat(at(10.9).progress.certifiedHeight())
                .isGreaterThan(at(9.5).progress.certifiedHeight() + 5);
    }

    @Test
    void nobodyIsVotingOnlyWhereOtherLedgersLagAlready() {
        Script script = starving(script(), List.of(STARVED), 5, 8)
                .during(3, 8, new SlowLedger(List.of(10, 11), Micros.ofSeconds(5)));

        Result result = script.run(8);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.SWEEPS_VOTING_ONLY)).isZero();
    }

    /** All threads are full, and one pair after another is late for a while. Their ledgers are level again by the next pair's turn. */
    @Test
    void inAnOverloadOfAllTheStateDoesNotSpread() {
        Script script = straining(script(), IntStream.range(0, NODES).boxed().toList(), 3, 15);
        for (int pair = 0; pair < 3; pair++) {
            script.during(3 + 4 * pair, 5 + 4 * pair, new SimFault.PoorLink(List.of(2 * pair, 2 * pair + 1), LATE));
        }
        var seconds = new ArrayList<RunRecorder.Second>();

        Result result = script.run(15, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.SWEEPS_VOTING_ONLY)).isPositive();
        assertThat(seconds.subList(3, 15)).allMatch(second -> second.answering() >= NODES - 2);
    }

    @Test
    void everyReceiptOutlastsALossOfPowerWhileTheirCountersignaturesAreNeeded() {
        Script script = starving(script(), TWO, 3, 9)
                .during(7, 10, new SimFault.Lie(List.of(0, 1, 2, 3), "withholding shares", _ -> new Withholder()))
                .during(9, 10, new Crash(IntStream.range(0, NODES).boxed().toList(), true));

        Result result = looking(script, 7, 8.9).run(11);

        assertThat(result.violations()).isEmpty();
        assertThat(at(8.9).progress.mode()).isEqualTo(Mode.RESTING);
        assertThat(at(8.9).countersigned).isGreaterThan(at(7).countersigned);
    }

    @Test
    void itsLedgerEndsItsRestForTheNextEpoch() {
        Script script = starving(script(), List.of(STARVED), 3, 16).moving(6, Membership.Kind.NEW_KEYS, 0);

        Result result = looking(script, 6.5, 15.9).run(16);

        assertThat(result.violations()).isEmpty();
        assertThat(at(6.5).progress.mode()).isEqualTo(Mode.RESTING);
        assertThat(at(6.5).progress.epoch()).isZero();
        assertThat(at(15.9).progress.mode()).isEqualTo(Mode.RESTING);
        assertThat(at(15.9).progress.epoch()).isEqualTo(1);
        assertThat(at(15.9).progress.round()).isPositive();
    }

    /** Their echoes are late, and their threads are said to be full. */
    private static Script starving(Script script, List<Integer> nodes, double fromSeconds, double untilSeconds) {
        script.during(fromSeconds, untilSeconds, new SimFault.PoorLink(nodes, LATE));
        return straining(script, nodes, fromSeconds, untilSeconds);
    }

    private static Script straining(Script script, List<Integer> nodes, double fromSeconds, double untilSeconds) {
        var strain = new Moment(world -> world.machines(nodes).stream()
                .flatMap(machine -> machine.process().stream())
                .forEach(node -> node.replica().wasBusy(1, Tuning.LATE_MILLIS)));
        for (double seconds = fromSeconds; seconds < untilSeconds; seconds += 0.02) {
            script.during(seconds, seconds + 0.001, strain);
        }
        return script;
    }

    /** It takes none either, or it would make the certificates and give those away. */
    private static final class Withholder implements Middleman {
        @Override
        public void outgoing(int peer, Message message, Channel links) {
            if (!(message instanceof Message.Share)) {
                links.pass(peer, message);
            }
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            outgoing(peer, message, replica);
        }
    }

    private static Script script() {
        return new Script(NODES).checkingEverySignature().foundedIn(Version.newest());
    }

    private Glance at(double seconds) {
        return seen.get(seconds);
    }

    private Script looking(Script script, double... times) {
        for (double seconds : times) {
            script.during(seconds, seconds + 0.001, new Moment(world -> {
                Machine starved = world.machines().get(STARVED);
                seen.put(
                        seconds,
                        new Glance(
                                starved.progress().orElseThrow(),
                                world.highestRound(),
                                starved.counts().of(Mark.ITEMS_CARRIED),
                                starved.counts().of(Mark.ITEMS_CHECKED),
                                starved.counts().of(Mark.BLOCKS_COUNTERSIGNED)));
            }));
        }
        return script;
    }
}
