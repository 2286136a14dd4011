# Erasing for real

**The problem.** An erased post's text stayed in its block, which anyone could fetch, and archives would have kept that block for ever.

**The action signs a salted hash.** The first idea was to send the hash and the body both. That is 48 bytes more on every post, through every uplink. The hash follows from the body, so an action has two forms instead:
whole as it travels, and bare as it is signed and stored. Only the salt and a flag are added.

| A post with the workloads' lengths | Before (`b262b773`) | After (`f8a1ad6a`) |
|---|---|---|
| Bytes | 296 | 313 |
| To read and hash, two runs | 600 and 583 ns | 593 and 510 ns |

That is the best of 400 passes over 2,000 actions through `Action.of`, in thread time, on a busy machine; before, with the second hash that the rules took. A third of the actions are posts, so gossip grows by 3%.

**Blocks hold no bodies at all.** They could have carried them beside, where a peer still has them. But a peer that has erased one cannot give it, so a node must take blocks with bodies missing anyway, and then a liar
may leave out any. So there is one way only: follow the bare blocks, and fetch the pages of bodies as after a snapshot. A page that lacks a body which this node thinks is not erased counts as stripped, and is asked for
again. It cannot count as forged, since an honest peer may only be further on.

**A post's record never changes.** Erasing used to change the record, and so the page's root. With pages in archives that fails twice: a proof for an erasure would go stale whenever a neighbour was erased, and a node
could not check an archive's page until the archive had caught up. So the posts' tree is append-only, and a new array of the state says which are erased.

| For that array | |
|---|---|
| Nothing in the state; the erasure's receipt is the proof | A liar could then show an erased post as standing. |
| A record for each page | 325 million records a year. |
| **A record for each 65,536 posts** | Chosen: at most 8 KB in a post's proof, and 340 MB of heap a year at normal load. |
| One for each 262,144 | A quarter of that heap, but up to 32 KB in each proof, and hashed for each erasure. |

**Out of the files.** RocksDB only hides a deleted record, and never rewrites a file of old posts. Its periodic compaction would rewrite all of them every day, at no firm time. `Shredder` notes each deletion, and rewrites just
those files every six hours. `OldPostsTest.anErasedTextLeavesEveryFile` searches the folder for the text.

**Left undone.** The evidence against a forger is its whole event, other members' posts included, and it stays in a block. An event's hash would have to cover the bare forms, which puts the parsing of actions on the path of every event.
That would spare bystanders, but a forger who means to keep a text can put it in a malformed item anyway.

**What went wrong.** A node noted that it lacked bodies when a block was certified, but asked for them only after the next was applied: six random seeds in 7,000 ended without them. And a peer could have a whole page read and
hashed by asking with a wrong root. Two tests relied on long posts to make long blocks, and now use bursts of actions.
