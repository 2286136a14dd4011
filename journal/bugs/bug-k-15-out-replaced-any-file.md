# k-15: `--out` and `--receipt` replaced any file

**Found by** a tester of a newcomer's slips ([875](../decisions/875-a-first-day-with-the-manual.md)). `statement alice --out wages.csv` destroyed the pay sheet.

**Cause.** Only key files were spared.

**Fix.** A command replaces only an empty file, or one that begins as its own output does. It looks before it signs anything. Refusing every file that exists would have been simpler, but would break each job that saves to one name every night.

**Test.** `SlipsTest.aFileIsReplacedOnlyByOneOfItsKind`, seen to fail. `OutputTest`'s file behind a symbolic link now begins like a statement.
