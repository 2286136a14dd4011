package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.SimFault.Crash;
import coop.tidewater.lab.sim.SimFault.SlowLedger;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.Version;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Mode;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.wire.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of thirteen seats, seven are a majority and nine a supermajority. A ledger that is held for a while makes its node voting only. */
class StarvedNodeTest {
    private static final int NODES = 13;
    private static final int STARVED = NODES - 1;
    private static final List<Integer> FOUR = List.of(9, 10, 11, STARVED);

    private record Glance(Progress progress, long highestRound, long carried, long checked, long applied) {}

    private final Map<Double, Glance> seen = new HashMap<>();

    @Test
    void itGoesOnVotingAndDoesNothingElseUntilItsLedgerIsLevel() {
        Result result =
                looking(holding(script(), List.of(STARVED), 3, 9), 7, 8.9, 14).run(15);

        assertThat(result.violations()).isEmpty();
        assertThat(at(7).progress.mode()).isEqualTo(Mode.FOLLOWING);
        assertThat(at(7).progress.isCurrent()).isFalse();
        assertThat(at(8.9).progress.round()).isGreaterThanOrEqualTo(at(8.9).highestRound - 1);
        assertThat(at(8.9).carried).isEqualTo(at(7).carried);
        assertThat(at(8.9).checked).isEqualTo(at(7).checked);
        assertThat(at(14).progress.isCurrent()).isTrue();
        assertThat(at(14).checked).isGreaterThan(at(8.9).checked);
    }

    /** After their second lag the four wait for eight seconds. Meanwhile three others withhold their shares, which leaves six. */
    @Test
    void theyExecuteAgainWhenLiarsLeaveABlockWithoutAMajority() {
        Script script = holding(holding(script(), FOUR, 3, 6), FOUR, 10, 13)
                .during(15, 19, new SimFault.Lie(List.of(0, 1, 2), "withholding shares", _ -> new Withholder()));

        Result result = looking(script, 14.9, 17, 18.9).run(20);

        assertThat(result.violations()).isEmpty();
        assertThat(at(14.9).progress.mode()).isEqualTo(Mode.FOLLOWING);
        assertThat(at(17).progress.mode()).isEqualTo(Mode.EXECUTING);
        assertThat(at(18.9).progress.certifiedHeight())
                .isGreaterThan(at(17).progress.certifiedHeight() + 10);
    }

    @Test
    void nobodyIsVotingOnlyWhereTooFewLedgersAreLevel() {
        Result result = looking(holding(script(), List.of(7, 8, 9, 10, 11, STARVED), 3, 8), 7.9)
                .run(9);

        assertThat(result.violations()).isEmpty();
        assertThat(at(7.9).progress.mode()).isEqualTo(Mode.FULL);
        assertThat(at(7.9).progress.networkHeight())
                .isGreaterThan(at(7.9).progress.certifiedHeight() + 20);
    }

    @Test
    void everyReceiptOutlastsALossOfPowerWhileTheirCountersignaturesAreNeeded() {
        Script script = holding(holding(script(), FOUR, 3, 6), FOUR, 10, 13)
                .during(13.5, 16, new Crash(List.of(0, 1), false))
                .during(15, 16, new Crash(IntStream.range(2, NODES).boxed().toList(), true));

        Result result = looking(script, 13.5, 14.9).run(17);

        assertThat(result.violations()).isEmpty();
        assertThat(at(14.9).progress.mode()).isEqualTo(Mode.FOLLOWING);
        assertThat(at(14.9).applied).isGreaterThan(at(13.5).applied);
    }

    @Test
    void itFollowsIntoTheNextEpoch() {
        Script script = holding(holding(script(), List.of(STARVED), 3, 6), List.of(STARVED), 10, 13)
                .moving(12, Membership.Kind.NEW_KEYS, 0);

        Result result = looking(script, 13, 20.5).run(21);

        assertThat(result.violations()).isEmpty();
        assertThat(at(13).progress.epoch()).isZero();
        assertThat(at(20.5).progress.mode().isVotingOnly()).isTrue();
        assertThat(at(20.5).progress.epoch()).isEqualTo(1);
        assertThat(at(20.5).progress.round()).isPositive();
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

    private static Script holding(Script script, List<Integer> nodes, double fromSeconds, double untilSeconds) {
        return script.during(
                fromSeconds, untilSeconds, new SlowLedger(nodes, Micros.ofSeconds(untilSeconds - fromSeconds)));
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
                                starved.counts().of(Mark.POSITIONS_APPLIED)));
            }));
        }
        return script;
    }
}
