/** A rent from January 1970 stopped in March, and it is May. No month has a claim. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Motion, NO_BOARD } from "../src/access.ts";
import { markOf } from "../src/claims.ts";
import { hasSettledName, settledNamesOf } from "../src/collected.ts";
import { markOf as hashOf } from "../src/crypto.ts";
import { accessOf, type Client, Dues, type Query, queries, type Reading } from "../src/index.ts";
import { listed } from "../src/references.ts";
import { CLAIMED_THROUGH, OWED_THROUGH, RENT_STOPS, sorts } from "../src/sorts.ts";
import { text, toHex, varint } from "../src/wire.ts";

const [TENANT, LANDLORD] = [4n, 9n];
const [MARCH, MAY] = [70n * 86_400_000n, 130n * 86_400_000n];
const key = new Uint8Array(32).fill(1);
const rent = { kind: "monthly", key, name: "Rent", recipient: LANDLORD, amount: 50n, nextMonth: 0n } as const;
const plain = { otherKeys: [], board: NO_BOARD, votes: [], mandates: [rent] };
const verifier = {
  version: 3n,
  hadLeftVersion1Before: () => true,
  hadReachedBefore: (version: bigint): boolean => verifier.version >= version,
};
const client = { verifier } as unknown as Client;

test.mock.method(queries, "entries", (sort: unknown) => ({ sort }));

async function owedMonths(account: bigint, extension: unknown, tree = new Map<unknown, unknown>()) {
  const read = async <T>(query: Query<T>) => {
    const value = "sort" in query ? { entries: [tree.get(query.sort) ?? []].flat() } : { key, extension };
    return { value, time: MAY } as Reading<T>;
  };
  const dues = new Dues(client, account, { read, party: TENANT + LANDLORD - account });
  const all = await (account === TENANT ? dues.owedBy() : dues.owedTo());
  return all.filter(({ consent }) => consent === "accepted").map(({ month }) => month);
}

test("both sides list the arrears of a rent that was held without room", async () => {
  const held = { ...rent, held: true };
  const noteOn = (party: bigint) => ({ key: { party, mark: markOf("Rent"), slot: 0n }, value: 1n });
  const ofLandlord = new Map<unknown, unknown>([
    [sorts.tenants, { key: TENANT, value: [held] }],
    [CLAIMED_THROUGH, noteOn(TENANT)],
  ]);
  assert.deepEqual(
    await owedMonths(TENANT, { ...plain, mandates: [held] }, new Map([[OWED_THROUGH, noteOn(LANDLORD)]])),
    [0n, 1n],
  );
  assert.deepEqual(await owedMonths(LANDLORD, undefined, ofLandlord), [0n, 1n]);
});

test("two spellings of version 1 each have their months", async () => {
  const mandates = [
    { ...rent, held: true },
    { ...rent, name: "rent", amount: 10n, held: true },
  ];
  const notes = [50n, 10n].map((slot, at) => ({
    key: { party: LANDLORD, mark: markOf("Rent"), slot },
    value: BigInt(at),
  }));
  assert.deepEqual(await owedMonths(TENANT, { ...plain, mandates }, new Map([[OWED_THROUGH, notes]])), [0n, 0n, 1n]);
});

test("a tenant lists her arrears though the motion that stopped the rent is not written down", async () => {
  const trustees = [5, 6].map((each) => ({ account: BigInt(each), key: new Uint8Array(32).fill(each) }));
  const motions: Motion[] = [
    { kind: "keepOnly", key: new Uint8Array(32).fill(2) },
    { kind: "appoint", board: { areOfficers: true, quorum: 2n, delaySeconds: 0n, trustees } },
  ];
  for (const motion of motions) {
    const stored = { ...plain, votes: [{ voter: 0n, motion }], pending: { vote: 0n, due: MARCH } };
    verifier.version = 4n;
    assert.deepEqual(await owedMonths(TENANT, stored), [0n, 1n, 2n]);
    verifier.version = 3n;
    assert.deepEqual(await owedMonths(TENANT, stored), [0n, 1n]);
  }
});

test("nor does her landlord list later months", async () => {
  verifier.version = 4n;
  const listed = (due: bigint, ends: boolean) =>
    owedMonths(
      LANDLORD,
      undefined,
      new Map<unknown, unknown>([
        [sorts.tenants, { key: TENANT, value: [rent] }],
        [RENT_STOPS, { key: { party: TENANT, mark: markOf("Rent"), slot: 0n }, value: { due, ends } }],
      ]),
    );
  assert.deepEqual(await listed(MARCH, true), [0n, 1n, 2n]);
  assert.deepEqual(await listed(MARCH, false), [0n, 1n, 2n]);
  assert.deepEqual(await listed(MAY + 1n, true), [0n, 1n, 2n, 3n, 4n]);
  verifier.version = 3n;
});

test("a rent that version 2 settled is known by its name, and a sealed transfer lists only zeros for it", () => {
  const payer = {
    collected: { month: 4n, marks: [(1n << 24n) | hashOf(3, text.encode("rent"), varint.encode(LANDLORD))] },
  };
  assert.deepEqual(
    [rent, { ...rent, name: "Eggs" }].map((named) => hasSettledName(payer, named)),
    [true, false],
  );
  assert.deepEqual(settledNamesOf(payer, accessOf({ key }, MAY), 5n), ["000000"]);
});

test("many plain references do not push a settled rent out of a sealed transfer's names", () => {
  const names = listed(
    Array.from({ length: 100 }, (_, each) => markOf(`No. ${each}`)),
    ["abcdef"],
  ).map(toHex);
  assert.deepEqual([names.length, names.at(-1)], [64, "abcdef0000000000"]);
});
