package coop.tidewater.hashgraph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A hostile network of graphs, from a seed. Nodes are cut off, prune at different times, jump ahead and lose all their
 * events. Each liar runs two nodes under one name, and also backdates, declares false rounds, names parents that do not
 * exist, and plants junk at one node's floor. A round counts as certified once any one node has ordered it.
 *
 * <p>It checks that all nodes order alike and, if asked, that each answer of each node is the {@link Twin}'s.
 */
final class GossipNetwork {
    enum Seen {
        ORDERED_ROUND,
        ROUND_ORDERED_AFTER_A_JUMP,
        ROUND_SAVED_FROM_ABOVE_A_GAP,
        FORK_LEFT_OUT,
        JUNK_ADMITTED,
        JUNK_NAMED_BY_AN_HONEST_NODE,
        WRONG_ROUND_REFUSED,
        STALE_EVENT,
        LATE_DECISION,
        DECISION_AFTER_A_DRAW,
        RIGHT_FORECAST,
        EVERY_LINE_OF_THE_VOTE,
        PANEL_ELECTED,
        PANEL_WITH_A_FORK,
        PANEL_DECIDED_LATE,
        PANEL_AFTER_A_JUMP,
        JUDGE_ALONE_AFTER_A_PANEL
    }

    /** @param sparesNoSeat whether as many creators as may be are asleep, and others now and then. They may all be honest */
    record Setting(FirstVote firstVote, boolean sparesNoSeat, boolean asksTwin) {}

    /** @param hasAGap whether its graph has skipped the round before, as a countersigner's may */
    private record Survivor(List<Event> log, int synced, boolean hasAGap) {}

    private static final int MIN_ROUNDS = 3;
    private static final int STUCK_STEPS_PER_CREATOR = 2_000;

    final Map<Seen, Long> seen = new EnumMap<>(Seen.class);
    final Set<Event> made = new LinkedHashSet<>();
    final List<OrderedRound> agreed = new ArrayList<>();
    final int rosterSize;
    final Rules rules;

    private final Random random;
    private final Random ticketDice;
    private final double ticketShare;
    private final boolean asksTwin;
    private final boolean sparesNoSeat;
    private final List<Integer> creators = new ArrayList<>();
    private final Twin twin;
    private final List<Node> nodes = new ArrayList<>();
    private final Set<EventRef> junk = new HashSet<>();

    /** By round, the log of the last node that ordered it. */
    private final Map<Long, Survivor> survivors = new TreeMap<>();

    private final int supermajority;
    private final int mostSources;
    private final int syncsPerEvent;
    private final double lying;

    GossipNetwork(long seed, int rosterSize, Setting setting) {
        this.random = new Random(seed * 7919);
        this.ticketDice = new Random(~seed * 7919);
        this.ticketShare = ticketDice.nextDouble();
        this.rosterSize = rosterSize;
        this.asksTwin = setting.asksTwin;
        this.sparesNoSeat = setting.sparesNoSeat;
        rules = new Rules(1 + random.nextInt(6), 3 + random.nextInt(4), 2, setting.firstVote);
        twin = new Twin(rosterSize, rules);
        supermajority = Rules.supermajorityOf(rosterSize);
        mostSources = random.nextBoolean() ? supermajority : rosterSize;
        syncsPerEvent = 1 + random.nextInt(3);
        lying = pick(List.of(0.0, 0.1, 0.4));
        for (int creator = 0; creator < rosterSize; creator++) {
            creators.add(creator);
        }
        Collections.shuffle(creators, random);
        for (int i = 0; i < rosterSize; i++) {
            boolean lies = i < (rosterSize - 1) / 3;
            for (int face = 0; face < (lies ? 2 : 1); face++) {
                nodes.add(new Node(creators.get(i), lies, face));
            }
        }
    }

