# k-103: The simulator's hoards forged a probe's action

**Found by** sweeps of fresh seeds ([882](882-twenty-thousand-fresh-seeds.md)), as an action that was refused as already used, and never ordered.

**Cause.** The nodes were right. `Hoards` signed its filler as number 0 of the account after twice the people. In a small population that is a prober's, and a simulated signature can be forged.

**Fix.** The filler's account lies beyond the whole cast. No check was changed.

**Test.** `HoardsFillerTest` fails without it.
