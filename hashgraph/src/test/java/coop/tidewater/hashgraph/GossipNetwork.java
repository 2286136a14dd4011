package coop.tidewater.hashgraph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.tidewater.hashgraph.store.Memo;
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

/**
 * A hostile network of graphs, from a seed. Nodes are cut off, prune at different times, jump ahead and lose all their
 * events. Each liar runs two nodes under one name, and also backdates, declares false rounds, names parents that do not
 * exist, and plants junk at one node's floor. A round counts as certified once any one node has ordered it.
 *
 * <p>Half of the nodes decide early. It checks that all nodes order alike and, if asked, that each answer of each node is the {@link Twin}'s.
 */
final class GossipNetwork {
    enum Seen {
        ORDERED_ROUND,
        ROUND_ORDERED_AFTER_A_JUMP,
        FORK_ORDERED,
        BOTH_FORKS_FAMOUS,
        JUNK_ADMITTED,
        JUNK_NAMED_BY_AN_HONEST_NODE,
        WRONG_ROUND_REFUSED,
        STALE_EVENT,
        COIN_FLIP,
        DRAW_WON_BY_TICKET,
        DRAW_WON_BY_DEFAULT,
        EARLY_VERDICT_CONFIRMED
    }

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
    private final Twin twin;
    private final List<Node> nodes = new ArrayList<>();
    private final Set<EventRef> junk = new HashSet<>();
    private final Set<Long> decidedEarly = new HashSet<>();
    private final int parentsPerEvent;
    private final int syncsPerEvent;
    private final double lying;

