# promises-8: while no archive answered, a resubmitted action got neither its receipt nor a proof

Found by the check from outside. For ten minutes after a snapshot a node said `outcome-unknown` of any used number whose receipt it lacked, even if the block was released and on no node.

**Fix.** If no archive tells who used the number, the node says "ask another" only while it is still fetching skipped blocks (storage-1). After that it gives the proof of *closed*, as a node does that has dropped the block.
*Closed* has never meant "not applied", and a client must still ask others.

**Tests.** `ArchiveReadsTest.aNodeThatSkippedAnActionsBlock...`, and `anArchiveThatHangsHoldsUpOnlyTheFirstOfALineOfResubmissions`, which is also the test that commit 4c1a18c3 lacked. It times out without that commit's rule.

**Rerun.** `outside.js run --seed 9013 --nodes 4 --seconds 25 --rate 300 --trial resubmit` kept every promise. It also showed a fault of the fix's first form: with a slow but working archive, 19 of 20 actions
had waited too long for their turn, and got the proof where they used to get the receipt. Now one that has waited too long gets the proof only if the archives have failed meanwhile, and is otherwise told to ask again. That run was not repeated.

**Cost.** None in format.
