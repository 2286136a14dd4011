# Two open disasters, and disasters of every version

## 13000840: nodes waited for their shards after a rescue

While one of four seats was cut off, the others admitted a fifth, and recoded two periods for five places. A rescue gave all that up. Two seats offered that edition again, as they should, and the third followed them.
But an edition on five places needs four holders, and one of the four seats was down. The ledger had said to keep the placement, and meant the sealed edition's.

**Fix.** A source's placement is kept only if it has as many places as the sealed one. Otherwise the period is coded for the present roster.
`SealedHistoryTest.aRescueGivesUpAnAdmission…` was seen to fail. Our first script passed without the fix: with four holders an admission recodes nothing, so it now checks that there are five places.

## 13001947: only a removed seat had the state

The plan was made on a node that had lost its seat, and so endorsed nothing. `lock` then said to copy a ledger "from one of the nodes []". It now names the node that made the plan.
`ScriptedDisasterTest.onlyARemovedSeatHasTheState` was seen to fail.

## No disaster had run version 3

The simulated federation was founded in the oldest version, and never upgraded. So 2,000 seeds had never met the rules that version 3 added for rescues.
`Versions` now draws the founding version, and whether to vote for a later one: in quiet times, and while a node is cut off, so that a rescue may give the upgrade up.
It has its own dice. A seed still draws its mishaps from the same sequence, and `DisasterTest.openSeeds` runs the old seeds under version 2.

Of the seeds 1 to 120, 36, 40 and 44 began in the versions 2, 3 and 4. They had 47 upgrades and 228 rescues, two of which gave an upgrade up. All passed.

Once actions named their history, 26 of the seeds 1 to 64 failed, with every node serving. The simulated member had signed its probe while no node served, and sent that expired action for all 60 s.
It now signs again when it hears of a rescue, as the guarantees say that a client must, within the same time. All 64 pass.

**Fresh seeds.** The 500 from 14000000 passed, before version 4 had its rules for rescues. With those, the 100 from 14100000 passed. The 2,000 that we aimed at have not run.
