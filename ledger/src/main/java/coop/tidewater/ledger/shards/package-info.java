/**
 * Bytes spread over the seats, so that the honest ones of any supermajority can rebuild those.
 *
 * <pre>
 * The code   ErasureCode, which computes on Symbols in a GaloisField
 * Writing    StripeEncoder gives a Stripe, which commits to every Shard, in a StripeLayout
 * Reading    a StripeReader takes Cells from anyone, checks each, and gives the bytes
 *            a MixedStripe decodes cells of several versions of a stripe together
 * Erasing    ShardRemains are the Cells of a Shard that tell nothing of an erased text
 * </pre>
 */
package coop.tidewater.ledger.shards;
