/** A busy client has its certificates checked on another thread, and believes no more for that. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { after, type TestContext, test } from "node:test";
import { Worker } from "node:worker_threads";
import type { CertifiedHeader } from "../src/blocks.ts";
import { Frame, TaggedRequest } from "../src/frames.ts";
import { Action, Client, decode, OutcomeUnknown, toHex, Unproved, Verifier } from "../src/index.ts";
import { concat, Reader } from "../src/wire.ts";
import { Federation, rosterOf, upTo } from "./federation.ts";

const coops = new Federation(rosterOf(0n, upTo(4)));
const good = coops.certify(coops.header());
const other = coops.certify(coops.header({ height: 5n }));
const signedWith = ({ header, certificate }: CertifiedHeader, signature: Uint8Array) => ({
  header,
  certificate: { ...certificate, signature },
});

function watchTheThread(t: TestContext): () => unknown[] {
  const { mock } = t.mock.method(Worker.prototype, "emit");
  return () => mock.calls.filter((call) => call.arguments[0] === "message").map((call) => call.arguments[1]);
}

test("what was checked ahead is judged as it would have been", async (t) => {
  const verdicts = watchTheThread(t);
  const verifier = new Verifier(coops.network);
  await verifier.learnGenesis(coops.genesis);
  const forgeries = [
    signedWith(good, new Uint8Array(48).fill(0xff)),
    signedWith(good, other.certificate.signature),
    { header: other.header, certificate: good.certificate },
    { header: good.header, certificate: { ...good.certificate, signers: Uint8Array.of(0b0111) } },
    coops.certify(good.header, coops.roster, [0, 1]),
  ];

  await Promise.all([...forgeries, good, good].map((each) => verifier.checkAhead(each)));

  // Neither the repeat nor the one with too few signers gets so far.
  assert.deepEqual(verdicts(), [false, false, false, false, true]);
  verifier.checkHeader(good);
  for (const forgery of forgeries) assert.throws(() => verifier.checkHeader(forgery), Unproved);
});

test("a busy client uses the thread, and a forged certificate fails only its own action", async (t) => {
  const FORGED = 17;
  const actions = await Promise.all(
    upTo(24).map((signer) => coops.sign({ kind: "transfer", recipient: 1n, amount: 1n }, { signer: BigInt(signer) })),
  );
  const receipts = actions.map((action) => coops.receipt(action, { verdict: "done", created: undefined }));
  const server = createServer(async (incoming, response) => {
    const frames: Frame[] = [];
    for (const reader = new Reader(await buffer(incoming)); reader.remaining > 0; ) {
      const { tag, request } = TaggedRequest.read(reader);
      const signer = "action" in request ? Number(decode(Action, request.action).signer) : 0;
      const { inclusion, block } = receipts[signer] as (typeof receipts)[number];
      const anchor = signer === FORGED ? signedWith(block, good.certificate.signature) : block;
      frames.push({ kind: "at", anchor }, { kind: "reply", tag, reply: { kind: "receipt", inclusion } });
    }
    response.end(concat(...frames.map(Frame.encode)));
  })
    .listen(0, "127.0.0.1")
    .unref();
  after(() => server.closeAllConnections());
  await once(server, "listening");
  const nodes = [`127.0.0.1:${(server.address() as AddressInfo).port}`];
  const client = new Client({ network: toHex(coops.network), nodes, leastPatienceMillis: 30_000 });
  await client.verifier.learnGenesis(coops.genesis);
  const verdicts = watchTheThread(t);

  const results = await Promise.all(
    actions.map((action) => client.submit(action, { patienceMillis: 0 }).catch((error) => error)),
  );

  assert.ok(results[FORGED] instanceof OutcomeUnknown);
  assert.deepEqual(results.toSpliced(FORGED, 1), receipts.toSpliced(FORGED, 1));
  assert.equal(verdicts().filter(Boolean).length, actions.length - 1);
});
