/** What a client makes of a rescue. Each server stands for one history of the same network. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, mock, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Action } from "../src/actions.ts";
import { blockHash, CertifiedHeader, type EpochChange, type Header, rosterHash } from "../src/blocks.ts";
import { hash, labelledHash } from "../src/crypto.ts";
import { ShortPath } from "../src/feed.ts";
import { Frame, TaggedRequest } from "../src/frames.ts";
import { Client, cursorAfter, feed, fromHex, queries, toHex, Verifier } from "../src/index.ts";
import { Outcome } from "../src/outcome.ts";
import { isRestart, Ruling } from "../src/receipts.ts";
import { concat, decode } from "../src/wire.ts";
import { editOf, Federation, rosterOf, TIME, tree, upTo } from "./federation.ts";

mock.method(Date, "now", () => Number(TIME));

const coops = new Federation(rosterOf(0n, upTo(4)));
const common = coops.certify(coops.header());

const payment = await coops.sign({ kind: "transfer", recipient: 1n, amount: 1n });
const { block: fed, inclusion } = coops.receipt(payment, { verdict: "done", created: undefined });
const FEED = [
  { proof: toHex(CertifiedHeader.encode(fed)) },
  {
    position: 9_999,
    action: toHex(Action.encode(payment)),
    path: toHex(ShortPath.encode({ outcome: inclusion.outcome, own: inclusion.path, shared: 0n })),
  },
]
  .map((event) => `data:${JSON.stringify(event)}\n`)
  .join("");

function restart(nonce: number): EpochChange {
  const next = rosterOf(1n, upTo(4));
  const ruling = hash(Ruling.encode({ kind: "ruling", height: 5n, convicted: [], suspended: [] }));
  const actionsRoot = tree([concat(ruling, Outcome.encode({ verdict: "done", created: undefined }))]).root;
  const eventsHash = hash(Uint8Array.of(nonce));
  const header = coops.header({
    height: 5n,
    position: 101n,
    actionCount: 1n,
    actionsRoot,
    eventsHash,
    nextRoster: rosterHash(next),
  });
  return { last: coops.certify(header), next };
}

/** A node whose newest block is so many milliseconds after the founding. */
async function history(change: EpochChange | undefined, position: bigint, millis: bigint) {
  const fields: Partial<Header> = { epoch: change ? 1n : 0n, height: 9n, position, time: TIME + millis };
  const newest = coops.certify(coops.header(fields), change?.next, undefined, change?.last.header);
  const feeds: bigint[] = [];
  const server = createServer(async (asked, response) => {
    if (asked.method === "GET") {
      feeds.push(BigInt(String(asked.url?.split(/[=&]/)[1])));
      response.end(change ? "" : FEED);
      return;
    }
    const { request } = decode(TaggedRequest, concat(...(await asked.toArray())));
    const isBehind = request.kind === "read" && request.minPosition > position;
    const frames: Frame[] = [{ kind: "genesis", genesis: coops.genesis }];
    if (change) frames.push({ kind: "nextEpoch", edit: editOf(coops.roster, change) });
    frames.push(
      { kind: "at", anchor: newest },
      {
        kind: "reply",
        tag: 0n,
        reply: isBehind
          ? { kind: "problem", name: "behind", detail: "", overQuota: undefined }
          : { kind: "value", proof: coops.proof([["accounts", 0]]) },
      },
    );
    response.end(concat(...frames.map(Frame.encode)));
  })
    .listen(0, "127.0.0.1")
    .unref();
  after(() => server.closeAllConnections());
  await once(server, "listening");
  return { newest, feeds, address: `127.0.0.1:${(server.address() as AddressInfo).port}` };
}

async function clientOf({ address }: { address: string }, earlier?: Client, { recalls = true } = {}) {
  const client = new Client({ network: toHex(coops.network), nodes: [address], leastPatienceMillis: 20_000 });
  if (earlier && recalls) client.verifier.recall(await earlier.verifier.learnt());
  if (earlier) client.resume(earlier.bookmark());
  return client;
}

