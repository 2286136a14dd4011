/** A rescue under version 1 has abandoned epoch 1, and begun it again. The network has since reached version 3. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import { blockHash, type EpochChange, type Header, idAfterVersion1, rosterHash } from "../src/blocks.ts";
import { hash } from "../src/crypto.ts";
import { Frame, TaggedRequest } from "../src/frames.ts";
import { Client, toHex } from "../src/index.ts";
import { Outcome } from "../src/outcome.ts";
import { stateRoot } from "../src/queries.ts";
import { Ruling } from "../src/receipts.ts";
import { Outline, Period, SealedHeaders, StartOfContents } from "../src/sealed-headers.ts";
import { concat, type Decoded, decode } from "../src/wire.ts";
import { editOf, Federation, rosterOf, TIME, tree, upTo } from "./federation.ts";

const DONE = { verdict: "done", created: undefined } as const;
const RESUMED = TIME + 1_000n;
const coops = new Federation(rosterOf(0n, upTo(4), 1n));
const [rescued, moved] = [rosterOf(1n, upTo(4), 1n), rosterOf(2n, upTo(4), 3n)];
const payment = await coops.sign({ kind: "transfer", recipient: 1n, amount: 1n });
const { block, inclusion } = coops.receipt(payment, DONE);

const ruling = hash(Ruling.encode({ kind: "ruling", height: 5n, convicted: [], suspended: [] }));
const actionsRoot = tree([concat(ruling, Outcome.encode(DONE))]).root;
const restart = coops.header({ height: 5n, time: TIME, actionCount: 1n, actionsRoot, nextRoster: rosterHash(rescued) });
const ofEpoch1 = (fields: Partial<Header>) =>
  coops.certify({ ...block.header, epoch: 1n, ...fields }, rescued, undefined, restart);
const TRUE = ofEpoch1({ height: 6n, time: RESUMED, previous: blockHash(coops.network, restart) }).header;

/** The rest of the epoch, if it had that block. */
function following(block: Header): Header[] {
  if (block.height === 20n) return [];
  const nextRoster = block.height === 19n ? rosterHash(moved) : undefined;
  const next = { ...block, height: block.height + 1n, previous: blockHash(coops.network, block), nextRoster };
  return [next, ...following(next)];
}

const changes: EpochChange[] = [
  { last: coops.certify(restart), next: rescued },
  { last: ofEpoch1(following(TRUE).at(-1) as Header), next: moved },
];
const ABANDONED = { ...TRUE, eventsHash: hash() };
const SPAN = {
  after: { height: 5n, pages: 0n },
  through: { height: 6n, pages: 0n },
  linesAfter: 0n,
  linesThrough: 0n,
  mark: new Uint8Array(8),
};

/** As one seat would code a period of that one block. */
function coded(header: Header) {
  const cells = new Uint8Array(4096);
  cells.set(Outline.encode({ header, roots: [] }));
  const posts = { length: 0n, roots: [], index: new Uint8Array() };
  const outlines = { ...posts, roots: [tree([cells]).root] };
  const contents = StartOfContents.encode({ epoch: 2n, seats: [], period: 0n, span: SPAN, posts, outlines });
  return { period: 0n, contents, stripes: [[{ cells, path: [] }]] };
}

const UNSEALED = { span: SPAN, seal: undefined, open: undefined, due: 0n, failures: 0n };
const claim = { digest: hash(coded(TRUE).contents), shards: 1n, position: 0n, lostTexts: [], isFinal: false };
const SEALED: Decoded<typeof Period> = {
  ...UNSEALED,
  seal: { claim, epoch: 2n, height: 21n, holders: [], doubters: [] },
};

async function receiptIn(
  header: Header,
  shown = coded(TRUE),
  period = SEALED,
  patienceMillis = 0,
  chains: Header[][] = [],
) {
  const record = Period.encode(period);
  const summary = { ...coops.proof([]).summary, later: [{ count: 1n, root: tree([record]).root }] };
  const proof = { summary, leaves: [{ record, path: [] }], body: SealedHeaders.encode(shown) };
  const now = { ...TRUE, epoch: 2n, height: 30n, stateRoot: stateRoot(summary) };
  const id = changes.reduce(
    (before, { last }) => idAfterVersion1(before, blockHash(coops.network, last.header)),
    coops.network,
  );
  const server = createServer(async (asked, response) => {
    const isOfHeaders = decode(TaggedRequest, concat(...(await asked.toArray()))).request.kind === "headersAround";
    const headers = isOfHeaders && chains.shift();
    const epochs: Frame[] = [
      { kind: "genesis", genesis: coops.genesis },
      ...changes.map((change) => ({ kind: "nextEpoch" as const, edit: editOf(coops.roster, change) })),
    ];
    const frames: Frame[] = [
      ...(asked.url?.includes("rosters=0") ? epochs : []),
      { kind: "at", anchor: isOfHeaders ? coops.certify(now, moved, undefined, undefined, id) : ofEpoch1(header) },
      {
        kind: "reply",
        tag: 0n,
        reply: headers
          ? { kind: "headers", headers }
          : isOfHeaders
            ? { kind: "value", proof }
            : { kind: "receipt", inclusion },
      },
    ];
    response.end(concat(...frames.map(Frame.encode)));
  })
    .listen(0, "127.0.0.1")
    .unref();
  after(() => server.closeAllConnections());
  await once(server, "listening");
  const nodes = [`127.0.0.1:${(server.address() as AddressInfo).port}`];
  const client = new Client({ network: toHex(coops.network), nodes, leastPatienceMillis: 20_000 });
  return client.submit(payment, { patienceMillis });
}

const isRefused = (receipt: Promise<unknown>, why: RegExp) =>
  assert.rejects(receipt, (error: { last: Error }) => why.test(error.last.message));

test("an abandoned receipt is not believed", () =>
  isRefused(receiptIn({ ...ABANDONED, time: TIME + 200n }), /not among/));

test("nor is one that followed the same restart, at the same time", () => isRefused(receiptIn(ABANDONED), /not among/));

test("nor beside headers that were not sealed", async () => {
  await isRefused(receiptIn(ABANDONED, coded(ABANDONED)), /contents are not/);
  await isRefused(receiptIn(ABANDONED, { ...coded(ABANDONED), contents: coded(TRUE).contents }), /shard is not/);
});

test("nor with a state from before the seal", () => isRefused(receiptIn(ABANDONED, undefined, UNSEALED), /not among/));

const FAILED = { ...UNSEALED, failures: 1n };

test("nor if the seats have failed to seal its period", async () => {
  await isRefused(receiptIn(ABANDONED, undefined, FAILED), /not among/);
  await isRefused(receiptIn(ABANDONED, undefined, FAILED, 0, [following(TRUE)]), /do not follow/);
  await isRefused(receiptIn(ABANDONED, undefined, FAILED, 0, [following(ABANDONED)]), /not among/);
});

test("a true one is, also if the seats have failed to seal it", async () => {
  assert.equal((await receiptIn(TRUE, undefined, SEALED, 30_000)).block.header.time, RESUMED);
  const chains = [following(TRUE).slice(0, 4), following(TRUE).slice(4)];
  assert.equal((await receiptIn(TRUE, undefined, FAILED, 30_000, chains)).block.header.time, RESUMED);
});
