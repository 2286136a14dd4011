/**
 * Events in, ordered rounds out, with no sockets, files, clocks or threads. {@link Hashgraph} is the way in. The rule is
 * the six classes below, best read in this order beside docs/ORDER.md.
 *
 * <pre>
 * Lottery     what a ticket is worth, and which must be checked
 * Ancestry    an event's round, its sources and its first choice
 * FirstVote   whether that is a vote for a judge alone, or with a panel
 * Election    the votes on one round's judge
 * Ordering    the events that a judge orders, their sequence and their time
 * Consensus   the loop around the last two, and pruning
 * </pre>
 *
 * <p>{@code Rounds}, {@code Round} and {@code Vertex} are the tables in which a node keeps its events, and {@link LayeredParents} is a
 * view of them.
 */
package coop.tidewater.hashgraph;
