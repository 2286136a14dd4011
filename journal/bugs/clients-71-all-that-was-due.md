# clients-71: `mandate collect` said that all was paid by an old answer

Found by a tester, by reading. Twins: clients-34.

**How it showed.** A mandate that its first read did not show stayed unpaid, and it said "All that was due is paid".

**Cause.** It read again only after a failure.

**Fix.** It always ends with a read, which is at least as new as its receipts.

**Test.** `RepeatsTest.aCollectionAsksAtItsEndWhatIsDue`, which is the first case. It failed before the fix.

**Cost.** One more read for each payer.
