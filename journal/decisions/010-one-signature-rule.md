# One signature rule, at the speed of the fastest library

**The problem.** Every node checks every action: 40,000 Ed25519 signatures a second at the peak, its largest cost. And
libraries disagree on signatures at the edges, where one disagreement forks the state.

**The options.** Microseconds on one core of the development machine: 4,000 keys, messages of 100 bytes, the best of six
passes of a plain loop. The loop was a throwaway, not JMH, and is not in the repository.

| | |
|---|---|
| BouncyCastle alone | 78.9 |
| Corretto, with the key already parsed | 34.6 |
| parsing a key for Corretto | 0.6 |
| **the rule: byte checks, then Corretto, then BouncyCastle if Corretto says no** | **36.0** |
| the rule, on a bad signature | 115.2 |
| signing: Corretto / BouncyCastle | 9.0 / 35.7 |
| a key from its seed / that and a first signature | 26.1 / 44.4 |

**The choice.** The rule. It is within 4% of Corretto at its best, and gives the same verdicts where Corretto does not
load. Corretto's equation has no cofactor, so its yes implies the rule's yes, and only its no needs a second opinion.
`Ed25519RuleTest` compares both paths with the rule written out in schoolbook arithmetic: on Wycheproof, on speccheck, on
all 64 mixes of torsion in the key and in R, and on every spelling of the small points.

**A wrong guess.** Parsing the key, which each action carries, looked like it would need a cache. It costs 0.6 µs, so
there is none. BLS keys do have one.

**What remains.** A bad signature costs three times a good one. Inside an event that gets its creator suspended. But a
signer can also make *valid* signatures with torsion, which take the slow path on every node and convict nobody. An entry
node could refuse those; none does yet, and a lying node would not. No batch verifier for Java was found, and writing one
would be writing a primitive.
