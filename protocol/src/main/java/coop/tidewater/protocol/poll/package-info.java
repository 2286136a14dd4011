/**
 * Members' votes, which lie in the tree of a space. A {@link coop.tidewater.protocol.poll.Poll} puts a {@code Question} to a {@code Roll},
 * and counts each {@code BallotPaper}. A treasury's {@code Bylaws} let one roll elect a {@code Slate} of officers.
 */
package coop.tidewater.protocol.poll;
