package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.Effects;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The server is slow over its first answer. */
class SyncServerTest {
    private static final int PEER = 1;

    private final TestNode node = new TestNode(4);
    private final List<Long> heightsRead = new ArrayList<>();
    private final Effects disk = (Effects) Proxy.newProxyInstance(
            Effects.class.getClassLoader(),
            new Class<?>[] {Effects.class},
            (_, _, arguments) -> heightsRead.add(((Message.AskBlock) arguments[1]).height()));
    private final SyncServer server = new SyncServer(disk, node.sendQueue, node);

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

    /** Or a crowd that makes each turn long would keep a peer from ever having one. */
    @Test
    void itsLastRequestsAreAnsweredHoweverLate() {
        ask(1, 2, 3);
        node.pass(60_000);
        answerAll();

        assertThat(heightsRead).containsExactly(1L, 2L, 3L);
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
