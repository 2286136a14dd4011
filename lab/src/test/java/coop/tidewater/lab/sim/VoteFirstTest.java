package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.Version;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node is away from second 3 to second 12, and then gets no block and no snapshot for a while. */
class VoteFirstTest {
    private static final List<Integer> RETURNER = List.of(3);
    private static final int BACK_SECOND = 12;
    private static final int STARVED_UNTIL_SECOND = 18;

    private final List<RunRecorder.Second> seconds = new ArrayList<>();

    @Test
    void itVotesWithoutItsStateAndFetchesOnlyWhatItSkipped() {
        Result result = starved(new Script(4), new SimFault.Crash(RETURNER, false), STARVED_UNTIL_SECOND);

        RunRecorder.Second starved = seconds.get(STARVED_UNTIL_SECOND - 1);
        assertThat(starved.signing()).isEqualTo(4);
        assertThat(starved.lowestHeight()).isLessThan(seconds.get(4).highestHeight());
        assertThat(result.counts().of(Mark.BLOCKS_FETCHED))
                .isLessThan(seconds.get(BACK_SECOND + 3).highestHeight() - starved.lowestHeight());
    }

    @Test
    void ofTheRoundsThatItHasOrderedMeanwhileItFetchesOnlyOutlines() {
        Result result = starved(
                new Script(4).foundedIn(Version.FOURTH).withLedgersThatApply(4),
                new SimFault.Crash(RETURNER, false),
                STARVED_UNTIL_SECOND);

        long skipped = seconds.get(BACK_SECOND + 3).highestHeight()
                - seconds.get(STARVED_UNTIL_SECOND - 1).lowestHeight();
        assertThat(result.counts().of(Mark.OUTLINES_FILLED)).isPositive();
        assertThat(result.counts().of(Mark.OUTLINES_UNFILLED)).isZero();
        assertThat(result.counts().of(Mark.BLOCKS_FETCHED) - result.counts().of(Mark.OUTLINES_FILLED))
                .isLessThan(skipped);
    }

    @Test
    void onALostDiskItCatchesUpFirst() {
        starved(
                new Script(4),
                new SimFault.LostDisk(RETURNER, SimFault.LostDisk.Loss.ONLY_THE_FOUNDING_STATE),
                STARVED_UNTIL_SECOND);

        assertThat(seconds.subList(BACK_SECOND, STARVED_UNTIL_SECOND)).allMatch(second -> second.signing() == 3);
    }

    /**
     * Two of its peers come back without their last certificates, unless they had just synced. The third stays down, so those blocks
     * need the node's signature.
     */
    @Test
    void itStartsAgainIfItsPeersLoseTheBlocksThatItSkipped() {
        double lossSeconds = BACK_SECOND + 0.5;
        long starts = 0;
        for (long seed = 1; seed <= 4; seed++) {
            seconds.clear();
            Script script = new Script(4, seed)
                    .during(lossSeconds, lossSeconds + 1, new SimFault.Crash(List.of(1, 2), true))
                    .during(lossSeconds, 30, new SimFault.Crash(List.of(0), true));
            starts += starved(script, new SimFault.Pause(RETURNER), lossSeconds + 0.5)
                    .counts()
                    .of("starts_when_stranded");
            assertThat(seconds.get(29).receipts()).isGreaterThan(seconds.get(26).receipts());
        }
        assertThat(starts).isPositive();
    }

    private Result starved(Script script, SimFault absence, double untilSeconds) {
        var getsNoAnswers = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!(message instanceof Message.Slice)) {
                    replica.pass(peer, message);
                }
            }
        };
        Result result = script.during(3, BACK_SECOND, absence)
                .during(3, untilSeconds, new Wiretap(RETURNER.getFirst(), _ -> getsNoAnswers))
                .run(30, seconds::add);
        assertThat(result.violations()).isEmpty();
        return result;
    }
}
