/** A request that was paid under version 1 is on the statement, and nowhere else. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { after, mock, test } from "node:test";
import { hash } from "../src/crypto.ts";
import { Frame, TaggedRequest } from "../src/frames.ts";
import {
  AlreadyPaid,
  asSearched,
  Client,
  Member,
  meaningOf,
  NotSent,
  Outbox,
  toHex,
  type Verifier,
} from "../src/index.ts";
import { NO_LINES } from "../src/lines.ts";
import { Account } from "../src/state.ts";
import { concat, decode } from "../src/wire.ts";
import { Federation, KEY, rosterOf, TIME, upTo } from "./federation.ts";
import { LINES, pageOfLines } from "./lines.ts";

const NOW = TIME + 365n * 86_400_000n;
mock.method(Date, "now", () => Number(NOW));
const page = pageOfLines(LINES.slice(-1));
const lines = { position: 301n, head: hash(NO_LINES.head, page.lines) };
const RENT = { kind: "payRequest", recipient: 1n, amount: 25n, reference: "rent ✓", made: 0n } as const;

/** Its store refuses every action with "signed". */
async function outboxOfANetworkFoundedIn(version: bigint, givesLines = true, time = NOW): Promise<Outbox> {
  const coops = new Federation(rosterOf(0n, upTo(4), version), (state) => ({
    ...state,
    accounts: state.accounts.map((bytes) => Account.encode({ ...decode(Account, bytes), lines, extension: undefined })),
  }));
  const server = createServer(async (incoming, response) => {
    const reply =
      decode(TaggedRequest, await buffer(incoming)).request.kind === "lines" && givesLines
        ? ({ kind: "lines", page } as const)
        : ({ kind: "value", proof: coops.proof([["accounts", 0]]) } as const);
    response.end(
      concat(
        Frame.encode({ kind: "genesis", genesis: coops.genesis }),
        Frame.encode({ kind: "at", anchor: coops.certify(coops.header({ time, position: 400n })) }),
        Frame.encode({ kind: "reply", tag: 0n, reply }),
      ),
    );
  })
    .listen(0, "127.0.0.1")
    .unref();
  after(() => server.closeAllConnections());
  await once(server, "listening");
  const client = new Client({
    network: toHex(coops.network),
    nodes: [`127.0.0.1:${(server.address() as AddressInfo).port}`],
  });
  const refuse = () => Promise.reject(new Error("signed"));
  const store = { actions: () => [], note: async () => undefined, add: refuse, remove: refuse, updateNote: refuse };
  return new Outbox(new Member(client, 0n, KEY), store, { patienceMillis: 0 });
}

test("a request that the statement shows as paid a year ago is paid again only on purpose", async () => {
  const outbox = await outboxOfANetworkFoundedIn(1n);
  await assert.rejects(outbox.send(RENT), AlreadyPaid);
  await assert.rejects(outbox.send({ ...RENT, made: TIME / 1000n + 3600n }), AlreadyPaid);
  await assert.rejects(outbox.send(RENT, { position: 301n, time: 0n }), /signed/);
  await assert.rejects(outbox.send({ ...RENT, amount: 26n }), /signed/);
  await assert.rejects(outbox.send({ ...RENT, made: NOW / 1000n }), /signed/);
});

test("without the statement it is not paid, unless the network never ran version 1", async () => {
  await assert.rejects((await outboxOfANetworkFoundedIn(1n, false)).send(RENT), NotSent);
  await assert.rejects((await outboxOfANetworkFoundedIn(2n, false)).send(RENT), /signed/);
});

test("nor on an old answer of version 1, which may hide the move", async () => {
  const outbox = await outboxOfANetworkFoundedIn(1n, true, NOW - 3_600_000n);
  await assert.rejects(outbox.send({ ...RENT, amount: 26n }), NotSent);
});

test("version 3 is told that an old request was searched for, and the outbox still knows that action as the request", () => {
  const verifierOf = (version: bigint) =>
    ({ version, hadLeftVersion1Before: (time: bigint) => TIME < time }) as Verifier;
  const recent = { ...RENT, made: NOW / 1000n };
  assert.deepEqual([asSearched(RENT, verifierOf(2n)), asSearched(recent, verifierOf(3n))], [RENT, recent]);
  const signed = asSearched(RENT, verifierOf(3n));
  assert.deepEqual([signed, meaningOf(signed, undefined)], [{ ...RENT, made: 1n << 51n }, RENT]);
});
