package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.Version;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A third claim false heights, and then stop taking part, so that a node whose graph and ledger lag is needed. Some of the others then lose power. */
class FalseHeightsTest {
    private static final int NODES = 13;
    private static final List<Integer> LIARS = List.of(0, 1, 2, 3);
    private static final int FAVOURITE = LIARS.size();
    private static final int LAGGARD = NODES - 1;
    private static final int NEEDED_SECOND = 9;
    private static final int SECONDS = NEEDED_SECOND + 26;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theHonestNodesGoOn(long seed) {
        var random = new Random(seed);
        LongUnaryOperator claim = List.<LongUnaryOperator>of(
                        height -> height + 1_000_000,
                        _ -> 0,
                        height -> height + 1,
                        height -> random.nextLong(2 * height + 1))
                .get((int) (seed % 4));
        double lagSecond = random.nextDouble(3, NEEDED_SECOND - 0.5);
        double blackoutSecond = NEEDED_SECOND + random.nextDouble(1.5);
        List<Integer> struck = IntStream.range(FAVOURITE, random.nextInt(FAVOURITE + 1, NODES + 1))
                .boxed()
                .toList();
        var seconds = new ArrayList<RunRecorder.Second>();

        Result result = new Script(NODES, seed)
                .withStandIns()
                .foundedIn(random.nextBoolean() ? Version.FOURTH : Version.THIRD)
                .during(2, NEEDED_SECOND, new SimFault.Lie(LIARS, "false heights", _ -> claiming(claim, false)))
                .during(
                        NEEDED_SECOND,
                        SECONDS,
                        new SimFault.Lie(LIARS, "only false heights", _ -> claiming(claim, true)))
                .during(lagSecond, NEEDED_SECOND, new Wiretap(LAGGARD, _ -> deafToEventsAndBlocks()))
                .during(lagSecond, NEEDED_SECOND + 3, new SimFault.SlowLedger(List.of(LAGGARD), 200_000))
                .during(blackoutSecond, blackoutSecond + 1, new SimFault.Crash(struck, true))
                .run(SECONDS, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(seconds.get(SECONDS - 2).highestHeight())
                .isGreaterThan(seconds.get(SECONDS - 5).highestHeight());
    }

    /** Only one honest node gets their shares, so it is often alone in holding a certificate. */
    private static Middleman claiming(LongUnaryOperator claim, boolean sendsOnlyStatuses) {
        return new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (message instanceof Message.Status own) {
                    links.pass(
                            peer,
                            new Message.Status(
                                    own.epoch(),
                                    claim.applyAsLong(own.certifiedHeight()),
                                    own.round(),
                                    own.tips(),
                                    own.yourNewest(),
                                    own.listening(),
                                    own.witness(),
                                    own.token()));
                } else if (!sendsOnlyStatuses && (peer == FAVOURITE || !(message instanceof Message.Share))) {
                    links.pass(peer, message);
                }
            }
        };
    }

    private static Middleman deafToEventsAndBlocks() {
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!(message instanceof CompactEvent || message instanceof Message.Slice)) {
                    replica.pass(peer, message);
                }
            }
        };
    }
}
