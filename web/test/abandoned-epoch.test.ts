/** A rescue under version 1 has abandoned epoch 1, and begun it again. The network has since reached version 3. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import { Outcome } from "../src/actions.ts";
import { blockHash, type EpochChange, type Header, rosterHash } from "../src/blocks.ts";
import { hash } from "../src/crypto.ts";
import { Frame, TaggedRequest } from "../src/frames.ts";
import { Client, toHex } from "../src/index.ts";
import { Ruling } from "../src/receipts.ts";
import { concat, decode } from "../src/wire.ts";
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
const changes: EpochChange[] = [
  { last: coops.certify(restart), next: rescued },
  { last: ofEpoch1({ height: 20n, time: RESUMED, nextRoster: rosterHash(moved) }), next: moved },
];
const FIRST = { height: 6n, time: RESUMED, previous: blockHash(coops.network, restart) };

async function receiptAt(time: bigint, shownAsFirst: Partial<Header>, patienceMillis: number) {
  const server = createServer(async (asked, response) => {
    const isOfFirst = decode(TaggedRequest, concat(...(await asked.toArray()))).request.kind === "firstOfEpoch";
    const epochs: Frame[] = [
      { kind: "genesis", genesis: coops.genesis },
      ...changes.map((change) => ({ kind: "nextEpoch" as const, edit: editOf(coops.roster, change) })),
    ];
    const frames: Frame[] = [
      ...(asked.url?.includes("rosters=0") ? epochs : []),
      { kind: "at", anchor: ofEpoch1(isOfFirst ? shownAsFirst : { height: 9n, time }) },
      { kind: "reply", tag: 0n, reply: isOfFirst ? { kind: "earlier" } : { kind: "receipt", inclusion } },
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

const isRefused = (shownAsFirst: Partial<Header>, why: RegExp) =>
  assert.rejects(receiptAt(TIME + 200n, shownAsFirst, 0), (error: { last: Error }) => why.test(error.last.message));

test("an abandoned receipt is not believed", () => isRefused(FIRST, /another block in its place/));

test("nor beside the abandoned epoch's first block", () => isRefused({ height: 6n, time: TIME }, /does not show when/));

test("a true one is", async () => {
  assert.equal((await receiptAt(RESUMED, FIRST, 30_000)).block.header.time, RESUMED);
});
