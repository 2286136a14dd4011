# k-48: 99 forkers with full allowances stop receipts for about 40 s

Open. **Found by** calculation ([620](620-one-allowance-against-hoards.md)).

**Cause.** Each of 200 honest peers can be led to build on a fork of each of 99 liars, and every node must then fetch them all. An allowance must hold one longest event, so that is 0.9 GB for each link. The forkers then lose their seats.

**No fix was built.** The allowance cannot shrink without a shorter longest post. It needs forks to be taken without their payloads, which [620](620-one-allowance-against-hoards.md) describes. That would also take the same 0.9 GB off [k-64](bug-k-64-what-liars-can-make-a-node-hold.md).

**Test.** `WorstCaseForksTest.andAmong300`, expected to fail. It repeats the calculation from the limits.
