/**
 * A period of history as stripes, and a seat's shards of them on its disk (docs/ARCHITECTURE.md).
 *
 * <pre>
 * What      Contents, whose hash the seats agree on: a ShardPlacement, and a Section of each kind, with its stripes' roots and its index
 * Formats   BlockBundles, PostBundles, and the LineStream
 * Writing   a PeriodCoder takes a WholeCopy through SectionWriters onto the ShardShelf
 * Reading   SealedHistory reads ranges through Stripes, which asks ShardQuestions of the Seats
 * Recovery  a BorrowedCopy of a doubted period comes from peers' whole copies, or from the Remnants of any editions
 * </pre>
 */
package coop.tidewater.ledger.history;
