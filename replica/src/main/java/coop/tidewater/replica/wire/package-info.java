/**
 * What nodes say to each other. {@link Message} gives the meanings, and {@link MessageCodec} the kinds and fields, in
 * the encoding of docs/PROTOCOL.md, section 1.
 *
 * <p>An event usually travels as a bare {@link CompactEvent}, with a bit for each parent and one fingerprint of their
 * hashes. The receiver fills in the hashes from its own graph, and asks for them if a fork or pruning defeats that. A
 * lost packet would hold an event up for a whole round trip, so near peers exchange inventories and repair such losses
 * at once.
 *
 * <p>Each request for a block, a piece of a snapshot or a part of history gets one answer, which is empty if the peer
 * lacks the thing. No answer is owed to a peer that has more requests waiting than an honest one would.
 */
package coop.tidewater.replica.wire;
