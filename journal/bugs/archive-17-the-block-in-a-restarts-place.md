# archive-17: the block whose place a restart had taken was still believed

Found by a tester, by reading, as a twin of [archive-16](archive-16-attesting-to-what-a-rescue-gave-up.md).

**How it showed.** If a rescue gives up certified blocks, two headers of the restart's height have true certificates. Clients, archives, a node that read an archive and one that filled in took either. So a liar could pass the lost block off as history.

**Cause.** They rejected only greater heights. The Java client also went on believing a header that it had checked before it knew the epoch's end, and a node took an archive's proof from any height.

**Fix.** One rule, `EpochChange.admits`: a header is below its epoch's last block, or is that block. It is used by `Verifier`, before its cache, and by `OldHistory`, `Ledger.vouchesFor` and `GapFiller`. The TypeScript verifier and PROTOCOL.md have the same.

**Tests.** `RescuedArchiveTest.noBlockThatWasGivenUpIsBelievedAnyMore` and `norDoesANodeTakeOneFromAnArchive`, `GapFillerTest`, `vectors.test.ts`, and a shared vector. The first three were seen to fail with the old rule.

**Cost.** None. A receipt file of a lost block still verifies by itself, since it carries no later epoch.
