/**
 * Events in, ordered rounds out, with no sockets, files, clocks or threads. {@link Hashgraph} is the way in. The rule is
 * the five classes below, best read in this order beside docs/ORDER.md and the paper, SWIRLDS-TR-2016-01.
 *
 * <pre>
 * Ancestry    see, strongly see
 * Division    divideRounds
 * Election    decideFame, with a Draw for an election that stays open
 * Ordering    findOrder
 * Consensus   the loop around the last two, and pruning
 * </pre>
 *
 * <p>They work on two kinds of table, which can be taken on trust at a first reading: {@code view} is what an event has
 * seen, as rows of bits, and {@code store} is where a node keeps its events.
 */
package coop.tidewater.hashgraph;
