/**
 * One roster's graph, and the events that grow it. Start at {@link Epoch}.
 *
 * <pre>
 * Own events         DoubleSignGuard, EventCreator, Tips, Gossip
 * Peers' events      EventBuffer, Orphans, Orphan, Mismatches, EarlySketches
 * Missing events     Repair, Relays, ServeQuota
 * Their signatures   Vouching, Cases
 * Liars              Budgets, Pushes, ForkDetector
 * </pre>
 */
package coop.tidewater.replica.dag;
