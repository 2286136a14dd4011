# The page is one file, and it is committed

**The problem.** Every node must serve the page, yet `./commons up` must need only a JDK and Maven. And a lying node could serve a
lying page, so a member must be able to keep a copy.

**Options.** Maven could fetch Node and bundle at every build: slow, and a second toolchain for every operator. The page could be
hand-written modules with no bundler: but the pairing library would have to be copied in, and a browser will not load modules from
disk. Or the bundle is committed, and CI fails if it is not what the sources give. Only the last was built.

**The choice.** `npm run build` writes one HTML file of about 175 KB, with the script and the style inside, into the node's
resources. One file can be saved, mailed or hosted anywhere. Its content security policy names the hashes of its own script and
style, and allows no other. Preact draws it, so a post is text by construction; the policy is a second fence. The network page is a
tab of the same file. The price is a generated file in the history.

**What the page keeps.** An action is stored before it is sent, and only those bytes are sent again, across reloads too. "Saved"
is produced in one function, from a verified receipt. The key is kept unencrypted in local storage. A key that WebCrypto will not
export could not be backed up later, is not to be had on a plain-HTTP page, and could still be used by a lying page.

**Live without a stream.** The page polls with proved reads every 1.5 s, and not with the feed. A read fails over like any other,
needs no place among a node's 32 feeds, and a space's posts are chained, so none can be left out.

**Tested** in Chromium against real processes (`npm run test:browser`). A new member's first day runs beside 200 payments a second:
with all well, with their node killed 30 ms after their payment reached it, and with a relay that forges its receipts and balances.
Each ends with an audit of the verified feed, in which every action must appear exactly once. Firefox and Safari were not tried.

**What failed.** The graph is only a node's word, and nonsense in it broke the view. The first remedy was an error boundary that
turned to the next node. It fired once for each broken component, so it turned three nodes on; with that one dead, the page came
back to the liar for ever. The answer is now made drawable inside the try at a node, where a failure is an ordinary failover.
