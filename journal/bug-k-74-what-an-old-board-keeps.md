# k-74, k-75 and k-101: What an old board keeps

**Found by** a tester of elections, in [900](900-cheating-at-polls-and-records.md). Open. The options were reasoned, and none was built. Each has a test in `MembersVotesTest` that is expected to fail.

**A planted election outlives a handover (k-74).** A board that plants one and hands over signs the same actions as one that is losing a true election and hands over to friends. So any rule that voids the first lets every board escape its members.

**The treasury's own key stays through an election (k-75).** It cannot spend, but it can read. Giving it to an elected officer leaves it with that one after a later change. Replacing it by nobody's key makes the account look like a lapsed invitation, which a steward can take. Either would also stop the treasury's mirror and its spaces after each re-election. The new officers can replace it at once.

A losing board can also spend until the winners are seated. Locking the treasury during an election would let any voter stop the wages.

**An elected board is charged twice (k-101),** once in the room that the bylaws hold for it. A full treasury's count can then be 15 KB over its limit, though nodes hold no more than was paid for. A fix needs the bylaws' price to follow every change of officers.
