/** A busy client's requests share exchanges, against a scripted node over real HTTP. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import { Frame, TaggedRequest } from "../src/frames.ts";
import { Action, Client, decode, OutcomeUnknown, pause, toHex } from "../src/index.ts";
import { concat, Reader } from "../src/wire.ts";
import { Federation, rosterOf, upTo } from "./federation.ts";

const coops = new Federation(rosterOf(0n, upTo(4)));
const [REFUSED, IGNORED, CANCELLED] = [7n, 8n, 9n];
const actions = await Promise.all(
  upTo(12).map((number) =>
    coops.sign({ kind: "transfer", recipient: 1n, amount: 1n }, { signer: 0n, number: BigInt(number) }),
  ),
);
const receipts = actions.map((action) => coops.receipt(action, { verdict: "done", created: undefined }));

function framesFor(tag: bigint, { number }: Action): Frame[] {
  if (number === IGNORED || number === CANCELLED) return [{ kind: "taken", tag }];
  if (number === REFUSED)
    return [{ kind: "reply", tag, reply: { kind: "problem", name: "wrong-key", detail: "", overQuota: undefined } }];
  const { inclusion, block } = receipts[Number(number)] as (typeof receipts)[number];
  return [
    { kind: "taken", tag },
    { kind: "at", anchor: block },
    { kind: "reply", tag, reply: { kind: "receipt", inclusion } },
  ];
}

test("requests share an exchange, and none waits for another or fails with it", async () => {
  const sizes: number[] = [];
  const server = createServer(async (incoming, response) => {
    const asked = [];
    for (const reader = new Reader(await buffer(incoming)); reader.remaining > 0; )
      asked.push(TaggedRequest.read(reader));
    sizes.push(asked.length);
    const frames = asked.flatMap(({ tag, request }) =>
      "action" in request ? framesFor(tag, decode(Action, request.action)) : [],
    );
    const body = concat(...frames.map(Frame.encode));
    // The pieces end in the middle of frames.
    for (let at = 0; at < body.length; at += 333) {
      response.write(body.subarray(at, at + 333));
      await pause(1);
    }
    if (asked.length === 1) response.end();
  })
    .listen(0, "127.0.0.1")
    .unref();
  after(() => server.closeAllConnections());
  await once(server, "listening");
  const nodes = [`127.0.0.1:${(server.address() as AddressInfo).port}`];
  const client = new Client({ network: toHex(coops.network), nodes });
  await client.verifier.learnGenesis(coops.genesis);
  const [early, late] = [new AbortController(), new AbortController()];

  const results = actions.map((action) =>
    client
      .submit(action, { patienceMillis: 0, signal: (action.number === CANCELLED ? early : late).signal })
      .catch((error) => error),
  );
  await results[3];
  early.abort("cancelled");
  const ended = await Promise.all(results.toSpliced(Number(IGNORED), 1));
  late.abort("still open");

  assert.deepEqual(sizes.sort(), [1, 1, 1, 9]);
  assert.equal(ended.filter((each) => each.inclusion).length, 9);
  assert.ok(ended[Number(REFUSED)] instanceof OutcomeUnknown);
  assert.deepEqual([await results[Number(CANCELLED)], await results[Number(IGNORED)]], ["cancelled", "still open"]);
});
