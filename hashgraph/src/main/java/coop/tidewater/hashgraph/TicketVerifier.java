package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.DrawTicket;

/**
 * Checks the tickets of a {@link Draw}. Votes follow from its answers, so every node must give the same ones: they may
 * depend on the arguments, the network and the epoch's roster, and on nothing else.
 */
@FunctionalInterface
public interface TicketVerifier {
    /** For a graph that is compared with no node's, or whose events carry no tickets. */
    TicketVerifier NONE = (_, _, _) -> false;

    boolean isGenuine(int creator, long round, DrawTicket ticket);
}
