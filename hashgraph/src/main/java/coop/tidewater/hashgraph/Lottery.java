package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.EventHeader;

/**
 * What an event's ticket is worth. Safety asks nothing of tickets, so the graph checks none. They are for progress and fairness:
 * voters choose alike, and nobody knows whom beforehand.
 */
public final class Lottery {
    /** Each costs every node a millisecond. In one round of fifty there is none, and a made-up ticket can win. */
    private static final int LOW_TICKETS_PER_ROUND = 4;

    private Lottery() {}

    /** The lowest wins. An event without a ticket has the highest. */
    public static long lotOf(EventHeader event) {
        return event.ticket().isEmpty() ? Long.MAX_VALUE : lotOf(event.ticket().get());
    }

    private static long lotOf(DrawTicket ticket) {
        return ticket.lot().first() >>> 1;
    }

    /**
     * Whether the ticket is low enough to win a usual round. The event is then valid only if the ticket is genuine. That follows from
     * the event alone, so liars cannot add checks by their choice of parents, and whoever sends a forged one is lying.
     */
    public static boolean hasLowTicket(EventHeader event, int rosterSize) {
        return event.ticket().isPresent() && isLow(event.ticket().get(), rosterSize);
    }

    public static boolean isLow(DrawTicket ticket, int rosterSize) {
        return lotOf(ticket) < Long.MAX_VALUE / Math.max(rosterSize, 2 * LOW_TICKETS_PER_ROUND) * LOW_TICKETS_PER_ROUND;
    }
}
