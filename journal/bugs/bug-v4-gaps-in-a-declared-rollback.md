# Four gaps in the note of a declared rollback

**Found by** reading who else believes `*.signed`, after [`--restored` came to be noted beside the key](bug-returns-2-a-declared-rollback-forgotten.md). Two of its readers overlooked the note, one start left none, and it held for one key only.
In each case the node took its disk for the original, and so could have signed a round twice.

| Gap | Fix | Test, which failed before |
|---|---|---|
| A rescue took the old file's word that the key had never run beyond the epoch. A liar who planned an earlier rescue's restart again thus had the node declared new, in an epoch in which it had signed, and the note deleted | A file in doubt shows nothing, as a lost one. The node still begins at once if it has endorsed the restart's first plan | `RescuePlansTest.norDoesOneWhoseMachineWasPutBackAndDeclared` |
| A data folder whose last signature is in version 1's log passed for current | The note counts there too | `Version1DataTest.soDoesOneThatIsPutOnAMachineThatWasDeclaredRestored` |
| If the key's folder took no new file, the start failed before the data folder had its note, with only the file's name for an error. A second start without the option then knew nothing | The data folder is marked first, and the error says what could not be done | `SetupTest.aRollbackThatCannotBeNotedBesideTheKeyIsStillNotedWithTheData` |
| The note is of one key. After a second restore of the data folder, a node that changed over to newer keys had no note at all. Found by reading, and not staged | A start that finds the note marks the data folder again | `SetupTest.aRollbackThatIsNotedBesideTheKeyIsNotedInTheNextDataFolderToo` |

The trial `rollback-in-a-stall` and `seat-back.js` could also read the note in place of `*.signed`. Both now ask the `Machine`.
