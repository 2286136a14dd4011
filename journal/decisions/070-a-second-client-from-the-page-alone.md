# A second client, from the page alone

**The problem.** A member should need no program of ours, so docs/PROTOCOL.md must be enough to write one. Its author cannot
tell whether it is.

**What was done.** `web/src` was written from that page, before any Java was read; the only other things looked at were the
command's help, the files that `commons up` writes and three JSON answers. On its first run against four real nodes it read,
paid, posted, proved an expiry and a used number and ran a proposal, and `commons verify` accepted its receipt file. No encoding
on the page was wrong or missing. Statements and the feed were added to the page and the node afterwards, together.

**Where the page fell short,** all mended:

1. It did not say how a new member learns their account's number. Nothing finds an account by its key.
2. It did not say where a client gets more nodes' addresses. The roster's are for peers. Hence `other-nodes` and `/v1/nodes`.
3. The key file was not described.
4. It did not say that a binary batch which fails as a whole is answered in JSON.
5. It did not say whose clock an expiry is counted from.
6. It did not show that a check below ten keeps its zero.
7. It did not say that a leading byte order mark is kept. JavaScript's decoder drops one, and the bytes would then differ.
8. It allowed rosters of 1 to 2,048 seats and did not say that the rules stop at four. A test tripped over that.

**Vectors.** `docs/vectors.json` is made by the TypeScript side, with every key in hand, so it holds lies that no honest network
would produce: a roster that seats itself, or one that signs after its epoch. Both clients pass all of it. The other direction,
from Java to TypeScript, is what the browser's tests do with real nodes.

**Choices,** none of them built twice. One codec both reads and writes each layout, so the layouts read like the page. Requests
are plain `POST /v1/batch`: a page makes few, and has no socket to nurse. Hashes come from @noble, because WebCrypto's are
asynchronous; signing uses WebCrypto where the browser offers it, and @noble on a plain-HTTP page, where it does not.

**A 300-node receipt** (`npm run benchmark`: Chromium 150, real keys and signatures but no running nodes, 201 signers, a block of
8,000 actions, each receipt from another block, on a busy machine). The target was 150 ms once the roster is loaded.

| | The first, with the roster | The next 40: median | worst |
|---|---|---|---|
| as it is | 881 ms | 32 ms | 46 ms |
| `SLOWDOWN=4`, standing in for a phone | 3,607 ms | 149 ms | 318 ms |

No real phone was tried. The roster's keys are unpacked at every load of the page, with pauses so that it keeps responding.

**What failed.** The library first called `fetch` with `redirect: "error"`. Under Node 20 that loses the abort signal at the next
garbage collection, so a node that began an answer and never ended it could hold a client for ever. It showed as a feed that would
not stop. A test now collects garbage during such an answer.
