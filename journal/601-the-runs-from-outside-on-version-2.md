# The runs from outside on version 2

Every run of [the check from outside](../docs/PROMISES.md) since `b1de3a53`, by someone who wrote none of the nodes' code. The processes were real, on one machine of 32 cores that others kept busy.
The command is `lab/outside/outside.js run --nodes 4`, followed by the words in the table. The commit is the nodes'. "Kept" says only that this run did not break a row.

| Commit | Command | Result |
|---|---|---|
| 4059dffb | `--seconds 60 --rate 100 --plant`, as in CI | all 23 kept, and all 66 plants found |
| 4059dffb | `--seed 60104 --seconds 40 --rate 80 --trial rescue,catching-up,posts,recall` | all 32 kept. Faults: 1; epochs: 2 |
| 4059dffb | `--seed 60157 --seconds 90 --rate 60 --trial archives,parts,posts,recall,pay-command,audit --only 'lost ledger,old ledger,empty disk,power loss,split,power loss everywhere'` | all 36 kept. Faults: 13; epochs: 1 |
| 263f4a8d | `--seed 60200 --seconds 70 --rate 60 --trial late-disks,posts,recall --plant` | **broke off,** by a mistake in the new trial: it did not name the late disk with `--without`, and the plan was rightly refused |
| 263f4a8d | `--seed 60164 --seconds 130 --rate 70 --trial month-end,replies,json,feeds,distance --only 'wrong clock,forge,kill,cut off,deafen,empty disk,power loss,a long split,power loss everywhere'` | **the feed's row failed,** by the checker: it did not know that a space's feed now has erasures. It now demands them, and the same record keeps all 30. Nodes said `serving` for 5.1 s of each split |
