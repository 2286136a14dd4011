package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.protocol.event.DrawTicket;

/**
 * Checks the tickets of a {@link Draw}. Votes follow from its answers, so every node must give the same ones: they may
 * depend on the arguments, the network and the epoch's roster, and on nothing else.
 */
@FunctionalInterface
public interface TicketVerifier {

    boolean isGenuine(int creator, long round, DrawTicket ticket);
}
