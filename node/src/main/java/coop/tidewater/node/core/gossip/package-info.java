/**
 * One roster's graph, and the events that grow it. Start at {@link Epoch}.
 *
 * <pre>
 * Own events         Gate, Author, Tips, Gossip
 * Peers' events      Intake, Orphans, Orphan, Mismatches, EarlySketches
 * Missing events     Repair, Relays, Rations
 * Their signatures   Vouching, Cases
 * Liars              Budgets, Pushes, Forkers
 * </pre>
 */
package coop.tidewater.node.core.gossip;
