package coop.tidewater.hashgraph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Without forks, rounds, judges and ordered sets are exactly the paper's, in whatever order the events arrive. */
class PaperTest {
    @Test
    void equalsThePaperOnRandomGraphs() {
        sweep(0, 2_000);
    }

    @Test
    void equalsThePaperWithARosterWiderThanOneWord() {
        assertThat(compare(0, 70).rounds()).isGreaterThan(2);
    }

    @Test
    @Tag("long")
    void equalsThePaperOnManyMore() {
        sweep(2_000, 20_000);
    }

    private static void sweep(int fromSeed, int toSeed) {
        List<Comparison> runs = IntStream.range(fromSeed, toSeed)
                .parallel()
                .mapToObj(seed -> compare(seed, 2 + seed % 9))
                .toList();
        int rounds = runs.stream().mapToInt(Comparison::rounds).sum();
        int coinFlips = runs.stream().mapToInt(Comparison::coinFlips).sum();
        System.out.printf("%d graphs equal the paper: %d rounds, %d coin flips%n", runs.size(), rounds, coinFlips);
        assertThat(rounds).isGreaterThan(5 * runs.size());
        assertThat(coinFlips).isPositive();
    }

    private record Comparison(int rounds, int coinFlips) {}

    private static Comparison compare(int seed, int rosterSize) {
        var random = new Random(seed * 7919L);
        var rules = new Rules(1_000, 3 + random.nextInt(2), Judges.ALL);
        var paper = new Paper(rosterSize);
        Map<Paper.Node, Event> events = gossip(paper, rosterSize, random);
        paper.decideFame(rules.coinPeriod(), node -> (events.get(node).hash().second() & 1) == 1);
        int lastDecided = paper.findOrder();

        var graph = new Hashgraph(rosterSize, rules);
        Events.deliverShuffled(events.values(), random, graph::add);
        assertEquals(events.size(), graph.size(), "the paper's rounds are admitted, seed " + seed);
        List<OrderedRound> ordered = graph.takeOrdered();
        assertEquals(lastDecided + 1, ordered.size(), "decided rounds, seed " + seed);
        for (OrderedRound round : ordered) {
            int number = (int) round.round();
            List<Paper.Node> received = events.keySet().stream()
                    .filter(node -> Objects.equals(node.roundReceived, number))
                    .toList();
            assertEquals(
                    setOf(paper.uniqueFamousWitnesses(number), events),
                    Set.copyOf(graph.judgesOf(number)),
                    "judges, seed " + seed);
            assertEquals(setOf(received, events), Set.copyOf(round.events()), "ordered events, seed " + seed);
        }
        return new Comparison(ordered.size(), paper.coinFlips);
    }

    /** Creators of very different speeds, with two parents or many, which are often not the newest. */
    private static Map<Paper.Node, Event> gossip(Paper paper, int rosterSize, Random random) {
        int otherParents = rosterSize <= 10 && random.nextBoolean() ? 1 : 1 + random.nextInt(rosterSize);
        int staleness = 1 + random.nextInt(3);
        double[] speeds = random.doubles(rosterSize, 0.05, 1).toArray();
        List<List<Paper.Node>> chains = IntStream.range(0, rosterSize)
                .<List<Paper.Node>>mapToObj(_ -> new ArrayList<>())
                .toList();
        var events = new LinkedHashMap<Paper.Node, Event>();
        while (events.size() < 40 * rosterSize) {
            int creator = random.nextInt(rosterSize);
            if (random.nextDouble() > speeds[creator]) {
                continue;
            }
            var parents = new TreeMap<Integer, Paper.Node>();
            for (int i = 0; i < otherParents; i++) {
                List<Paper.Node> chain = chains.get(random.nextInt(rosterSize));
                if (!chain.isEmpty()) {
                    Paper.Node parent = chain.get(Math.max(0, chain.size() - 1 - random.nextInt(staleness)));
                    parents.put(parent.creator, parent);
                }
            }
            if (!chains.get(creator).isEmpty()) {
                parents.put(creator, chains.get(creator).getLast());
            }
            Paper.Node node = paper.add(creator, List.copyOf(parents.values()));
            chains.get(creator).add(node);
            List<EventRef> refs =
                    node.parents.stream().map(events::get).map(Event::ref).toList();
            events.put(node, Events.make(creator, node.round, refs, random.nextInt(1_000)));
            assertEquals(node.witness, events.get(node).slot().isWitness());
        }
        return events;
    }

    private static Set<Event> setOf(Collection<Paper.Node> nodes, Map<Paper.Node, Event> events) {
        return nodes.stream().map(events::get).collect(Collectors.toSet());
    }
}
