# Two devices opened one poll twice

The page and the command look for an equal poll before they open one. Two devices that look at the same moment both find none. The
voters then split between two polls, and both may miss their quorum.

It had been listed as perhaps inherent, since "the repeat is the same bytes". That is wrong twice. The bytes differ: each device draws
its own roll, and the page counts the closing time from its own look. And unlike two equal payments, two open polls with the same
convener, question and options are nothing that a voter could tell apart, so the ledger may refuse the second. The page already did.

| Option | Against it |
|---|---|
| Look again after drawing the roll | The page does. It only narrows the race. |
| The action names the space's count of polls, and fails if that has moved | A new format, so older programs stay exposed, and a stranger's roll would fail it. |
| The rule reads the newest few polls | Anybody who opens a few more in between defeats it, and it cannot read all. |
| **An entry by the hash of convener and question, which names the last such poll** | Chosen. It costs two touches and under 20 bytes, which the poll's fixed 128 cover. It goes when that poll is cleared. |

The second gets *already open*, and the command then clears its spare roll. The command used to allow an equal question with another
closing time, and now follows the rule. The price is that one question to two rolls of a space, at the same time, needs two wordings.
Elections and amendments have fixed words, and are not concerned. A poll that version 3 opened has no entry, so only the clients' look guards it.

`MembersVotesTest.twoDevicesThatEachDrawARollOpenOnePoll` got *done* without the rule.
On four real nodes, two commands raced three times, and each race opened one poll. Once the second got *already open*. Twice both had taken the
same action number, which hides the bug, and the loser's spare roll then stays until `commons poll clear`.
