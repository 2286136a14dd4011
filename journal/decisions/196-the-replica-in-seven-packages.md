# The replica in seven packages

**Problem.** `node.core` had grown to 61 files in one folder. Only a comment said which belonged together, and nothing kept any
of them from using any other.

**Options.**

1. Leave it flat. Most of its classes are then package-private, so the compiler hides them from the rest of the node.
2. Make the comment's groups into packages. Whatever crosses between two of them must be public.

**Choice.** The second. The groups were already layers, but for one constant. `ArchitectureTest` now holds their order, and hides
five of the seven from the rest of the node, as the compiler did. Parts such as `Repair`, `Gate` and `Shares` are hidden from more
code than before.

**What the first try showed.** It made twelve of `Peer`'s mutable fields public: every part had been writing its notes there. Three
were `CatchUp`'s alone, and moved into it. The rest are behind methods.

**Evidence that nothing changed.** `./commons sim --seeds 200` prints the same report at 5d1746e and, after the move, at b1c25fc, in
every count, except for its wall time.

**Left flat,** each with a map in `package-info.java`: `node.api`, `lab.sim` and `lab.bench`.
