import assert from "node:assert/strict";
import { test } from "node:test";
import { Setback } from "../src/setback.ts";
import { type Pass, ReadingKeys, Visit } from "../src/visit.ts";

const NODE = "http://127.0.0.1:1";

test("a device whose clock is behind gets a private node's proof that its action is closed", async () => {
  const blockTime = BigInt(Date.now() + 86_400_000);
  const keys = new ReadingKeys();
  keys.add({ account: 1n, key: { publicKey: new Uint8Array(32), sign: async () => new Uint8Array(64) } });
  const ask = async (pass?: Pass) => {
    if (pass && pass.expiry > blockTime) return "the proof";
    throw new Setback(NODE, "expired", "the node's word");
  };

  const visit = new Visit(new Uint8Array(32), NODE, keys);

  assert.equal(
    await visit.run(ask, { account: () => 1n, needsPass: false, provedTime: async () => blockTime }),
    "the proof",
  );
});
