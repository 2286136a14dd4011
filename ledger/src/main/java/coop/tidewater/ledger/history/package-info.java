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
 *
 * <p>A period is <em>doubted</em> if over a third of the seats cannot read it. A seat first tries those of which it has a backup, or
 * which another seat has just coded, so periods that are lost for good hold up no other. To erase a text, the seats recode its stripe,
 * seal it again, and delete the old one. In the remains of a lost period, that also destroys the stripe's parity. Posts that could
 * still be read are kept, but it then takes more backups to bring back the others.
 */
package coop.tidewater.ledger.history;
