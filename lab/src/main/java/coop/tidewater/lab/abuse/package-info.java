/**
 * A workload's abusers: clients and members who do all the harm they can, through the public API. Start at {@link Abusers}.
 *
 * <pre>
 * When, and against whom   Abusers, Campaign, Victim, ConnectionHoarder
 * Sockets and pace         Siege, Line, StreamLine, HttpLine, RawLine
 * What is sent             Tactic, UnreadBatches, Downloads, HeldConnections, ActionFlood
 * Which actions            ActionSource, Forgeries, MemberActions, Bloat, OwnAccount
 * What came of it          Deed, Harm
 * </pre>
 */
package coop.tidewater.lab.abuse;
