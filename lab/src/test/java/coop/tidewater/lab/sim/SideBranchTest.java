package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** While one node is cut off for a second, a liar shows it a side branch, and goes on with the others without that. It does not fork. */
class SideBranchTest {
    private static final int NODES = 13;
    private static final int VICTIM = 0;
    private static final int PEER = 1;
    private static final int LIAR = NODES - 1;

    /** It used to wait until the branch was pruned. */
    @Test
    void itsPeersBuildOnItAgainBeforeTheBranchIsPruned() {
        var builtOnRounds = new TreeSet<Long>();
        var watcher = new Middleman() {
            @Override
            public void logged(Event event) {
                event.parents().stream()
                        .filter(parent -> event.creator() == PEER && parent.creator() == VICTIM)
                        .forEach(parent -> builtOnRounds.add(parent.round()));
            }
        };
        List<Integer> others = IntStream.range(PEER, LIAR).boxed().toList();

        Result result = new Script(NODES)
                .withStandIns()
                .during(0, 10, new Wiretap(PEER, _ -> watcher))
                .during(
                        0,
                        10,
                        new SimFault.PoorLink(
                                List.of(LIAR), Conditions.TARGET.withLoss(0).withUplink(10_000)))
                .during(2, 10, new SimFault.ForGood(new SimFault.Lie(List.of(LIAR), Brancher::new)))
                .during(3, 4, new SimFault.Partition(List.of(VICTIM), others, false))
                .run(10);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.FORKERS_FOUND)).isZero();
        assertThat(builtOnRounds.last()).isGreaterThan(40);
        assertThat(builtOnRounds.headSet(builtOnRounds.last()))
                .allMatch(round -> builtOnRounds.higher(round)
                        < round + Rules.standard(NODES).depth());
    }

    private record Brancher(Insider self, List<EventRef> branch) implements Middleman {
        Brancher(Insider self) {
            this(self, new ArrayList<>());
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {}

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (self.clock().nowMillis() > 2_700
                    && peer == PEER
                    && message instanceof CompactEvent honest
                    && honest.ref().creator() == PEER
                    && honest.ref().index() == 0) {
                Item ignored = new ForkProof(99, 0, honest.signed(), honest.signed()).toItem();
                Event main = sign(honest.ref(), 0, ignored, 0.3);
                IntStream.range(branch.isEmpty() ? VICTIM : PEER, LIAR)
                        .forEach(other -> self.send(other, CompactEvent.whole(main)));
                if (branch.isEmpty()) {
                    branch.add(main.ref());
                }
                for (int burst = 0; burst < 4 && self.clock().nowMillis() > 3_000 && branch.size() <= 12; burst++) {
                    Event side = sign(branch.getLast(), branch.size(), ignored, 0.97);
                    self.send(VICTIM, CompactEvent.whole(side));
                    branch.add(side.ref());
                }
            }
        }

        private Event sign(EventRef parent, int index, Item item, double weight) {
            int items = (int) (weight * EventLimits.maxPayloadBytes(NODES) / item.encodedBytes());
            return self.sign(
                    new Slot(LIAR, parent.round(), index),
                    List.of(parent),
                    0,
                    Payload.of(Collections.nCopies(items, item)));
        }
    }
}
