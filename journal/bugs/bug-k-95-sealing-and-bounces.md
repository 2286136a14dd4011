# k-95 and k-30: Sealing and bounces

**Found by** reading. None of these moves a credit wrongly, and no fix was built.

| What happens | Why it stays |
|---|---|
| An invoice that has ended out of its debtor's sight, or over 64 claims, stops the debtor from sealing references to that payee | The ledger cannot tell whether the sealed text is that name, so it must refuse. Passing over such invoices would let a sealed transfer pay a forgiven one, which was model-3. Listing them for the debtor would still let the payee send 65. The payer is told, and can pay without a reference. `SealedTransfersTest.aPayerCanSealWithTheNamesInItsOwnLists` is expected to fail |
| A landlord can fill a tenant's statement with bounces | Each bounce is promised its line. The tenant can cancel the mandate, and anybody can add lines by paying one credit. `OwedOrPaidTest.aMonthThatBouncesAgainAddsNoLineToTheTenantsStatement` is expected to fail |
| A landlord cannot dismiss an accepted tenant, and downloads strangers' mandates | A landlord can now [end any rent](../decisions/v4-a-rent-is-a-repeating-invoice.md). The download remains |
| k-30: a payer can send an envelope that the payee cannot open, and still prove its text | See below |

**No rule can mend k-30 with today's primitives.** In one history the payer wraps the envelope's secret for the payee's key. In another she wraps 16 other bytes. A node that could tell the two apart without that key would break the encryption. So it gives both the same verdict, unless the payer adds a zero-knowledge proof about her ciphertext. What an auditor verifies is still true: the payer committed to that text. The payee sees `(sealed)` at once.
