# Signatures are checked by a third of the nodes, plus one

**Problem.** 40,000 signatures a second cost 1.5 to 1.9 of a node's four cores, and the test machines' tunnels take up
to 0.8 more.

- **Every node checks everything** (`checking = all`, still a setting). No Java library verifies Ed25519 in batches.
- **Sampling** is out: it can apply a bad signature.
- **Vouching.** A verdict depends on the event's bytes alone, so it needs no agreement, only one honest witness. A node
  that has checked an event says so beside its next event. With more vouchers than can be lying, the creator included, a
  node trusts the event; with fewer by the time it is ordered, it checks for itself.

Vouches are not signed and not in the graph. The link authenticates them, and each node needs only its own conviction.

**Who checks.** A fixed committee fails as soon as some of its members do: everyone then checks, late, on the receipt's
path. Instead the roster is a ring, and a node checks a creator's events unless enough of the nodes between the two have
lately vouched for them. Dead, slow and silent vouchers are all replaced by that one rule.

| `./commons sim --nodes 300` | Checked early | Checked late | Trusted |
|---|---|---|---|
| `peak` | 39.8% | 23 items of 385 million | 60.2% |
| `third-down` (and the return) | 59.2% | 0.7% | 40.1% |

Vouches cost 3.8 Mbit/s a node, which raised the bytes received per action byte from 1.30 to 1.39. The processor time on
a real node, both ways, is in docs/BENCHMARKS.md under "One node of 300".

**What liars can do.** They can stop vouching, or fork so that fingerprints differ. Either makes honest nodes check
more, at worst everything, as they would have anyway.

**Rejected on paper:** one bit for each parent of the voucher's event. It is half the size, but an event that is checked
too late to be that parent is never vouched for, so a busy processor would make everyone busier.
