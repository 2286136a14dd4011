# 061. Posts fill in behind, and a block waits for the page that it changes

**The problem.** A node is to serve while 50 GB of posts are still on their way. Adding a post needs the last page, and erasing
one needs its page, for the author and for the new root.

**Options**, the first two dropped on paper:

- *Count the posts' records as hot*, and leave only the bodies for later. At about 48 bytes each they are 12.6 GB, which an empty
  disk would need eight minutes for: longer than peers keep a snapshot.
- *Never change a page*, and keep erasures in a bitmap. The author must still be looked up, and an erased post's hash would stay.
- **Hold the block back until the page is there.** A missing page then keeps its root, so it can be asked for by that root from any
  snapshot in which it is unchanged. It costs the filling node a round trip for each block that erases an old post.

One thing had to move: an erased body was deleted with its block, so after a restart a node could not serve its own last
checkpoint. It now goes with the next checkpoint.

**An empty disk**, without even the founding state. `disks.json` with only its wipe, at 25 s, in a phase of 400 s, `--nodes 4 --wan
--rate-factor 0.25 --state-gb 4`, with `founding-state` taken out of the configurations, at a load of 50 to 100: the node served
after 18.1 s and 139 MB, and had the 5.0 GB of pages four minutes later, at 21 MB/s, in 1.8 GB of memory. At that rate 50 GB
take 50 minutes; that is arithmetic, not a run. The peak would take a quarter of the link, and then they would take over an hour.
