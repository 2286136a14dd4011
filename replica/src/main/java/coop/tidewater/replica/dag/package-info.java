/**
 * One roster's graph, as gossip grows it.
 *
 * <pre>
 * EventBuffer                  which events enter the graph, and when
 *   BufferedEvents             those that wait for parents
 *   MissingEvents              what they wait for, and who holds it
 *   Budgets, Slowdown          who pays for an event, and how fast the graph may grow
 *   Pushes                     whether an event came from its creator, in order
 * Tips                         each creator's newest event, and whether to build on it
 * Availability                 how much may be built on before others are known to have it
 * AncestorSync, AncestorServer a stuck peer's ancestors, from the bottom up
 * ForkDetector                 what is done about a proved fork
 * Gossip, Relays, ServeQuota   what peers are told, and how much they may pull
 * NextEpochEvents              what peers send who are an epoch ahead
 * DrawTickets                  the tickets of an election that stays open
 * </pre>
 */
package coop.tidewater.replica.dag;
