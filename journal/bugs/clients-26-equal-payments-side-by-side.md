# clients-26: of two equal payments made side by side, one said "done" and was not made

Found by a tester. Twins: clients-2.

**How it showed.** Eight loops of the same `pay` from one folder: 200 commands exited with 0, and 198 payments were made.

**Cause.** A live command's pending file had no lock just after it was made, and just after it was settled. Another command then took it for one left behind.

**Fix.** Making a file and looking for one take turns under the wallet's lock, and whoever gets a file's lock checks that the file is still there.

**Test.** `WalletTest.anActionWhoseCommandIsAtWorkIsNeverTakenForOneLeftBehind`.  Its script on four real nodes now exits with 0.

**Cost.** None.

**Since then** the rule of [clients-61](clients-61-a-repeat-that-fails-beside-one-that-succeeds.md) has replaced what this says of payments, and a test of that rule the one named here.
