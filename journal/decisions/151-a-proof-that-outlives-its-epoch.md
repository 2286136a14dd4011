# A proof that outlives its epoch, and a status that can be counted on

**A fork in an epoch's last moments went unpunished.** Its proof named the forker by its index in that epoch's roster, and was
ignored in the next. Whether an item is good must depend on its bytes and the present roster alone.

- Keep the earlier rosters in the state: every check of an item would need them.
- Try the signatures against every seat: 300 checks for each false proof.
- Let the proof say whom it accuses, in which roster. Chosen. One key signing two events for one slot is a lie in any epoch, so
  whoever holds a proof at the seam addresses it anew.

*What went wrong.* The first version (`54d910c`) could frame a node. The check of a peer's warning still took the signer from the
events and not from the accusation, so a liar's own fork, blamed on another, would have been carried by an honest node as a forgery.
No test and no seed noticed, since no liar told that lie; it was found by reading. The slanderer now tells it, and
`lab/mutants/warning-blames-another.patch` keeps it caught.

**A wiped node said `serving` before it could sign,** and operators who then stopped the next node stalled the network. A new phase,
"answers but does not sign", would have needed every client to learn it. But a node on its own disk signs whenever it is needed, so
only an empty, restored or provably old disk is concerned. Such a node now says `catching up`, and answers nobody, until it signs.

**An undeclared old disk in a standstill** still forks; [SECURITY.md](../../docs/GUARANTEES.md) has the argument. Telling a copied folder by
its inodes was considered and not built: it misses a restored volume, and a third of the nodes moved to new disks at once could never
resume. The simulator's excuse is now counted, and was used in 2 of 14,000 seeds.
