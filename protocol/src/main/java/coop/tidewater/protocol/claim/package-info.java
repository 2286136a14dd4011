/**
 * What one account owes another (docs/MEMBERS.md). A {@link coop.tidewater.protocol.claim.Claim} lies in both parties' trees, under a {@code ClaimKey}. A {@code ClaimChange}
 * makes or ends one, and ordinary payments pay it, by its name or by a {@code ClaimCode}.
 */
package coop.tidewater.protocol.claim;
