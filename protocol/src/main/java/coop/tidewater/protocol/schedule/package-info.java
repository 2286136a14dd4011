/**
 * Payments on a date, payments that happen together, and credits that are held.
 *
 * <p>These are the exact rules. docs/MEMBERS.md has the limits, and what breaks one is malformed. docs/PROTOCOL.md has the formats.
 *
 * <ul>
 *   <li>Propose (one of its payers, its <em>owner</em>. For a treasury, one officer or its own key): It binds nobody. Its first day must
 *       not be past. It takes the owner's room, and its rows count against the allowance of whoever signs. An owner has one schedule of
 *       each name, and every payer sees all its rows.
 *   <li>Approve (each payer. For a treasury, the quorum): It covers just those rows and days, and reserves no credits. It takes one of
 *       the account's 16 mandates, under the schedule's name.
 *   <li>Send (anybody who has its rows): From the start of its first day to the end of its last, in UTC. Every payer must have approved,
 *       and be neither frozen nor locked. A refusal changes nothing, so it can be sent again.
 *   <li>Cancel (any payer that is neither frozen nor locked. For a treasury one officer, even while the treasury is locked. After the
 *       last day, anybody): It ends the schedule with every approval and vote. What is paid or held stays so.
 * </ul>
 *
 * <p>A row pays a debt by name as in any run. In a list of up to 64 rows, one that a run would skip stops them all. The command and the
 * mirror send a longer list only while the payer can pay all that is left.
 *
 * <p>A member's approval counts only while the key that gave it stays, so approve again after you replace that key. A treasury's outlasts
 * changes of keys and officers, but not an election. {@code mandate cancel} takes back one payer's approval, and closing the account does
 * too. Each payer's run of that name is bound to the schedule's id.
 *
 * <p>Operation 107 gives the first of these that applies: <em>already paid</em> or <em>no such schedule</em> unless the batch is stored;
 * <em>lapsed</em>; <em>too early</em>; <em>not approved</em>; for each payer, <em>payer locked</em> or <em>run differs</em>; <em>run
 * differs</em> if an escrow has a held row's key; for each payer, <em>not approved</em> (too few credits), <em>row refused</em> or
 * <em>payer short</em>; <em>over budget</em>.
 *
 * <p>A schedule's last day can be no later than that of its holds. Whoever decides on held credits must be neither frozen nor locked, and
 * a closed account still receives them. Operation 108 gets <em>no such escrow</em> unless the {@code Escrow} is just as it is stored, and
 * <em>lapsed</em> for what the last day has ended. Lines name the other side as counterparty, and statements add {@code (held)},
 * {@code (released)} or {@code (returned)} to the reference. The balances and what is held add up to the supply.
 */
package coop.tidewater.protocol.schedule;