const read = async (client: Client, patienceMillis = 30_000) =>
  (await client.read(queries.account(0n), { patienceMillis })).position;

async function havingRead(node: { address: string }) {
  const client = await clientOf(node);
  await read(client);
  return client;
}

const refuses = (client: Client, why: RegExp) =>
  assert.rejects(read(client, 0), (error: { last: Error }) => why.test(error.last.message));

test("a restart is told from any other end of an epoch", () => {
  assert.ok(isRestart(restart(1).last.header));
  assert.ok(!isRestart(coops.handOver(rosterOf(1n, upTo(4))).last.header));
});

for (const [what, end, refusal] of [
  ["blocks", undefined, /term had ended/],
  ["an epoch", coops.handOver(rosterOf(1n, upTo(4))), /history that this client's has left/],
  ["an earlier rescue", restart(1), /do not vouch/],
] as const) {
  test(`a client goes back by itself from ${what} that a rescue gave up, and for good`, async () => {
    const [lost, rescued] = [await history(end, 500n, 1n), await history(restart(2), 120n, 2n)];
    const earlier = await havingRead(lost);

    const client = await clientOf(rescued, earlier);

    assert.equal(await read(client), 120n);
    client.resume(earlier.bookmark());
    assert.equal(client.position, 120n);
    assert.equal(client.lastRestart()?.position, 101n);
    assert.deepEqual(
      [common, lost.newest, rescued.newest].map((block) => client.isGivenUp(block)),
      [false, true, false],
    );
    await refuses(await clientOf(lost, client), refusal);
    await refuses(await clientOf(lost, client, { recalls: false }), /knows nothing of a rescue/);
  });
}

test("a rescue takes nothing back that was seen after it", async () => {
  const earlier = await havingRead(await history(restart(1), 500n, 1n));
  const lagging = await history(restart(1), 120n, 1n);

  for (const recalls of [true, false]) await refuses(await clientOf(lagging, earlier, { recalls }), /behind/);
});

test("a restart that retired keys could have made needs the owner's word", async () => {
  const earlier = await havingRead(await history(coops.handOver(rosterOf(1n, [3, 4, 5, 6])), 500n, 1n));
  const restartHash = toHex(blockHash(coops.network, restart(1).last.header));
  const client = await clientOf(await history(restart(1), 120n, 2n), earlier);

  await refuses(client, new RegExp(restartHash));
  assert.equal(client.position, 500n);

  client.verifier.trustRestart(restartHash);
  assert.equal(await read(client), 120n);
});

test("a receipt that version 1 wrote still verifies, as does one from after the move to version 2", async () => {
  const files = readFileSync(new URL("../../client/src/test/resources/version-1.properties", import.meta.url), "utf8");
  const { receiptNetwork, receipt } = Object.fromEntries(files.split("\n").map((line) => line.split("=")));
  assert.equal(
    (await Verifier.of(receiptNetwork).checkReceiptFile(fromHex(receipt))).receipt.inclusion.position,
    9_999n,
  );

  const [old, moved] = [new Federation(rosterOf(0n, upTo(4), 1n)), rosterOf(1n, upTo(4))];
  const action = await old.sign({ kind: "transfer", recipient: 1n, amount: 1n });
  const file = old.file(action, old.receipt(action, { verdict: "done", created: undefined }, { roster: moved }), [
    old.handOver(moved),
  ]);
  assert.equal((await new Verifier(old.network).checkReceiptFile(file)).receipt.block.header.epoch, 1n);
});

test("a feed goes back to before the restart", async () => {
  const [lost, rescued] = [await history(undefined, 10_000n, 1n), await history(restart(1), 120n, 2n)];
  const client = new Client({ network: toHex(coops.network), nodes: [lost.address, rescued.address] });
  const stop = new AbortController();
  const entries = feed(client, 9_998n, { signal: stop.signal });
  assert.equal((await entries.next()).value.receipt.inclusion.position, 9_999n);

  const rest = entries.next();
  while (rescued.feeds.length < 2) await setTimeout(20);
  stop.abort();
  await rest;

  assert.deepEqual(rescued.feeds.slice(0, 2), [9_999n, 100n]);
});

/** The position from which a feed of the rescued history asks, once it has had time to hear of the restart. */
async function settledStart(entriesOf: (signal: AbortSignal) => AsyncGenerator<unknown>, feeds: readonly bigint[]) {
  const stop = new AbortController();
  const next = entriesOf(stop.signal).next();
  while (feeds.length < 2) await Promise.race([next, setTimeout(20)]);
  stop.abort();
  await next;
  return feeds[1];
}

test("so does one that had brought nothing yet", async () => {
  const [lost, rescued] = [await history(undefined, 10_000n, 1n), await history(restart(1), 120n, 2n)];
  const client = await clientOf(rescued, await havingRead(lost));

  const start = await settledStart((signal) => feed(client, 10_000n, { signal, accounts: [7n] }), rescued.feeds);

  assert.equal(start, 100n);
});

test("and one that a new program takes up, from a position and a bookmark, or from a cursor", async () => {
  const earlier = await clientOf(await history(undefined, 10_000n, 1n));
  const entries = feed(earlier, 9_998n);
  const cursor = cursorAfter(earlier, (await entries.next()).value);
  await entries.return(undefined);

  for (const after of [9_999n, cursor]) {
    const rescued = await history(restart(1), 120n, 2n);
    const client = await (after === cursor ? havingRead(rescued) : clientOf(rescued, earlier, { recalls: false }));

    assert.equal(await settledStart((signal) => feed(client, after, { signal }), rescued.feeds), 100n);
  }
});

test("but not one that began after the rescue", async () => {
  for (const hasRead of [true, false]) {
    const rescued = await history(restart(1), 120n, 2n);
    const client = await clientOf(rescued, hasRead ? await havingRead(rescued) : undefined, { recalls: false });

    assert.equal(await settledStart((signal) => feed(client, 115n, { signal }), rescued.feeds), 115n);
  }
});

test("a restart is not believed once its epoch has another end, though it lies below that", async () => {
  const [earlier, { last, next }] = [restart(1).last, restart(2)];
  const verifier = new Verifier(coops.network);
  await verifier.learnGenesis(coops.genesis);
  await verifier.learnEpoch({ last: coops.certify({ ...last.header, height: 8n }), next });

  verifier.checkHeader(common);
  assert.throws(() => verifier.checkHeader(earlier), /rescue/);
});

test("a position that version 1 kept binds until a rescue takes it back", async () => {
  const [lagging, rescued] = [
    await clientOf(await history(undefined, 120n, 1n)),
    await clientOf(await history(restart(1), 120n, 2n)),
  ];
  for (const client of [lagging, rescued]) client.haveSeenInVersion1(500n);

  await refuses(lagging, /behind/);
  assert.equal(await read(rescued), 120n);
});

test("the first epoch of version 2 names every end in version 1, whose certificates would hold after an abandoned one", async () => {
  const old = new Federation(rosterOf(0n, upTo(4), 1n));
  const [second, moved] = [rosterOf(1n, upTo(4), 1n), rosterOf(2n, upTo(4))];
  const move = old.header({ epoch: 1n, height: 9n, nextRoster: rosterHash(moved) });
  const changes = [old.handOver(second), { last: old.certify(move, second), next: moved }];
  const verifier = new Verifier(old.network);

  await verifier.checkLineage({ genesis: old.genesis, changes }, 2n);

  const ends = changes.map(({ last }) => blockHash(old.network, last.header));
  const expected = ends.reduce((id, end) => labelledHash("commons/epoch/2", id, end), old.network);
  assert.equal(toHex(verifier.epochId.hash), toHex(expected));
});
