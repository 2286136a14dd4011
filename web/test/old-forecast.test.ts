import assert from "node:assert/strict";
import { test } from "node:test";
import { type Board, type Mandate, NO_BOARD, type Vote } from "../src/access.ts";
import { forecastFrom } from "../src/forecast.ts";
import { Account } from "../src/state.ts";
import { decode } from "../src/wire.ts";

test("in version 1, a rent is forecast to end with its key", () => {
  const [key, next] = [new Uint8Array(32).fill(1), new Uint8Array(32).fill(2)];
  const rent: Mandate = { kind: "monthly", key, name: "Rent", recipient: 1n, amount: 5n, nextMonth: 0n, held: false };
  const extension = { otherKeys: [], board: NO_BOARD, votes: [], mandates: [rent] };
  const tenant = { ...decode(Account, new Uint8Array(46)), key, extension };
  const rotation = { kind: "rotateKey", newKey: { key: next, possession: new Uint8Array(64) } } as const;

  const ended = [1n, 2n].map((version) => forecastFrom(() => tenant, 0n, 0n, key, rotation, version).endedMandates);

  assert.deepEqual(ended, [[rent], []]);
});

const keyOf = (account: bigint) => new Uint8Array(32).fill(Number(account) + 1);
const trustee = (account: bigint) => ({ account, key: keyOf(account) });
const former = (account: bigint) => ({ account, key: keyOf(account + 10n) });
const recovery = { kind: "recover", account: 0n, newKey: { key: keyOf(20n), possession: new Uint8Array(64) } } as const;

/** Of account 1's vote to recover account 0, in versions 1 and 2. */
function forecasts(board: Board, votes: Vote[] = [], change = recovery) {
  const accounts = (number: bigint) => ({
    ...decode(Account, new Uint8Array(46)),
    key: keyOf(number),
    extension: number === 0n ? { otherKeys: [], board, votes, mandates: [] } : undefined,
  });
  return [1n, 2n].map((version) => forecastFrom(accounts, 0n, 1n, keyOf(1n), change, version));
}

test("in version 1, a guardian who has changed keys has no vote", () => {
  const board = { ...NO_BOARD, quorum: 2n, trustees: [former(1n), trustee(2n), trustee(3n)] };
  assert.deepEqual(
    forecasts(board).map(({ when }) => when),
    ["refused", "needs votes"],
  );
});

test("nor is one counted among the voters", () => {
  const board = { ...NO_BOARD, quorum: 2n, trustees: [trustee(1n), trustee(2n), former(3n), former(4n)] };
  const votes: Vote[] = [
    { voter: 0n, motion: { kind: "halt" } },
    { voter: 2n, motion: { kind: "keepOnly", key: recovery.newKey.key } },
  ];
  assert.deepEqual(
    forecasts(board, votes).map(({ when }) => when),
    ["after delay", "needs votes"],
  );
});

test("and one officer's vote to recover a treasury does not lock it", () => {
  const board = { areOfficers: true, quorum: 2n, delaySeconds: 0n, trustees: [trustee(1n), trustee(2n)] };
  assert.deepEqual(
    forecasts(board).map(({ locked }) => locked),
    [false, true],
  );
});

test("nor is a treasury's recovery refused as late", () => {
  const board = { areOfficers: true, quorum: 2n, delaySeconds: 0n, trustees: [trustee(1n), trustee(2n)] };
  const late = { ...recovery, newKey: { ...recovery.newKey, key: keyOf(0n) } };
  assert.deepEqual(
    forecasts(board, [], late).map(({ when }) => when),
    ["needs votes", "refused"],
  );
});

test("in version 1, a second spelling is another mandate", () => {
  const key = keyOf(0n);
  const called = (name: string): Mandate => ({
    kind: "monthly",
    key,
    name,
    recipient: 1n,
    amount: 5n,
    nextMonth: 0n,
    held: false,
  });
  const of = (mandates: Mandate[], motion: Vote["motion"]) => {
    const tenant = {
      ...decode(Account, new Uint8Array(46)),
      key,
      extension: { otherKeys: [], board: NO_BOARD, votes: [], mandates },
    };
    return forecastFrom(() => tenant, 0n, 0n, key, { kind: "vote", account: 0n, motion }, 1n);
  };

  assert.equal(of([called("Rent")], { kind: "grant", mandate: called("rent") }).verdict, "done");
  assert.equal(of([called("Rent")], { kind: "cancel", name: "rent" }).verdict, "no mandate");
  assert.deepEqual(of([called("Rent"), called("rent")], { kind: "cancel", name: "rent" }).endedMandates, [
    called("rent"),
  ]);
});
