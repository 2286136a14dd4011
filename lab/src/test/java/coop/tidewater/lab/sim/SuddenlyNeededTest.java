package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No event reaches one node for longer than the graph is deep. Then a third of the others are killed. */
class SuddenlyNeededTest {
    private static final int NODES = 31;
    private static final int DEAF = NODES - 1;
    private static final int KILL_SECOND = 12;
    private static final int SECONDS = KILL_SECOND + 3;

    private final List<Long> signedRounds = new ArrayList<>();
    private long certifiedRound;

    @Test
    void itIsBackWithinTwoSecondsAndSignsNothingInRoundsThatAreOver() {
        var seconds = new ArrayList<RunRecorder.Second>();

        Result result = new Script(NODES)
                .withStandIns()
                .during(4, SECONDS, new Wiretap(DEAF, clock -> new Middleman() {
                    @Override
                    public void incoming(int peer, Message message, Channel replica) {
                        if (!(message instanceof CompactEvent) || clock.nowMillis() >= 1000 * KILL_SECOND) {
                            replica.pass(peer, message);
                        }
                    }

                    @Override
                    public void logged(Event event) {
                        if (event.creator() == DEAF && clock.nowMillis() >= 1000 * KILL_SECOND) {
                            signedRounds.add(event.round());
                        }
                    }
                }))
                .during(
                        KILL_SECOND,
                        SECONDS,
                        new Moment(world -> certifiedRound =
                                world.machines().get(DEAF).ledger().certified().round()))
                .during(
                        KILL_SECOND,
                        SECONDS,
                        new SimFault.Crash(IntStream.range(0, NODES / 3).boxed().toList(), false))
                .run(SECONDS, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(seconds.get(KILL_SECOND + 1).round())
                .isGreaterThan(seconds.get(KILL_SECOND - 1).round() + 3);
        assertThat(signedRounds).isNotEmpty().allMatch(round -> round >= certifiedRound);
    }

    /** The last shares that it gets name a height that is out of date, and among a hundred their statuses come round only in ten seconds. */
    @ParameterizedTest
    @ValueSource(doubles = {0.5, 4})
    void itsGraphDoesNotWaitForALedgerThatHasStoodStillForSoLong(double stillSeconds) {
        int nodes = 100;
        int killSecond = 8;
        int end = killSecond + 3;
        var seconds = new ArrayList<RunRecorder.Second>();

        Result result = new Script(nodes)
                .withStandIns()
                .foundedIn(Version.FOURTH)
                .during(3, end, new Wiretap(nodes - 1, clock -> new Middleman() {
                    @Override
                    public void incoming(int peer, Message message, Channel replica) {
                        long sinceKillMillis = clock.nowMillis() - 1000 * killSecond;
                        boolean isHeldBack = switch (message) {
                            case CompactEvent _ -> sinceKillMillis < 0;
                            case Message.Slice _ -> sinceKillMillis >= -1000 * stillSeconds;
                            case Message.Share _ -> sinceKillMillis >= -200;
                            default -> false;
                        };
                        if (!isHeldBack) {
                            replica.pass(peer, message);
                        }
                    }
                }))
                .during(
                        killSecond,
                        end,
                        new SimFault.Crash(IntStream.range(0, nodes / 3).boxed().toList(), false))
                .run(end, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(seconds.get(killSecond + 1).highestHeight())
                .isGreaterThan(seconds.get(killSecond).highestHeight() + 2);
    }
}