    GossipNetwork(long seed, int rosterSize, boolean asksTwin) {
        this.random = new Random(seed * 7919);
        this.ticketDice = new Random(~seed * 7919);
        this.ticketShare = ticketDice.nextDouble();
        this.rosterSize = rosterSize;
        this.asksTwin = asksTwin;
        rules = new Rules(1 + random.nextInt(4), 3 + random.nextInt(2), pick(List.of(Judges.values())))
                .withFrequentDraws();
        twin = new Twin(rosterSize, rules.withEarlyDecisions(true));
        parentsPerEvent = rosterSize <= 10 && random.nextBoolean() ? 1 + random.nextInt(2) : rosterSize;
        syncsPerEvent = 1 + random.nextInt(3);
        lying = pick(List.of(0.0, 0.1, 0.4));
        var creators = new ArrayList<Integer>();
        for (int creator = 0; creator < rosterSize; creator++) {
            creators.add(creator);
        }
        Collections.shuffle(creators, random);
        var shared = new Memo();
        for (int i = 0; i < rosterSize; i++) {
            boolean lies = i < (rosterSize - 1) / 3;
            for (int face = 0; face < (lies ? 2 : 1); face++) {
                nodes.add(new Node(creators.get(i), lies, face, random.nextBoolean() ? shared : Memo.NONE));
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
            pick(nodes).step();
        }
        checkHistory();
        nodes.forEach(Node::checkReplay);
        return this;
    }

    private void checkHistory() {
        var ordered = new HashSet<EventRef>();
        var slots = new HashSet<Long>();
        for (OrderedRound round : agreed) {
            note(Seen.ORDERED_ROUND, 1);
            for (Event event : round.events()) {
                assertTrue(ordered.add(event.ref()), "ordered once");
                note(Seen.FORK_ORDERED, slots.add(event.ref().packedSlot()) ? 0 : 1);
                for (EventRef parent : event.parents()) {
                    assertTrue(ordered.contains(parent) || parent.round() < round.round() - rules.depth(), "parents");
                    note(Seen.STALE_EVENT, ordered.contains(parent) || junk.contains(parent) ? 0 : 1);
                }
            }
        }
        if (asksTwin) {
            assertEquals(twin.order().stream().limit(agreed.size()).toList(), agreed);
            note(Seen.COIN_FLIP, twin.coinFlips);
            note(Seen.DRAW_WON_BY_TICKET, twin.drawsWonByTicket);
            note(Seen.DRAW_WON_BY_DEFAULT, twin.drawsWonByDefault);
            note(Seen.BOTH_FORKS_FAMOUS, twin.famousForks);
        }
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
        final Memo memo;
        final TreeMap<Long, Set<Event>> everHeld = new TreeMap<>();
        final double pruning = pick(List.of(0.03, 0.2, 0.8));
        final Rules ownRules;
        final List<Event> log = new ArrayList<>();
        Hashgraph graph;
        EventRef newestOwn;
        long nextRound;
        long certifiedRound = -1;
        boolean jumped;
        int side;

        Node(int creator, boolean lies, int face, Memo memo) {
            this.creator = creator;
            this.lies = lies;
            this.face = face;
            this.memo = memo;
            this.ownRules = rules.withEarlyDecisions(ticketDice.nextBoolean());
            graph = new Hashgraph(rosterSize, ownRules, memo, Events.TICKETS);
        }

        void step() {
            if (chance(0.02)) {
                graph = new Hashgraph(rosterSize, ownRules, memo, Events.TICKETS);
                log.clear();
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
            var again = new Hashgraph(rosterSize, ownRules, Memo.NONE, Events.TICKETS);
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
                    if (graph.highestRound() < round.round() + 2) {
                        decidedEarly.add(round.round());
                    }
                } else if (!ownRules.decidesEarly() && decidedEarly.remove(round.round())) {
                    note(Seen.EARLY_VERDICT_CONFIRMED, 1);
                }
                assertEquals(agreed.get((int) round.round()), round, "two nodes order differently");
                note(Seen.ROUND_ORDERED_AFTER_A_JUMP, jumped ? 1 : 0);
                jumped = false;
            }
        }

        void create() {
            TreeMap<Integer, EventRef> chosen = chooseParents(graph, lies && chance(lying));
            if (newestOwn != null && !(lies && chance(lying))) {
                chosen.put(creator, newestOwn);
            }
            List<EventRef> parents = Events.inOrder(creator, chosen.values());
            if (parents.stream().anyMatch(parent -> parent.round() >= graph.floor() && graph.find(parent) == null)) {
                return;
            }
            Draft draft = graph.draft(creator, parents);
            if (draft.round() < graph.floor()) {
                return;
            }
            if (asksTwin) {
                assertEquals(twin.draft(creator, parents, graph.floor()), draft);
            }
            if (lies && chance(lying)) {
                declareFalseRound(parents, draft);
            }
            Event event = make(creator, draft.round(), parents);
            assertEquals(Admission.ADDED, offer(event));
            newestOwn = event.ref();
            note(Seen.JUNK_NAMED_BY_AN_HONEST_NODE, !lies && parents.stream().anyMatch(junk::contains) ? 1 : 0);
        }

        /** One event each of some creators: mostly their newest, or any at all when backdating. */
        TreeMap<Integer, EventRef> chooseParents(Hashgraph from, boolean backdates) {
            var held = new ArrayList<Event>();
            for (long round = from.floor(); round <= from.highestRound(); round++) {
                held.addAll(from.eventsOf(round));
            }
            var chosen = new TreeMap<Integer, EventRef>();
            (backdates ? held.subList(0, random.nextInt(held.size() + 1)) : held)
                    .forEach(event -> chosen.put(event.creator(), event.ref()));
            while (chosen.size() > parentsPerEvent) {
                chosen.remove(random.nextInt(rosterSize));
            }
            if (!held.isEmpty() && chance(0.2)) {
                Event any = pick(held);
                chosen.put(any.creator(), any.ref());
            }
            return chosen;
        }

        void declareFalseRound(List<EventRef> parents, Draft draft) {
            long highest = parents.stream().mapToLong(EventRef::round).max().orElse(0);
            Event event = make(creator, draft.round() > highest ? highest : highest + 1, parents);
            junk.add(event.ref());
            keep(event);
        }

        /** The victim cannot check it. A node with a lower floor can, and parks it and all that is built on it. */
        void plantJunk(Node victim) {
            long floor = victim.graph.floor();
            TreeMap<Integer, EventRef> chosen = chooseParents(victim.graph, true);
            chosen.values().removeIf(parent -> parent.round() > floor);
            if (floor > 0 && random.nextBoolean()) {
                int other = random.nextInt(rosterSize);
                chosen.put(other, Events.phantom(other, floor - 1));
                junk.add(chosen.get(other));
            }
            Event event = make(creator, floor, List.copyOf(chosen.values()));
            junk.add(event.ref());
            note(Seen.JUNK_ADMITTED, victim.offer(event) == Admission.ADDED ? 1 : 0);
            if (random.nextBoolean()) {
                victim.create();
            }
        }
    }
}
