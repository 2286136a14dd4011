/**
 * One roster's graph, as gossip grows it.
 *
 * <pre>
 * EventBuffer                  which events enter the graph, and when
 *   EventSignatures            whether they are well signed
 *   ParentResolver             which events their parents are
 *   BufferedEvents             those that wait for parents, in a SlotTable and a Rota
 *   MissingEvents              what they wait for, and who holds it
 *   ChainPulls                 how a node that is needed gets many rounds at once
 *   PullRation                 how little of that is pulled while it would not help
 *   PullBudget                 how much may be asked for in vain
 *   ForkPermits                which forks are taken, and on whose word
 *   Pushes                     whether an event came from its creator, in order
 * Tips                         each creator's newest event, and whether to build on it
 * Availability                 how much may be built on before it is confirmed: an Allowance of each creator's
 *   Backing                    which events this node backs, and which are confirmed
 * ForkSync, ForkServer         the forks that peers have built on
 * Polls, PollServer            who backs an event, where the graph cannot tell
 * Slowdown                     how fast the graph grows while no round is decided
 * ForkDetector                 what is done about a proved fork
 * Gossip                       what peers are told
 * EventServer                  what they ask for: within a ServeQuota, by Relays, or from earlier Recipients
 * NextEpochEvents              what peers send who are an epoch ahead
 * DrawTickets                  the tickets of an election that stays open
 * </pre>
 */
package coop.tidewater.replica.dag;
