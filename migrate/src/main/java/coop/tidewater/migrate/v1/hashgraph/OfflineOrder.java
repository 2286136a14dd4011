package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.hashgraph.store.Memo;
import coop.tidewater.migrate.v1.protocol.event.DrawTicket;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Version 1's ordering rule as a function of a set of events. */
public final class OfflineOrder {
    private OfflineOrder() {}

    /**
     * The rounds, from that one on, that the events decide. They must be valid in the roster. A decided round raises the graph's floor as
     * a certificate would, which may let more events in.
     */
    public static List<OrderedRound> of(Collection<Event> events, Hash network, Roster roster, long firstRound) {
        TicketVerifier tickets = (creator, round, ticket) -> Bls.verifies(
                List.of(roster.seat(creator).blockKey()),
                DrawTicket.message(network, roster, round),
                ticket.signature());
        var graph = new Hashgraph(roster.size(), Rules.standard(roster.size()), Memo.NONE, tickets);
        var decided = new ArrayList<OrderedRound>();
        var waiting = new ArrayList<>(events);
        waiting.sort(Comparator.comparingLong(Event::round));
        long settledRound = firstRound - 1;
        for (boolean hasMoved = true; hasMoved; ) {
            graph.certifiedThrough(settledRound);
            hasMoved = waiting.removeIf(event -> graph.add(event) == Admission.ADDED);
            for (OrderedRound round : graph.takeOrdered()) {
                decided.add(round);
                settledRound = round.round();
            }
        }
        return decided;
    }
}
