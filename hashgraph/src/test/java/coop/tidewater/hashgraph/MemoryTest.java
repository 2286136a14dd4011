package coop.tidewater.hashgraph;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.store.Memo;
import coop.tidewater.hashgraph.view.View;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is kept, what is let go, and that a shared {@link Memo} changes no answer. */
class MemoryTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingKeepsAPrunedRoundAlive(boolean shared) {
        Memo memo = shared ? new Memo() : Memo.NONE;
        var graph = new Hashgraph(4, new Rules(3, 10, Judges.ANY), memo, Events.TICKETS);
        var early = new ArrayList<WeakReference<?>>();
        List<EventRef> tips = List.of();
        for (int step = 0; step < 40; step++) {
            var layer = new ArrayList<EventRef>();
            for (int creator = 0; creator < 4; creator++) {
                Event event = Events.make(creator, step / 2, tips, step);
                assertThat(graph.add(event)).isEqualTo(Admission.ADDED);
                layer.add(event.ref());
                if (step < 20) {
                    early.add(new WeakReference<>(event));
                    View view = memo.page(0, 4, event.round()).recall(event.ref());
                    early.add(new WeakReference<>(shared ? view.outlook() : null));
                }
            }
            tips = layer;
            graph.takeOrdered().forEach(round -> graph.certifiedThrough(round.round()));
        }
        System.gc();
        assertThat(early).allMatch(reference -> reference.refersTo(null));
        Reference.reachabilityFence(graph);
        Reference.reachabilityFence(memo);
    }

    /** One node moves on, the lower pages are collected, and a late node brings the forks in another order. */
    @Test
    void aPageThatWasForgottenAndMadeAgainFitsItsNeighbours() {
        for (int seed = 0; seed < 12; seed++) {
            GossipNetwork network = new GossipNetwork(seed, 4, false).run(100);
            var memo = new Memo();
            var ahead = new Hashgraph(4, network.rules, memo, Events.TICKETS);
            network.made.forEach(ahead::add);
            ahead.certifiedThrough(ahead.decidedRound());
            System.gc();
            assertThat(replay(network, seed, memo)).isEqualTo(replay(network, seed, Memo.NONE));
            Reference.reachabilityFence(ahead);
        }
    }

    @Test
    void nodesOnManyThreadsGetTheAnswersThatTheyWouldAlone() throws Exception {
        try (var threads = Executors.newFixedThreadPool(8)) {
            for (int seed = 0; seed < 40; seed++) {
                GossipNetwork network = new GossipNetwork(seed, 7, false).run(60);
                var memo = new Memo();
                var nodes = new ArrayList<Callable<Boolean>>();
                for (int node = 0; node < 8; node++) {
                    int delivery = node;
                    nodes.add(() -> replay(network, delivery, memo).equals(replay(network, delivery, Memo.NONE)));
                }
                for (Future<Boolean> same : threads.invokeAll(nodes)) {
                    assertThat(same.get()).as("seed %d", seed).isTrue();
                }
            }
        }
    }

    /** Every answer of a node that is offered everything, again and again, while its floor rises. */
    private static List<Object> replay(GossipNetwork network, int seed, Memo memo) {
        var random = new Random(seed);
        var graph = new Hashgraph(network.rosterSize, network.rules, memo, Events.TICKETS);
        var answers = new ArrayList<Object>();
        for (int certified = -1; certified < network.agreed.size(); certified += 1 + random.nextInt(8)) {
            graph.certifiedThrough(certified);
            Events.deliverShuffled(network.made, random, event -> {
                Admission admission = graph.add(event);
                answers.add(admission);
                return admission;
            });
            answers.add(graph.takeOrdered());
        }
        return answers;
    }
}
