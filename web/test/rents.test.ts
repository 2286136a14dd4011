import assert from "node:assert/strict";
import { test } from "node:test";
import { collectionOf } from "../page/rents.ts";
import { type Line, lookalikeOf, Operation, type Verifier } from "../src/index.ts";

const JANUARY = 12n * 57n;
const mandate = {
  kind: "monthly",
  key: new Uint8Array(32),
  name: "Rent",
  recipient: 1n,
  amount: 3n,
  nextMonth: JANUARY,
} as const;
const rent = { payer: 0n, mandate, month: JANUARY, isDue: true, isPaid: false };

test("a network that has yet to move gets a collection that it knows, and only for the month that is meant", () => {
  const kindAt = (time: string, isInVersion1: boolean) =>
    Operation.encode(collectionOf(rent, { isInVersion1, now: BigInt(Date.parse(time)) }))[0];
  assert.equal(kindAt("2027-01-31T12:00Z", true), 33);
  assert.throws(() => kindAt("2027-02-01T07:30Z", true), /would pay for Feb 2027/);
  assert.equal(kindAt("2027-02-01T07:30Z", false), 36);
});

test("a first rent that was paid in advance is still in doubt once a later month is collected", () => {
  const verifier = { hadLeftVersion1Before: () => true } as unknown as Verifier;
  const time = BigInt(Date.parse("2026-12-28T12:00Z"));
  const later = { ...mandate, nextMonth: JANUARY + 2n, hasBegun: true };
  const isInDoubt = (number: bigint | undefined) => {
    const line = { flow: "received", counterparty: 0n, amount: 3n, reference: "Rent", time, number } as Line;
    return lookalikeOf(rent, [later], [line], "received", verifier) !== undefined;
  };
  assert.equal(isInDoubt(undefined), true);
  assert.equal(isInDoubt(7n), false, "the landlord's own collection was for an earlier month");
});

test("a part that went to a month is in no doubt once the rent has been set up anew from the next", () => {
  const verifier = { hadLeftVersion1Before: () => true } as unknown as Verifier;
  const time = BigInt(Date.parse("2027-01-12T12:00Z"));
  const part = { flow: "received", counterparty: 0n, amount: 1n, reference: "Rent", time } as Line;
  const raised = { ...mandate, nextMonth: JANUARY + 1n, hasBegun: false };
  assert.equal(lookalikeOf(rent, [raised], [part], "received", verifier), undefined);
});
