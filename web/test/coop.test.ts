import assert from "node:assert/strict";
import { test } from "node:test";
import { Coop } from "../src/quotas.ts";
import { decode } from "../src/wire.ts";

const bare = decode(Coop, new Uint8Array(22));

test("a co-op's record reads back with or without its tree and its backing", () => {
  for (const tree of [undefined, { page: 0n, hash: new Uint8Array(32), numbers: 1n, spares: 0n }]) {
    for (const backing of [undefined, { ceiling: 500n, backed: 0n }, { ceiling: 2n ** 62n, backed: 2n ** 62n }]) {
      const coop = { ...bare, tree, backing };
      assert.deepEqual(decode(Coop, Coop.encode(coop)), coop);
    }
  }
});
