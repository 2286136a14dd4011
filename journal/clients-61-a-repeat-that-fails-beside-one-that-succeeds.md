# clients-61: a repeat that failed beside one that succeeded advises a repeat that pays again

Open. Found by a tester, in the fix of clients-2, on real nodes.

**How it shows.** In a stall a payment times out, and two repeats overlap. One times out too, and says to repeat the command. The other gets the receipt. The advised repeat makes a second payment.

**Cause.** `Sending.send` removes the pending file at the first receipt, though another command has failed on it meanwhile.

**Left to try.** A command that fails leaves a mark, and writes the file again if it is gone. One that succeeds leaves the file if a mark has come since it began. Nothing has been tried. clients-61 to clients-63 pull against each other, and are best decided together.

**Test.** `RepeatsTest.andThoughOneOfThemFailsAndIsRepeatedAsItAdvises`, expected to fail.
