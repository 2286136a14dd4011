# operate4-5: A change of keys with one node down stopped the network for a minute

**Found by** a tester of the operators' tools, on four real nodes. In 3 of 15 changes no block came for 60 s, and once for 120 s.

**Cause.** Peers hang up on a replaced key at once, so its node may never get the block that replaces it. `KeyChoice` then waited a minute. The stalled peers kept taking the node as a guide, and each such link could begin the minute again.

**Fix.** The first wait is 10 s whatever the node's roster says, and doubles with each change, up to four minutes. Only links that have lasted 10 s begin it again.
Keys without a seat get 20 s at most. With equal waits, as a tester of the fix found by reading, three nodes could take turns for ever (`oneThatStaysCutOffIsMostlyOnItsSeatedKeys`).

**Test.** `KeyChoiceTest.oneThatIsCutOffByTheVoteItselfChangesOverInSeconds`, seen to fail.

**Cost.** While new keys await their vote, a node that is cut off for 10 s tries them, and stays out for 20 s more. One that missed the vote in a long outage may be four minutes late. A network that needs the node still pauses for 10 s at the vote. That lets a machine that was waiting with the new keys sign first, so that this one [notices it](bug-attack3-2-a-copy-took-the-old-key.md).
