package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.hashgraph.store.Rounds;
import coop.tidewater.migrate.v1.hashgraph.store.Vertex;
import coop.tidewater.migrate.v1.hashgraph.view.Witnesses;
import coop.tidewater.migrate.v1.protocol.event.DrawTicket;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.protocol.crypto.Hash;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Whose votes a voter copies in a draw round: of the witnesses that it endorses in the round before its own, the one
 * with the lowest genuine ticket. Any choice among them would be safe, as long as every node makes the same for one
 * voter. The tickets are for progress: they make voters choose alike, and keep liars from knowing whom beforehand.
 */
final class Draw {
    private final Rounds rounds;
    private final TicketVerifier verifier;
    private final Map<Vertex, Hash> lots = new HashMap<>();

    /** A check takes a millisecond, so only a ticket that would win gets one, and only once. */
    private final Map<Vertex, Boolean> checked = new HashMap<>();

    Draw(Rounds rounds, TicketVerifier verifier) {
        this.rounds = rounds;
        this.verifier = verifier;
    }

    /** Witnesses without a genuine ticket come last. They, and equal tickets, go by creator. */
    Vertex winnerAmong(Witnesses endorsed, long round) {
        List<Vertex> entrants = endorsed.creators().stream()
                .mapToObj(creator -> rounds.get(round).witness(creator, endorsed.forkNumberOf(creator)))
                .map(witness -> Invariant.H3.require(witness, round))
                .toList();
        return entrants.stream()
                .filter(witness -> witness.event().ticket().isPresent())
                .sorted(Comparator.comparing(this::lotOf))
                .filter(this::hasGenuineTicket)
                .findFirst()
                .orElse(entrants.getFirst());
    }

    private Hash lotOf(Vertex witness) {
        return lots.computeIfAbsent(witness, _ -> ticketOf(witness).lot());
    }

    private boolean hasGenuineTicket(Vertex witness) {
        Event event = witness.event();
        return checked.computeIfAbsent(
                witness, _ -> verifier.isGenuine(event.creator(), event.round(), ticketOf(witness)));
    }

    private static DrawTicket ticketOf(Vertex witness) {
        return witness.event().ticket().orElseThrow();
    }
}
