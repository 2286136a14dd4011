/**
 * Members' votes, which lie in the tree of a space. A {@link coop.tidewater.protocol.poll.Poll} puts a {@code Question} to a {@code Roll},
 * and counts each {@code BallotPaper}. A treasury's {@code Bylaws} let one roll elect a {@code Slate} of officers.
 *
 * <p>These are the exact rules. docs/PROTOCOL.md has the formats.
 *
 * <p>A ballot counts if its block's time is before the close. It replaces the voter's earlier one only if it names that one's mark, and
 * otherwise gets <em>already voted</em>. While a poll that version 4 opened is open, its convener's same {@code Question} in that space
 * gets <em>already open</em>.
 *
 * <p>A quorum of officers adopts the first bylaws. For any others, or for none, it gets <em>approved</em>, and the last of them convenes
 * a poll: of the present roll, as long as an election, and without a quorum. The outcome's {@code created} names it as a {@code term}
 * does, and it is chained in that space. That amendment replaces any earlier one. Its {@code dueTime} is its close, or the end of the
 * seating of each election that was called before that close. For 14 days from then, one officer's same operation is <em>done</em>,
 * unless the poll has more votes against than for. Earlier it has the same outcome as at first, and is only chained.
 *
 * <p>A vote for the bylaws in force is <em>done</em> and is not kept. When others are carried, all votes on bylaws end. While there are
 * bylaws, a vote for a board that is not of officers gets <em>bylaws stand</em>. Ended bylaws hold their memory until no election can be
 * seated, and then until one is cleared or any officer ends them again.
 *
 * <p>An election takes the next {@code turn}, and closes no sooner than {@code notBefore}, which is the close of the one before. It can
 * be seated if its turn is above {@code settled}. Seating sets {@code settled} to that turn and {@code term} to
 * {@code 2^32 × (space + 1) + poll}, and drops the amendment. An amendment does not wait for elections if the last one that was called is
 * seated.
 *
 * <p>An election from before version 4 has the turn 0. It can be seated if {@code term} is as at its call, or names an earlier one under
 * the same bylaws. If the bylaws have changed since its call, seating it restores them, and voids all that have a turn.
 *
 * <p>Seating also replaces the treasury's keys by {@code 01 00 … 00}, for which no signature holds. Until its officers recover it to
 * another, a vote for a board that is not of officers gets <em>unfit change</em>.
 *
 * <p>An election can be seated for up to 104 days after its call.
 */
package coop.tidewater.protocol.poll;
