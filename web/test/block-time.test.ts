/** Whether a network is taken to be running, by a device whose clock says otherwise. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { BlockTime } from "../src/block-time.ts";

test("an old block is taken for the present only if it has kept pace with the one before", ({ mock }) => {
  let elapsed = 50_000;
  mock.method(performance, "now", () => elapsed);
  const time = new BlockTime(async () => {});
  const old = BigInt(Date.now() - 3_600_000);
  const isFreshAfter = (millis: number, block: bigint) => {
    elapsed += millis;
    time.saw(block);
    return time.isFresh;
  };

  assert.equal(isFreshAfter(0, old), false);
  assert.equal(isFreshAfter(100, old), false);
  assert.equal(isFreshAfter(1_000, old + 1_100n), true);
  assert.equal(isFreshAfter(60_000, old + 9_000n), false);
  assert.equal(isFreshAfter(0, BigInt(Date.now())), true);
});

test("two stalled nodes that are a block apart do not pass for a running network", () => {
  const time = new BlockTime(async () => {});
  const [one, other, old] = [{}, {}, BigInt(Date.now() - 3_600_000)];
  time.saw(old, one);
  time.saw(old + 1_000n, other);
  assert.equal(time.isFresh, false);

  time.saw(old + 1_100n, one);
  assert.equal(time.isFresh, true);
});
