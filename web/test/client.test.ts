/** The client against scripted liars, over real HTTP. browser/ has it against real nodes. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, afterEach, mock, test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { type Anchor, CertifiedHeader } from "../src/blocks.ts";
import { included } from "../src/crypto.ts";
import { Nodes } from "../src/failover.ts";
import { ShortPath } from "../src/feed.ts";
import { Frame, type Reply } from "../src/frames.ts";
import {
  Action,
  ActionClosed,
  actionId,
  beginningOf,
  Client,
  entryAt,
  type Following,
  feed,
  type Learnt,
  Member,
  NoAnswer,
  queries,
  rowsBefore,
  SigningKey,
  type StatementRow,
  signAction,
  toHex,
  Verifier,
  walkPage,
} from "../src/index.ts";
import type { NodeLink } from "../src/node.ts";
import { concat } from "../src/wire.ts";
import { Federation, KEY, rosterOf, SEED, TIME, tree, upTo, utf8 } from "./federation.ts";
import { FALSE_PAGES, LINES, pageOfLines } from "./lines.ts";

let clock = Number(TIME);
mock.method(Date, "now", () => clock);
afterEach(() => {
  clock = Number(TIME);
});

const coops = new Federation(rosterOf(0n, upTo(4)));
const done = { verdict: "done", created: undefined } as const;
const pay = (number: bigint, amount = 1n) =>
  coops.sign({ kind: "transfer", recipient: 1n, amount }, { signer: 0n, number });
const [open, used] = [await pay(7n), await pay(9n)];

const NEVER_ENDS = "...";

async function nodeSaying(body: Uint8Array | string): Promise<string> {
  const server = createServer((_, response) => (body === NEVER_ENDS ? response.write(body) : response.end(body)))
    .listen(0, "127.0.0.1")
    .unref();
  after(() => server.closeAllConnections());
  await once(server, "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

function replying(reply: Reply, anchor: Anchor): Uint8Array {
  const frames: Frame[] = [
    { kind: "genesis", genesis: coops.genesis },
    { kind: "at", anchor },
    { kind: "reply", tag: 0n, reply },
  ];
  return concat(...frames.map(Frame.encode));
}

function receiptFor(action: Action): Uint8Array {
  const { inclusion, block } = coops.receipt(action, done);
  return replying({ kind: "receipt", inclusion }, block);
}

const account = (kind: "closed" | "value", header = coops.header()) =>
  replying({ kind, proof: coops.proof([["accounts", 0]]) }, coops.certify(header));

async function clientOf(...bodies: (Uint8Array | string)[]) {
  const reasons: string[] = [];
  const nodes = await Promise.all(bodies.map(nodeSaying));
  const client = new Client({ network: toHex(coops.network), nodes, leastPatienceMillis: 4_000 });
  await client.verifier.learnGenesis(coops.genesis);
  return {
    client,
    reasons,
    trying: { patienceMillis: 0, onSetback: ({ reason }: { reason: string }) => reasons.push(reason) },
  };
}

test("a receipt is taken only from the node that can prove it", async () => {
  const lies = [receiptFor(await pay(7n, 2n)), receiptFor(open).slice(0, -1), "", account("value"), account("closed")];
  const { client, reasons, trying } = await clientOf(...lies, receiptFor(open));
  assert.equal((await client.submit(open, trying)).inclusion.position, 9_999n);
  assert.deepEqual(
    reasons,
    lies.map(() => "forged"),
  );
});

test("a copy is called a repeat only while another node may be working on the first", async () => {
  const repeats: boolean[] = [];
  const nodes = new Nodes(
    [1, 2, 3].map((port) => ({ address: `127.0.0.1:${port}` }) as NodeLink),
    50,
  );
  await nodes.run(
    async (_, { isRepeat }) => {
      repeats.push(isRepeat);
      if (repeats.length === 1) throw new Error("unreachable");
      if (repeats.length === 2) await new Promise(() => {});
    },
    {},
    "action",
  );
  assert.deepEqual(repeats.slice(0, 3), [false, false, true]);
});

test("a node that begins an answer and never ends it is given up on", async () => {
  const collecting = setInterval(() => globalThis.gc?.(), 500).unref();
  const { client, reasons, trying } = await clientOf(NEVER_ENDS, receiptFor(open));
  assert.equal((await client.submit(open, trying)).inclusion.position, 9_999n);
  assert.deepEqual(reasons, ["silent"]);
  clearInterval(collecting);
});

test("a receipt that one node keeps back is fetched from another", async () => {
  const { client, trying } = await clientOf(account("closed"), receiptFor(used));
  assert.equal((await client.submit(used, trying)).inclusion.position, 9_999n);
});

test("a node that skipped the receipt sends the client on, and is not taken to say that there is none", async () => {
  const skipped = Frame.encode({
    kind: "reply",
    tag: 0n,
    reply: { kind: "problem", name: "outcome-unknown", detail: "ask another", overQuota: undefined },
  });
  const { client, reasons, trying } = await clientOf(skipped, skipped, receiptFor(used));
  assert.equal((await client.submit(used, trying)).inclusion.position, 9_999n);
  assert.deepEqual(reasons, ["outcome-unknown", "outcome-unknown"]);

  await assert.rejects((await clientOf(skipped)).client.submit(used, trying), NoAnswer);
});

test("a used number is reported once every node has been asked", async () => {
  const { client, reasons, trying } = await clientOf(account("closed"), "", account("closed"));
  await assert.rejects(client.submit(used, { ...trying, patienceMillis: Infinity }), new ActionClosed("already-used"));
  assert.deepEqual(reasons, ["already-used", "forged", "already-used"]);
});

test("an action has expired only if its number is still free after its time", async () => {
  const { client, trying } = await clientOf(account("closed", coops.header({ time: TIME + 1n })));
  await assert.rejects(client.submit(open, trying), new ActionClosed("expired"));
  await assert.rejects(client.submit(used, trying), new ActionClosed("already-used"));
});

test("a read never goes behind a receipt", async () => {
  const { client, trying } = await clientOf(account("value"));
  assert.equal((await client.read(queries.account(0n), trying)).position, 100n);
  client.accept({ action: open, receipt: coops.receipt(open, done) });
  await assert.rejects(client.read(queries.account(0n), trying), NoAnswer);
});

test("a refusal leaves the member holding the action, not free to sign another", async () => {
  const refusal = { kind: "problem", name: "wrong-key", detail: "", overQuota: undefined } as const;
  const { client, trying } = await clientOf(Frame.encode({ kind: "reply", tag: 0n, reply: refusal }));
  const member = new Member(client, 0n, KEY);
  member.sign = async () => open;
  await assert.rejects(member.act(open.operation, trying), { action: open });
});

test("a quota that will not refill is reported without waiting", async () => {
  const overQuota = { quota: "memory", isCoops: true, retryAfterSeconds: 0n } as const;
  const reply = { kind: "problem", name: "over-quota", detail: "", overQuota } as const;
  const { client } = await clientOf(Frame.encode({ kind: "reply", tag: 0n, reply }));
  const failure = await client.submit(open, { patienceMillis: 1e9 }).catch((error) => error);
  assert.deepEqual(failure.last.overQuota, overQuota);
});

const HOUR = 3_600_000;
const anHourLater = coops.header({ height: 9_000n, time: TIME + BigInt(HOUR) });

test("a new device passes over an old answer for a current one", async () => {
  clock += HOUR;
  const { client, reasons, trying } = await clientOf(account("value"), account("value", anHourLater));
  assert.equal((await client.read(queries.account(0n), trying)).time, anHourLater.time);
  assert.deepEqual(reasons, ["outdated"]);
});

test("if all answers are old, a read fails with the age of the newest, and a member can still sign", async () => {
  clock += 3 * HOUR;
  const { client } = await clientOf(account("value", anHourLater), "", account("value"));
  await assert.rejects(client.read(queries.account(0n)), { ageMillis: 2 * HOUR });
  assert.ok((await new Member(client, 0n, KEY).sign(open.operation)).expiry > clock);
});

test("when block time has jumped ahead, actions are still new, and valid", async () => {
  const expiryAt = async (time: bigint) => {
    const { client } = await clientOf(account("value", coops.header({ time })));
    clock++;
    return (await new Member(client, 0n, KEY).sign(open.operation)).expiry;
  };
  assert.notEqual(await expiryAt(2n * TIME), await expiryAt(2n * TIME));
  assert.equal(await expiryAt(2n ** 63n - 2n), 2n ** 63n - 1n);
});

const paid = coops.receipt(open, done);
const event = (data: unknown) => `data: ${JSON.stringify(data)}\n\n`;
const feedOfOne =
  event({ proof: toHex(CertifiedHeader.encode(paid.block)) }) +
  event({
    position: 9_999,
    action: toHex(Action.encode(open)),
    path: toHex(ShortPath.encode({ outcome: done, own: paid.inclusion.path, shared: 0n })),
  });

test("a statement takes no page in which a line is left out, changed or moved", async () => {
  const lies = Object.values(FALSE_PAGES);
  const pages = [...lies, pageOfLines(LINES)].map((page) =>
    Frame.encode({ kind: "reply", tag: 0n, reply: { kind: "lines", page } }),
  );
  const { client, reasons, trying } = await clientOf(...pages);
  const footing = { lines: walkPage(pageOfLines(LINES)).end, balance: 100n };
  const rows = (await rowsBefore(client, 0n, footing, trying).next()).value as StatementRow[];
  assert.deepEqual(rows.map(({ line }) => line).reverse(), LINES);
  assert.equal(beginningOf(rows.at(-1) as StatementRow).balance, 65n);
  assert.deepEqual(new Set(reasons), new Set(["forged"]));
});

test("a statement ends without a line only at a certified block between that line and the period", async () => {
  const { header } = paid.block;
  const firstPage = async (position: bigint, from: bigint, anchor: Anchor = paid.block) => {
    const { client, trying } = await clientOf(replying({ kind: "earlier" }, anchor));
    const footing = { lines: { ...walkPage(pageOfLines(LINES)).end, position }, balance: 100n };
    return rowsBefore(client, 0n, footing, { from, ...trying }).next();
  };
  assert.equal((await firstPage(header.position, header.time + 1n)).done, true);
  await assert.rejects(firstPage(header.position, header.time), NoAnswer);
  await assert.rejects(firstPage(header.position + 1n, header.time + 1n), NoAnswer);
  const backdated = { ...paid.block, header: { ...header, time: header.time - 1n } };
  await assert.rejects(firstPage(header.position, header.time, backdated), NoAnswer);
});

test("an entry must be the one that was asked for", async () => {
  const reply = { kind: "entry", transaction: Action.encode(open), inclusion: paid.inclusion } as const;
  const { client, trying } = await clientOf(replying(reply, paid.block));
  assert.equal((await entryAt(client, 9_999n, trying)).receipt.inclusion.position, 9_999n);
  await assert.rejects(entryAt(client, 9_998n, trying), NoAnswer);
});

test("a feed cannot skip an action, and a filtered one cannot bring another's", async () => {
  const { client } = await clientOf(feedOfOne);
  // What it would prove of the account: its last line before that entry is at 5.
  const reading = { position: 9_998n, value: { lines: { position: 5n } } };
  mock.method(client, "readNewest", async () => [reading]);
  const firstAfter = async (position: bigint, filter: Following = {}) => {
    const stop = new AbortController();
    const following = { ...filter, signal: stop.signal, onSetback: () => stop.abort() };
    for await (const { receipt } of feed(client, position, following)) return receipt.inclusion.position;
  };
  assert.equal(await firstAfter(9_998n), 9_999n);
  assert.equal(await firstAfter(9_997n), undefined);
  assert.equal(await firstAfter(5n, { accounts: [1n] }), 9_999n);
  assert.equal(await firstAfter(9_999n, { accounts: [1n] }), undefined);
  assert.equal(await firstAfter(5n, { accounts: [2n], spaces: [1n] }), undefined);
});

test("a node that drips old entries of a feed is left", async (context) => {
  const server = createServer().listen(0, "127.0.0.1").unref();
  after(() => server.closeAllConnections());
  await once(server, "listening");
  const client = new Client({
    network: toHex(coops.network),
    nodes: [`127.0.0.1:${(server.address() as AddressInfo).port}`],
  });
  await client.verifier.learnGenesis(coops.genesis);
  const fetching = context.mock.method(globalThis, "fetch");
  context.mock.timers.enable({ apis: ["setTimeout"] });
  clock += 3_600_000;
  const stop = new AbortController();
  const entries = feed(client, 9_998n, { signal: stop.signal });

  const first = entries.next();
  const [, response] = await once(server, "request");
  context.mock.timers.tick(15_000);
  response.write(feedOfOne);
  await first;
  void entries.next();
  await new Promise(setImmediate);
  context.mock.timers.tick(6_000);

  const hasHungUp = fetching.mock.calls[0]?.arguments[1]?.signal?.aborted;
  stop.abort();
  assert.equal(hasHungUp, true);
});

test("a node that gets through old blocks quickly is not left, though it brings no entry", async (context) => {
  const server = createServer().listen(0, "127.0.0.1").unref();
  after(() => server.closeAllConnections());
  await once(server, "listening");
  const nodes = [`127.0.0.1:${(server.address() as AddressInfo).port}`];
  const client = new Client({ network: toHex(coops.network), nodes });
  await client.verifier.learnGenesis(coops.genesis);
  const fetching = context.mock.method(globalThis, "fetch");
  context.mock.timers.enable({ apis: ["setTimeout"] });
  clock += 3_600_000;
  const stop = new AbortController();
  const entries = feed(client, 9_998n, { signal: stop.signal });
  const blockAt = (height: bigint) =>
    event({ proof: toHex(CertifiedHeader.encode(coops.certify(coops.header({ height })))) });

  const first = entries.next();
  const [, response] = await once(server, "request");
  context.mock.timers.tick(15_000);
  // The entry only shows the test that the blocks have been read. It is too old to count.
  response.write(blockAt(1n) + blockAt(2_000n) + feedOfOne);
  await first;
  context.mock.timers.tick(15_000);

  const hasHungUp = fetching.mock.calls[0]?.arguments[1]?.signal?.aborted;
  stop.abort();
  assert.equal(hasHungUp, false);
});

test("equal payments that are signed at once with one number are not one action", async () => {
  const { client } = await clientOf(account("value"));
  const sign = () => new Member(client, 0n, KEY).signAs(7n, open.operation);
  assert.notDeepEqual(await sign(), await sign());
});

test("no changed byte of a receipt file goes unnoticed", async () => {
  const file = coops.file(open, coops.receipt(open, done));
  const verifier = new Verifier(coops.network);
  await verifier.checkReceiptFile(file);
  for (const at of upTo(file.length)) {
    await assert.rejects(verifier.checkReceiptFile(file.with(at, (file[at] ?? 0) ^ 1)), `byte ${at}`);
  }
});

test("a verifier takes up what it learnt, and no stored point counts unless it is the roster's own", async () => {
  const next = rosterOf(1n, [0, 1, 2, 9]);
  const earlier = new Verifier(coops.network);
  await earlier.learnGenesis(coops.genesis);
  await earlier.learnEpoch(coops.handOver(next));
  const receipt = coops.receipt(open, done, { roster: next });
  earlier.checkReceipt(open, receipt);
  const learnt = structuredClone(await earlier.learnt());
  const recalling = (changed: Partial<Learnt>) => {
    const verifier = new Verifier(coops.network);
    verifier.recall({ ...learnt, ...changed });
    return verifier;
  };
  assert.deepEqual(
    recalling({}).receiptFile({ action: open, receipt }),
    earlier.receiptFile({ action: open, receipt }),
  );

  // The other root gives the key's negative, whose signatures are as easily made by whoever has the true ones.
  const { Fp2 } = bls12_381.fields;
  const negated = bls12_381.G1.Point.fromBytes(receipt.block.certificate.signature).negate().toBytes();
  const forged = { ...receipt.block, certificate: { ...receipt.block.certificate, signature: negated } };
  for (const swap of [Fp2.neg.bind(Fp2), () => bls12_381.G2.Point.BASE.y, () => ({ c0: -1n, c1: 0n })]) {
    const verifier = recalling({ ordinates: new Map([...learnt.ordinates].map(([key, y]) => [key, swap(y)])) });
    assert.throws(() => verifier.checkHeader(forged), /signature/);
    verifier.checkReceipt(open, receipt);
  }
  assert.throws(() => recalling({ changes: learnt.changes.map((each) => each.with(-1, 0x31)) }), /not the one/);
  assert.throws(() => recalling({ genesis: learnt.genesis.with(1, 0x31) }), /another network/);
});

test("a path fits its own leaf and no other place, in trees of every shape", () => {
  for (const size of upTo(20).slice(1)) {
    const leaves = upTo(size).map((index) => utf8(`leaf ${index}`));
    leaves.forEach((leaf, index) => {
      const { root, path } = tree(leaves, index);
      const places = upTo(size + 1).filter((place) => included(leaf, BigInt(place), BigInt(size), path, root));
      assert.deepEqual(places, [index]);
    });
  }
});

test("the protocol's example is signed alike with WebCrypto and without", async (context) => {
  const page = readFileSync(new URL("../../docs/PROTOCOL.md", import.meta.url), "utf8");
  context.mock.method(crypto.subtle, "importKey", () => Promise.reject(new Error("not offered")));
  for (const key of [KEY, new SigningKey(SEED)]) {
    const intention = {
      signer: 7n,
      number: 3n,
      expiry: 0n,
      operation: { kind: "transfer", recipient: 9n, amount: 300n },
    } as const;
    assert.ok(page.includes(toHex(actionId(await signAction(new Uint8Array(32).fill(0xaa), key, intention)))));
  }
});
