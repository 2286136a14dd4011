/**
 * Blocks, their headers and their certificates.
 *
 * <p>docs/PROTOCOL.md has what a client needs of them. An auditor also needs the rest of a block's body. Its actions are in order of
 * position, without the payments, and posts are bare. A block holds at most 32 MiB of actions, 2,048 erasures and 2,048 recounts of
 * guardians' votes.
 *
 * <pre>{@code
 * Hold     = seatId, period, edition, digest:Hash, shards, position, lostTexts:list<gap, count>, isFinal:flag
 * Evidence = 3 0xf0 epoch creator SignedEvent SignedEvent (a fork) | 4 SignedEvent index leaves path:list<Hash> wasWholePost:flag item:bytes (a forgery)
 * SignedEvent = epoch, epochId:Hash, creator, round, index, parentsHash:Hash, time, ticket:optional<BlsSignature>, payloadHash:Hash, Signature
 * }</pre>
 *
 * <ul>
 *   <li>{@code bodyHash} is H(body), but for the signatures of forgeries.
 *   <li>An event's signature is over H({@code "commons/event/2"} ‖ network id ‖ the preceding fields). Version 1's blocks have the
 *       evidence kinds 1 and 2 instead, whose events lack {@code epochId} and use {@code "commons/event/1"}.
 *   <li>{@code payloadHash} is the Merkle root of the event's items, each prefixed by its length. A whole post counts in its bare form,
 *       with a zero byte before the length. Everything after the first item of under 64 bytes is one leaf.
 *   <li>A forgery shows the event's first invalid item and its path. A post is shown bare, which may exceed an item's size limit by up to
 *       a hash. It is invalid if it was bare in the event, is malformed or is wrongly signed. For {@code bodyHash}, each forgery's
 *       {@code Signature} counts as 64 zero bytes, because nodes may hold different valid ones.
 *   <li>{@code creator} is an index into a roster. A fork's own {@code epoch} and {@code creator} name the accused in the block's roster.
 *       Its two events are for one slot and one epoch id, which may be an earlier one since the last restart.
 *   <li>Under version 3 a restart block also adds 1,000 closed and frozen accounts of account 0's co-op, whose key is all zeros. They are
 *       on no list, use no quota, and take neither rows nor issues.
 *   <li>Under version 4 it raises the series of accounts by {@code 22,000 + x mod 9,900,000}, where x is the first 8 bytes of its
 *       {@code eventsHash}, signed and high one first. The summary leaves out a series that ended unused.
 *   <li>A block that follows a stall adds that whole gap to the sum of the stalls before its actions. Block 1 follows none. If nothing
 *       else in such a block takes a position, a ruling that names nobody does.
 *   <li>A block without positions can change only the records of history's periods, and with them the state root.
 * </ul>
 */
package coop.tidewater.protocol.block;
