/**
 * What the operators decide together, convictions, and the sealing of history.
 *
 * <p>These are the exact rules. docs/PROTOCOL.md has the formats.
 *
 * <p>A bundle issues credits at most once, and admits, removes or replaces a seat at most once. Each change is checked against what the
 * earlier ones leave, and the first refusal refuses all. Before its deadline an upgrade takes nine tenths of the seats, rounded up. A
 * version never goes back. Change 23 gets <em>another epoch</em> unless it names the last restart block.
 *
 * <p>On a proposal of only changes 6 to 8, a seat that is neither an approver nor an objector counts if its holder is an approver, and
 * {@code waitSeconds} of running time have passed since both {@code namedTime} and any time in {@code approvals}. Of n seats, at most
 * {@code (n - 1) div 3} count through one holder. Operation 50 makes a seat an objector.
 *
 * <p>In operation 113, neither key is seated, the operator's is unchanged, and the address is as for operation 51. A convicted seat needs
 * an open {@code reprieve}, and any other must have reached {@code nextKeysTime}. <em>Possession unproved</em> uses those up too. It is
 * <em>too soon</em> within a minute of {@code lastSuspensionTime}, which it sets, unless the block ends the epoch anyway. That block's
 * evidence against the old node key convicts the new one too, and a forgery ends a {@code reprieve}. Removing a seat that was convicted
 * and has left succeeds, and ends its {@code reprieve}.
 */
package coop.tidewater.ledger.rules.governance;
