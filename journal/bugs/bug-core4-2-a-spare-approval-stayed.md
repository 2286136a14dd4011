# core4-2 and core4-3: What bylaws left behind

**Found by** a tester of the core, on real nodes. The fixes hold from version 3. Their three tests in `MembersVotesTest` were seen to fail.

**One officer brought old bylaws back (core4-2).** All three officers approved bylaws that needed two. The third approval began a new vote for the bylaws in force, and outlived them. With it, one officer later made a quorum, and a minority took the treasury.

Such an approval is now *done* and leaves no vote, and bylaws that are carried end all votes for others. A search for the same mistake found it in a vote for the sitting board, which let one officer lift a later halt. That is now refused as made already, like a vote for the present key, unless the treasury is locked. A spare vote that version 2 has left for earlier bylaws stays until the next change, or until its officer withdraws it.

**A spare acceptance or forgiveness of a claim** kept one of its officer's four places, as the tester had suspected from reading. It too is now *done* without a vote. `ClaimsTest.anOfficerWhoAgreesAfterTheQuorumLeavesNoVote` was seen to fail.

**Ended bylaws kept their memory (core4-3).** Their record is kept while an election needs its term, and nothing looked at it again. Clearing an election now does, and so does one officer's `election abolish`.
