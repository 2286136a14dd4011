package coop.tidewater.hashgraph;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.tidewater.hashgraph.store.Memo;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A graph in which each creator makes two events a round: its witness, and a <em>second</em> that endorses others'
 * witnesses. A schedule says who hears whom in time. The seed picks the clocks, and so the coins, and the tickets.
 */
final class LockStep {
    final int size;
    final int supermajority;
    final Rules rules;
    final Hashgraph graph;
    final List<Event> made = new ArrayList<>();
    final Random random;
    final TicketVerifier verifier;
    Event[] witnesses;
    private final long seed;
    private final Map<Integer, DrawTicket> forged = new HashMap<>();

    LockStep(int size, Rules rules, long seed) {
        this.size = size;
        this.supermajority = Rules.supermajorityOf(size);
        this.rules = rules;
        this.seed = seed;
        this.random = new Random(seed * 7919);
        this.verifier = Events.ticketsOf(seed);
        this.graph = emptyGraph();
        this.witnesses = all(creator -> add(witness(creator, 0, List.of())));
    }

    Hashgraph emptyGraph() {
        return new Hashgraph(size, rules, Memo.NONE, verifier);
    }

    long round() {
        return witnesses[0].round();
    }

    Event[] all(IntFunction<Event> byCreator) {
        return IntStream.range(0, size).mapToObj(byCreator).toArray(Event[]::new);
    }

    /** It names the creator's own witness, and those that it has heard. */
    Event second(int creator, IntPredicate hears) {
        return add(Events.make(creator, round(), heard(creator, witnesses, hears), 0));
    }

    /** Not yet added. It has a ticket if an honest node's would. */
    Event witness(int creator, long round, List<EventRef> parents) {
        Optional<DrawTicket> ticket = graph.needsTicket(new Slot(creator, round, 0))
                ? Optional.of(forged.getOrDefault(creator, ticketOf(creator, round)))
                : Optional.empty();
        return Events.make(creator, round, parents, random.nextInt(1 << 30), ticket);
    }

    /** Each creator's next witness names its own second, and those that it has heard. */
    void advance(Event[] seconds, IntFunction<IntPredicate> hears) {
        long next = round() + 1;
        witnesses = all(creator -> add(witness(creator, next, heard(creator, seconds, hears.apply(creator)))));
    }

    void advanceInPeace(int rounds) {
        for (int left = rounds; left > 0; left--) {
            advance(all(creator -> second(creator, _ -> true)), _ -> _ -> true);
        }
    }

    /** From now on these creators show this ticket in place of their own. */
    void forge(IntPredicate creators, DrawTicket ticket) {
        IntStream.range(0, size).filter(creators).forEach(creator -> forged.put(creator, ticket));
    }

    DrawTicket ticketOf(int creator, long round) {
        return Events.ticket(seed, creator, round);
    }

    /** Of these creators, the one with the lowest ticket for a round. */
    int luckiest(long round, IntPredicate among) {
        return IntStream.range(0, size)
                .filter(among)
                .boxed()
                .min(Comparator.comparing(creator -> ticketOf(creator, round).lot()))
                .orElseThrow();
    }

    Event add(Event event) {
        assertEquals(Admission.ADDED, graph.add(event), event::toString);
        made.add(event);
        return event;
    }

    static List<EventRef> heard(int creator, Event[] events, IntPredicate hears) {
        return Arrays.stream(events)
                .filter(event -> event.creator() == creator || hears.test(event.creator()))
                .map(Event::ref)
                .toList();
    }

    /** Gives a node all the events that it lacks and can take, in an order of its own. */
    Hashgraph showAllTo(Hashgraph node) {
        var events = new ArrayList<>(made);
        Collections.shuffle(events, random);
        events.sort(Comparator.comparingLong(Event::round)
                .thenComparingInt(event -> event.slot().index()));
        events.forEach(node::add);
        return node;
    }
}
