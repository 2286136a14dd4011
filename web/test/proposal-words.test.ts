/** Whoever follows a vote on the page must see all that it would change. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { changeWords } from "../page/words.ts";

const limit = { bytes: 1_000_000n, refillPerHour: 2_000n };
const budget = { weight: 1n, memory: 33_554_432n, business: limit, personal: limit, posts: 3_000n, history: 4_000n };
const [nodeKey, blockKey, possession] = [32, 96, 48].map((length) => new Uint8Array(length).fill(7)) as [
  Uint8Array,
  Uint8Array,
  Uint8Array,
];
const seat = { id: 4n, nodeKey, blockKey, operatorKey: nodeKey, address: "node.example:8800" };

/** The value, once for each of its fields, with that field changed. */
function variations(value: unknown): unknown[] {
  if (typeof value === "bigint") return [2n * value];
  if (typeof value === "string") return [`x${value}`];
  if (value instanceof Uint8Array) return [value.map((byte) => byte + 1)];
  return Object.entries(value as object)
    .filter(([field]) => field !== "kind" && field !== "possession")
    .flatMap(([field, inner]) => variations(inner).map((other) => ({ ...(value as object), [field]: other })));
}

for (const change of [
  { kind: "setBudget", coop: 4n, budget },
  { kind: "admit", seat, possession },
  { kind: "replace", seat, possession },
] as const) {
  test(`each field of a proposal to ${change.kind} shows in its words`, () => {
    const all = [change, ...(variations(change) as (typeof change)[])];
    assert.equal(new Set(all.map((one) => changeWords(one))).size, all.length);
  });
}

test("beside the present budget, a new one is told by what differs", () => {
  assert.equal(
    changeWords({ kind: "setBudget", coop: 4n, budget: { ...budget, memory: 200_000_000n } }, budget),
    "Give co-op 4 a new budget: memory 200.0 MB in place of 33.6 MB",
  );
});
