/** The page counts proxies as the ledger does. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Operation } from "../src/actions.ts";
import { type Change, type Council, votesFor } from "../src/index.ts";
import { decode } from "../src/wire.ts";

const budgets: Change = { kind: "scaleBudgets", quota: "memory", percent: 200n };
const proposal = { number: 0n, proposerSeatId: 0n, time: 0n, change: budgets, approvers: [0n] };
const council = (seatIds: bigint[], objectors: bigint[] = []) =>
  ({
    roster: { seats: Array(7) },
    proxies: seatIds.map((seatId) => ({ seatId, holder: 0n, waitSeconds: 1n, namedTime: 5n })),
    proxyVotes: [{ proposal: 0n, objectors, approvals: [{ seatId: 0n, time: 20n }] }],
    stalled: 300n,
  }) as unknown as Council;

test("a proxy counts after the wait, which stalls put off", () => {
  assert.equal(votesFor(council([1n]), proposal, 1319n), 1);
  assert.equal(votesFor(council([1n]), proposal, 1320n), 2);
});

test("but not for an objector, for a third of the seats, or beyond budgets and ceilings", () => {
  assert.equal(votesFor(council([1n, 2n], [2n]), proposal, 9999n), 2);
  assert.equal(votesFor(council([1n, 2n, 3n, 4n]), proposal, 9999n), 3);
  const change: Change = { kind: "bundle", reason: "", parts: [budgets, { kind: "remove", seatId: 3n }] };
  assert.equal(votesFor(council([1n]), { ...proposal, change }, 9999n), 1);
});

test("a list needs no reason, and a card may be blank, as the ledger has it", () => {
  const change: Change = { kind: "bundle", reason: "", parts: [budgets, { kind: "remove", seatId: 3n }] };
  const operations: Operation[] = [
    { kind: "propose", change },
    { kind: "setCard", name: "", contact: "" },
  ];
  for (const each of operations) assert.deepEqual(decode(Operation, Operation.encode(each)), each);
});
