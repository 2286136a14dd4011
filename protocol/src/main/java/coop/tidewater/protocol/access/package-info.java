/**
 * Who may act for an account (docs/MEMBERS.md). {@link Access} holds its keys, its {@link Board} of guardians or officers, their
 * votes on {@link Motion}s, and its {@link Mandate}s.
 *
 * <p><b>Counting, without officers.</b> Each key and each guardian has one vote, and a new one replaces it. A motion's
 * <em>support</em> is the number of its guardians, plus one if any of the account's keys votes for it. A thief can add
 * keys, so together they count once. A motion other than a halt <em>leads</em> if no vote differs from it, and it has
 * one of the account's keys or a quorum of guardians. Otherwise it leads if its support reaches the quorum, exceeds
 * that of every other motion including a halt, and is more than half of the voters. The voters are the guardians, and
 * the owner if one of the account's keys has voted.
 *
 * <p>A motion that has led for the account's delay takes effect with no further action. An account's own key needs no
 * delay to grant or cancel a mandate, to revoke itself while there are no votes, or while it is the only key and there
 * are no guardians. Guardians have no vote on mandates. No key can be added or rotated while there are votes. A change
 * of the keys or the board ends all votes, except that officers' votes for a mandate outlast a change of the treasury's
 * keys. If revoking a guardian would leave fewer than the quorum, the others go too.
 *
 * <p><b>Locks.</b> An account is locked while it has a halt, any guardian's vote, or two votes that differ. Its keys
 * can then only vote on keys and boards. A key that the leading motion would remove can vote only on its own account,
 * and its mandates pay nothing. A frozen trustee can still vote on others' keys and boards, so that an operator can
 * silence nobody.
 *
 * <p><b>Treasuries.</b> Only officers vote. Each may back four motions at once, beside one to remove or recover a key,
 * and a motion takes effect as soon as it has a quorum. A halt, or a vote to recover, locks the treasury until it is
 * withdrawn or the others change its keys or board. An officer whose own account is locked may vote only to revoke an
 * officer who has locked the treasury.
 *
 * <p><b>A trustee's keys.</b> A trustee votes with its account's first key, or with the key that the board named while
 * it still holds that. The first key changes only by leaving. Each count drops the votes of keys that have left, since
 * those may have been a thief's. A key that its own account is about to remove gives no support, although its vote
 * still locks and opposes. A delay that ran only by such a key's vote stops at once, and starts anew if the key is kept
 * after all.
 *
 * <p>The record keeps the least that was left of the delay at any stop, as its <em>pause</em>. Once no guardian's key
 * that backs the motion is locked or about to be removed, no more than that is left. So a motion against a guardian's
 * key that is given up costs the ward only the time that it stood. A pause is forgotten when a count drops a vote, or
 * finds that the motion would not lead even with every key's support. It never counts for another motion. To find these
 * delays, a guardian's record lists the accounts on which it backs a motion, up to 32 for each key and 288 in all. A
 * halt needs no place there.
 *
 * <p><b>Why mandates and offices may outlive a key.</b> Whoever can grant a mandate can also add a key, which is worth
 * more. The owner's remedy for both is to keep only one key, after which no other key's mandate pays until the owner
 * confirms it. A treasury's approval fixes every payee and amount, so the device that sends it chooses only the day. A
 * trustee's vote passes to another key only by the old key's signature, or after a delay in which any key or guardian
 * can object.
 */
package coop.tidewater.protocol.access;
