# Signatures are checked in batches

**The problem.** On the busiest node of 300 at the peak, Ed25519 took 1.3 of 2.7 cores: others' actions 0.86, clients' 0.28, events 0.17. The fastest library takes 49 µs for one, and none for Java checks a batch. So we wrote that, on the Vector API. It only verifies.

## The arithmetic

Prototype figures, real, on a crowded 2.6 GHz Xeon; µs a signature, all keys different, medians of 21 passes. The library took 49.

| Batch | 8 | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|
| 12 doubles, 8 lanes. **Kept** | 22.4 | 20.6 | 11.7 | 9.3 | 8.2 |
| The same on AVX2 | 49.7 | 33.8 | 20.5 | 15.6 | 13.6 |
| Five longs, no vectors. Dropped | 74.6 | 54.4 | 39.3 | 33.4 | 27.8 |

The limit of the method is 4.7 µs, estimated from 0.193 ns for a fused multiply-add. Java cannot reach the 52-bit integer multiplier.

| Also tried | Result |
|---|---|
| Limbs of 32-bit integers | a product takes 86 ns for 41 |
| A product written out flat | the JIT spills: 59 to 68 ns. A Horner loop has 41 |
| The Vector API's gather | six in a method are boxed. Plain copies are as fast |
| Tables for the roster's 300 keys | 18.0 µs for 22.4 in eights, and 8 MB. Dropped |
| A second, scalar field for the last 256 doublings | saves an estimated 55 µs a batch, for 160 more lines to review. Dropped |

## What keeps it right

- The prototype's generator estimated the columns and assumed a slack for the carries. `KernelsTest` instead compiles the generated source against a class of bounds, and runs the curve's formulas on a field that counts looseness. So the proof is about the code that ships.
- `lab/signatures` found no difference in 19.9 million signatures on 8 lanes, 15.7 million on 4 and 11.5 million on 2, of which an eighth were edge cases. The first 3 million were the same at each width. ARM is untried.
- Of eight planted bugs, seven were caught at once. The eighth, two doublings for the cofactor's three, is no bug: x is 0 also at the point of order two. With one doubling it is caught.
- A wrong refusal would convict an honest node, so the library confirms each. Asking both libraries, as the rule does, would make a flood of forgeries dearer than before. Only the cofactored one is asked, whose word is final anyway.
- One forgery wastes a joint equation. Halving a failed batch helps against one, and costs more against many. Instead a joint equation is tried only while savings would pay for it. At first all that the lanes saved could be risked again, and one forgery in every 16 then held the cost at the library's (77 µs against 69, on a noisy machine). Now an eighth can.

## Loading the module

`--add-modules jdk.incubator.vector` makes the JVM print a warning before every command and in every node's log, and no option silences it. Filtering stderr would put a second process in the way of the log. `VectorModule` loads it at run time by the JDK's internal `Modules.loadModule`. If a later JDK removes that, the node says so and uses the library, and `--add-modules` still works.

## Gathering

An event of 300 nodes holds a dozen actions, and a member's connection one.

- **Others' actions** gather for 9 ms at most, or until there are 128. Vouches wait for the next own event anyway, and the applier never waits: it does what it needs itself.
- **Events** are checked at the end of each pass over the sockets, and **clients' actions** when no connection's turn is left to begin. Neither adds a timer.
