# 472. Bans and strangers' invitations are a list in the space

**The problem.** A moderator could not remove anyone. An invitation was a role in the guest's account, so any stranger could fill its 64 places and keep real ones out.

| Option | Why not |
|---|---|
| A ban as a role in the banned account | Either anyone can write in anyone's record, by founding spaces and banning them; or only members can be banned, and a spammer leaves first |
| A limit for each host, or for other co-ops | A few accounts still fill it |
| Dropping the oldest invitation | The same accounts flush the real one out |
| All invitations in the space | A co-op could not invite its thousands of members: every block with a post hashes the space's record |
| **A list of at most 512 in the space**, for bans and for the invitations that the guest's account should not hold | |

None of the others was built. Only a space's own moderators write in its list, so nobody else can fill it. The guest's account shows only invitations from their own co-op, whose operator can stop a pest, and four from each host.

The last admin may now leave, and a moderator may then take over. Letting any member do so would hand an open space to its next spammer.

A search reads every space's name, 32,768 to a request, on the thread that rests as long as it works. An index would be faster, and would be memory that no quota counts.
