# k-103: The simulator's hoards forged a probe's action

**Found by** sweeps of fresh seeds ([882](../decisions/882-twenty-thousand-fresh-seeds.md)), as an action that was refused as already used, and never ordered.

**Cause.** The nodes were right. `Hoards` signed its filler as number 0 of the account after twice the people. In a small population that is a prober's, and a simulated signature can be forged.
Seeds 3001066, 3007209, 3014808, 3016961 and 7101695 were traced at `320b110c`. In each, the refused action is a probe with the filler's account and number.

**Fix.** The filler's account lies beyond the whole cast. No check was changed.

**Test.** `HoardsFillerTest` fails without it.