    /** Runs for a while, and then on until it has ordered some rounds: no liar may stop it for good. */
    GossipNetwork run(int stepsPerCreator) {
        for (int step = 0; step < stepsPerCreator * rosterSize || agreed.size() < MIN_ROUNDS; step++) {
            assertTrue(step < STUCK_STEPS_PER_CREATOR * rosterSize, "the network is stuck");
            if (random.nextInt(12 * rosterSize) == 0) {
                boolean split = random.nextBoolean();
                nodes.forEach(node -> node.side = !split ? 0 : node.lies ? node.face : random.nextInt(2));
            }
            if (sparesNoSeat && random.nextInt(30 * rosterSize) == 0) {
                Collections.shuffle(creators, random);
            }
            Node node = pick(nodes);
            if (!sparesNoSeat || creators.indexOf(node.creator) < supermajority || chance(0.02)) {
                node.step();
            }
        }
        checkHistory();
        nodes.forEach(Node::checkReplay);
        checkRescue();
        return this;
    }

    /** One signer's log for each round is enough to order them all again, though no one log may hold them all. */
    private void checkRescue() {
        var waiting = new LinkedHashSet<Event>();
        survivors.forEach((round, survivor) -> {
            survivor.log.subList(0, survivor.synced).stream()
                    .filter(event -> event.round() >= round - 1 - rules.depth())
                    .forEach(waiting::add);
            note(Seen.ROUND_SAVED_FROM_ABOVE_A_GAP, survivor.hasAGap ? 1 : 0);
        });
        var merged = new Hashgraph(rosterSize, rules);
        var saved = new ArrayList<OrderedRound>();
        for (boolean hasMoved = true; hasMoved; ) {
            merged.certifiedThrough(saved.size() - 1);
            hasMoved = waiting.removeIf(event -> merged.add(event) == Admission.ADDED);
            saved.addAll(merged.takeOrdered());
        }
        assertEquals(agreed, saved.stream().limit(agreed.size()).toList(), "rescued");
    }

    private boolean hasAForkAbove(long round) {
        var slots = new HashSet<Long>();
        return !made.stream()
                .filter(event -> event.round() > round)
                .allMatch(event -> slots.add(event.ref().packedSlot()));
    }

    private void checkHistory() {
        var ordered = new HashSet<EventRef>();
        var slots = new HashSet<Long>();
        for (OrderedRound round : agreed) {
            note(Seen.ORDERED_ROUND, 1);
            notePanelOf(round);
            for (Event event : round.events()) {
                ordered.add(event.ref());
                assertTrue(slots.add(event.ref().packedSlot()), "a slot is ordered once");
                for (EventRef parent : event.parents()) {
                    boolean isPlaced = slots.contains(parent.packedSlot());
                    assertTrue(isPlaced || parent.round() < round.round() - rules.depth(), "parents come first");
                    note(Seen.FORK_LEFT_OUT, isPlaced && !ordered.contains(parent) && !junk.contains(parent) ? 1 : 0);
                    note(Seen.STALE_EVENT, isPlaced || junk.contains(parent) ? 0 : 1);
                }
            }
        }
        if (asksTwin) {
            assertEquals(twin.order().stream().limit(agreed.size()).toList(), agreed);
            note(Seen.EVERY_LINE_OF_THE_VOTE, twin.linesUsed.size() == Twin.Line.values().length ? 1 : 0);
        }
    }

    private static List<Event> panelOf(OrderedRound round) {
        return round.events().stream()
                .filter(event -> event.round() == round.round())
                .toList();
    }

    private void notePanelOf(OrderedRound round) {
        List<Event> panel = panelOf(round);
        assertTrue(panel.isEmpty() || panel.size() == supermajority, "a panel is ordered whole");
        boolean hasAFork = panel.stream()
                .anyMatch(member ->
                        made.stream().anyMatch(other -> other.slot().equals(member.slot()) && !other.equals(member)));
        boolean followsAPanel = round.round() > 0
                && !panelOf(agreed.get((int) round.round() - 1)).isEmpty();
        note(Seen.PANEL_ELECTED, panel.isEmpty() ? 0 : 1);
        note(Seen.PANEL_WITH_A_FORK, hasAFork ? 1 : 0);
        note(Seen.JUDGE_ALONE_AFTER_A_PANEL, panel.isEmpty() && followsAPanel ? 1 : 0);
    }

