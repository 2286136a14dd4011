package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.protocol.event.Event;
import java.util.List;

/**
 * A decided round, the same at every honest node.
 *
 * @param timeMillis the median of the judges' clocks; 0 if the judges are no supermajority, since liars could set it
 * @param events those that this round orders, parents before children; none if it has no judges
 */
public record OrderedRound(long round, long timeMillis, List<Event> events) {}
