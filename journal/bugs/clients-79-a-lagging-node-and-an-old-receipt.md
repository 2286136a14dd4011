# clients-79: with a node that lagged, an old receipt still passed for a rotation that had been undone

Found by a tester, in the fix of clients-73, on real nodes. Twins: clients-70, clients-73.

**How it showed.** `key rotate` lost its answer, and another machine rotated back. The repeat asked a node that was cut off, showed the old receipt, and exited with 0. The old key went on paying.

**Cause.** An earlier action that one read called open was sent again, and its receipt was taken as news.

**Fix.** What can be undone is never taken up by its receipt alone. The earlier action is finished, and then a new one is signed. If the rules refuse that, a read must prove that what was asked holds.

**Test.** `RepeatsTest.andThoughANodeThatLagsCallsThatOneOpen`.
Seen to fail before the fix. A rerun of the tester's script timed out on an overloaded machine, with no verdict.

**Cost.** A repeat that finishes the earlier action makes a second, which changes nothing. If that is refused and no read can show the first one's effect, it exits with 1.
