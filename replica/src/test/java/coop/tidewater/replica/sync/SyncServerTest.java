package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The server is slow over its first answer. */
class SyncServerTest {
    private static final int PEER = 1;

    private final TestNode node = new TestNode(4);
    private final List<Long> heightsRead = new ArrayList<>();
    private final SyncServer server = new SyncServer(
            reading(request -> heightsRead.add(((Message.AskBlock) request).height())), node.sendQueue, node);

    private static Effects reading(Predicate<Message.Request> disk) {
        return (Effects) Proxy.newProxyInstance(
                Effects.class.getClassLoader(),
                new Class<?>[] {Effects.class},
                (_, _, arguments) -> disk.test((Message.Request) arguments[1]));
    }

    @Test
    void whatIsAskedAgainMeanwhileIsAnsweredOnce() {
        ask(1, 2, 1, 2);
        answerAll();
        ask(1);

        assertThat(heightsRead).containsExactly(1L, 2L, 1L);
    }

    @Test
    void whatThePeerHasGivenUpOnGivesWayToWhatItAsksNow() {
        ask(1, 2, 3);
        node.pass(Tuning.STALL_MILLIS + 1);
        ask(4);
        answerAll();

        assertThat(heightsRead).containsExactly(1L, 4L);
    }

    @Test
    void cellsAreReadSeveralAtOnceAndEachOnlyOnce() {
        var read = new ArrayList<Message.Request>();
        var donor = new SyncServer(reading(read::add), node.sendQueue, node);
        for (int period = 0; period < 20; period++) {
            donor.receive(PEER, new Message.AskHistory(new ShardQuestion.ContentsOf(period, Hash.ZERO)));
        }
        donor.tick();
        donor.tick();
        assertThat(read).hasSize(16);

        read.forEach(request -> donor.served(PEER, Message.Slice.of(request, new byte[1])));
        donor.tick();
        assertThat(read).hasSize(20).doesNotHaveDuplicates();
    }

    /** Or a crowd that makes each turn long would keep a peer from ever having one. */
    @Test
    void itsLastRequestsAreAnsweredHoweverLate() {
        ask(1, 2, 3);
        node.pass(60_000);
        answerAll();

        assertThat(heightsRead).containsExactly(1L, 2L, 3L);
    }

    /** The asker chooses how long it takes to find the chains, and an honest one has only one question open. */
    @Test
    void aCrowdThatAsksForDearChainsDoesNotKeepAnotherPeerWaiting() {
        var served = new ArrayList<Integer>();
        var slow = (Effects) Proxy.newProxyInstance(
                Effects.class.getClassLoader(),
                new Class<?>[] {Effects.class},
                (_, _, arguments) -> served.add((Integer) arguments[0]));
        var donor = new SyncServer(slow, node.sendQueue, node);
        var request = new Message.AskChains(1, 1);
        int honest = 0;
        for (int turn = 0; turn < 30; turn++) {
            IntStream.rangeClosed(1, 10).forEach(liar -> donor.receive(liar, request));
            if (turn == 29) {
                donor.receive(honest, request);
            }
            donor.tick();
            node.pass(1_000);
            donor.served(served.getLast(), Message.Slice.of(request, new byte[0]));
        }

        assertThat(served.getLast()).isEqualTo(honest);
    }

    /** It has had a minute of answers while nobody else asked, as a node that comes back does. Only then do the liars begin. */
    @Test
    void norOneThatHasAlreadyHadManyAnswers() {
        var served = new ArrayList<Integer>();
        var requests = new ArrayList<Message.Request>();
        var slow = (Effects) Proxy.newProxyInstance(
                Effects.class.getClassLoader(),
                new Class<?>[] {Effects.class},
                (_, _, arguments) ->
                        served.add((Integer) arguments[0]) && requests.add((Message.Request) arguments[1]));
        var donor = new SyncServer(slow, node.sendQueue, node);
        int honest = 0;
        int liars = 10;
        int alone = 60;
        for (int turn = 0; turn < 1_000; turn++) {
            var request = new Message.AskChains(turn + 1, turn + 1);
            IntStream.rangeClosed(honest, turn < alone ? honest : liars).forEach(peer -> donor.receive(peer, request));
            donor.tick();
            node.pass(1_000);
            donor.served(served.getLast(), Message.Slice.of(requests.getLast(), new byte[0]));
            // The answer leaves.
            node.sendQueue.disconnected(served.getLast());
        }

        assertThat(served.subList(alone, served.size()).indexOf(honest))
                .as("seconds until its next answer")
                .isBetween(0, 2 * liars);
    }

    private void ask(int... heights) {
        for (int height : heights) {
            server.receive(PEER, new Message.AskBlock(height, true));
            server.tick();
        }
    }

    private void answerAll() {
        for (int answered = 0; answered < heightsRead.size(); answered++) {
            server.served(PEER, Message.Slice.of(new Message.AskBlock(heightsRead.getLast(), true), new byte[0]));
            node.pass(10);
            node.sendQueue.tick();
            server.tick();
        }
    }
}