    private void note(Seen what, long times) {
        seen.merge(what, times, Long::sum);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    private Event make(int creator, long round, List<EventRef> parents) {
        Event event = Events.make(creator, round, parents, 1 + random.nextInt(1_000_000), anyTicket(creator, round));
        made.add(event);
        twin.learn(event);
        return event;
    }

    /** Genuine, forged or none, whoever the creator: safety asks nothing of tickets. */
    private Optional<DrawTicket> anyTicket(int creator, long round) {
        long keys = ticketDice.nextBoolean() ? 0 : ticketDice.nextLong();
        return ticketDice.nextDouble() < ticketShare
                ? Optional.of(Events.ticket(keys, creator, round))
                : Optional.empty();
    }

    private final class Node {
        final int creator;
        final boolean lies;
        final int face;
        final TreeMap<Long, Set<Event>> everHeld = new TreeMap<>();
        final double pruning = pick(List.of(0.03, 0.2, 0.8));
        List<Event> log = new ArrayList<>();
        Hashgraph graph;
        EventRef newestOwn;
        long nextRound;
        long certifiedRound = -1;
        boolean jumped;
        Optional<OrderedRound> forecast = Optional.empty();
        int side;

        Node(int creator, boolean lies, int face) {
            this.creator = creator;
            this.lies = lies;
            this.face = face;
            graph = new Hashgraph(rosterSize, rules);
        }

        void step() {
            if (chance(0.02)) {
                graph = new Hashgraph(rosterSize, rules);
                log = new ArrayList<>();
                certifiedRound = -1;
                nextRound = 0;
                learnOfCertificate();
            } else if (chance(pruning)) {
                learnOfCertificate();
            }
            for (int i = 0; i < syncsPerEvent; i++) {
                Node peer = pick(nodes);
                if (peer.side == side && chance(0.9)) {
                    syncFrom(peer);
                }
            }
            if (lies && chance(lying)) {
                plantJunk(pick(nodes));
            }
            create();
        }

        void learnOfCertificate() {
            long round = agreed.size() - 1 - (chance(0.7) ? 0 : random.nextInt(6));
            jumped |= round - rules.depth() > graph.decidedRound();
            graph.certifiedThrough(round);
            certifiedRound = Math.max(certifiedRound, round);
            nextRound = Math.max(nextRound, round + 1);
            takeOrdered();
        }

        void syncFrom(Node peer) {
            List<Event> news = peer.everHeld.tailMap(graph.floor()).values().stream()
                    .flatMap(Set::stream)
                    .filter(event -> graph.find(event.ref()) == null)
                    .toList();
            Events.deliverShuffled(news, random, this::offer);
        }

        Admission offer(Event event) {
            Admission expected = asksTwin ? twin.admission(event, graph) : null;
            Admission admission = graph.add(event);
            if (asksTwin) {
                assertEquals(expected, admission, event::toString);
            }
            if (admission == Admission.ADDED) {
                log.add(event);
                keep(event);
                takeOrdered();
            }
            note(Seen.WRONG_ROUND_REFUSED, admission == Admission.WRONG_ROUND ? 1 : 0);
            return admission;
        }

        /** After a power loss the events that it had admitted must decide again all that it may have signed. */
        void checkReplay() {
            var again = new Hashgraph(rosterSize, rules);
            again.certifiedThrough(certifiedRound);
            log.forEach(again::add);
            assertEquals(agreed.subList((int) certifiedRound + 1, (int) nextRound), again.takeOrdered(), "replayed");
        }

        void keep(Event event) {
            everHeld.computeIfAbsent(event.round(), _ -> new LinkedHashSet<>()).add(event);
        }

        void takeOrdered() {
            for (OrderedRound round : graph.takeOrdered()) {
                assertEquals(nextRound++, round.round(), "rounds come in turn");
                if (round.round() == agreed.size()) {
                    agreed.add(round);
                }
                note(Seen.LATE_DECISION, graph.wasDecidedLate(round.round()) ? 1 : 0);
                note(Seen.DECISION_AFTER_A_DRAW, graph.wasDrawn(round.round()) ? 1 : 0);
                assertEquals(agreed.get((int) round.round()), round, "two nodes order differently");
                note(Seen.ROUND_ORDERED_AFTER_A_JUMP, jumped ? 1 : 0);
                boolean isPanel = !panelOf(round).isEmpty();
                note(Seen.PANEL_AFTER_A_JUMP, isPanel && jumped ? 1 : 0);
                note(Seen.PANEL_DECIDED_LATE, isPanel && graph.wasDecidedLate(round.round()) ? 1 : 0);

                survivors.put(round.round(), new Survivor(log, log.size(), jumped));
                jumped = false;
                checkForecast(round);
            }
            forecast = graph.takeLikely().or(() -> forecast);
        }

        void checkForecast(OrderedRound decided) {
            forecast.filter(likely -> likely.round() == decided.round()).ifPresent(likely -> {
                boolean isRight = likely.equals(decided);
                note(Seen.RIGHT_FORECAST, isRight ? 1 : 0);
                assertTrue(isRight || hasAForkAbove(decided.round()), "a forecast was wrong, though no voter forked");
            });
        }

        void create() {
            boolean backdates = lies && chance(lying);
            long round = graph.openRound() - (backdates ? random.nextInt(3) : 0);
            boolean isTaken = newestOwn != null && newestOwn.round() >= round && !backdates;
            if (isTaken || round < (graph.floor() == 0 ? 0 : graph.floor() + 1)) {
                return;
            }
            List<EventRef> parents = chooseParents(round);
            if (lies && chance(lying)) {
                Event inAFalseRound = make(creator, Math.max(0, round + pick(List.of(-1, 1))), parents);
                junk.add(inAFalseRound.ref());
                keep(inAFalseRound);
            }
            Event event = make(creator, round, parents);
            assertEquals(Admission.ADDED, offer(event));
            newestOwn = event.ref();
            note(Seen.JUNK_NAMED_BY_AN_HONEST_NODE, !lies && parents.stream().anyMatch(junk::contains) ? 1 : 0);
        }

        /** Any fork each of enough creators in the round before, and now and then an older event. */
        List<EventRef> chooseParents(long round) {
            var chosen = new TreeMap<Integer, EventRef>();
            for (long earlier = round - 1; earlier >= graph.floor(); earlier--) {
                var held = new ArrayList<>(graph.eventsOf(earlier));
                Collections.shuffle(held, random);
                for (Event event : held) {
                    if (earlier == round - 1 ? chosen.size() < mostSources : chance(0.3)) {
                        chosen.putIfAbsent(event.creator(), event.ref());
                    }
                }
            }
            return List.copyOf(chosen.values());
        }

        /** The victim cannot tell that its sources are made up. A node with a lower floor waits for them, and for all that is built on it. */
        void plantJunk(Node victim) {
            long floor = victim.graph.floor();
            List<EventRef> madeUp = IntStream.range(0, floor == 0 ? 0 : supermajority)
                    .mapToObj(other -> Events.phantom(other, floor - 1))
                    .toList();
            junk.addAll(madeUp);
            Event event = make(creator, floor, madeUp);
            junk.add(event.ref());
            note(Seen.JUNK_ADMITTED, victim.offer(event) == Admission.ADDED ? 1 : 0);
            if (random.nextBoolean()) {
                victim.create();
            }
        }
    }
}
