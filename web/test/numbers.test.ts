/** Plain JavaScript can hand in anything where the types ask for a `bigint`. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Action,
  answerTo,
  Client,
  entryAt,
  feed,
  formatLink,
  Member,
  Operation,
  PaymentRun,
  provePossession,
  queries,
  rowsBefore,
  signAction,
  statement,
} from "../src/index.ts";
import { KEY, SEED } from "./federation.ts";

const options = { network: "ab".repeat(32), nodes: ["node.example:1"] };
const client = new Client(options);
const member = new Member(client, 0n, KEY);
/** So that a call which fails to check its numbers asks no node. */
const stopped = { signal: AbortSignal.abort() };
const transfer = { kind: "transfer", recipient: 1n, amount: 1n } as const;
const intention = { signer: 0n, number: 1n, expiry: 2n, operation: transfer };
const footing = { lines: { position: 1n, head: SEED }, balance: 0n };
const run = new PaymentRun("Wages", [transfer]);

const CALLS: Record<string, (value: never) => unknown> = {
  "an amount": (amount) => member.signAs(0n, { ...transfer, amount }),
  "a recipient": (recipient) => member.signAs(0n, { ...transfer, recipient }),
  "an action's number": (number) => member.signAs(number, transfer),
  "an expiry": (expiry) => signAction(SEED, KEY, { ...intention, expiry }),
  "issued credits": (amount) => Operation.encode({ kind: "propose", change: { ...transfer, kind: "issue", amount } }),
  "a row's amount": (amount) => new PaymentRun("Wages", [{ recipient: 1n, amount }]),
  "a row's place": (row) => run.payment(0n, row),
  "a row's payer": (payer) => run.payment(payer, 0),
  "a batch's place": (index) => run.batch(index),
  "a request's amount": (amount) => formatLink("", { kind: "pay", networkTag: SEED.slice(0, 4), account: 0n, amount }),
  "a member's account": (account) => new Member(client, account, KEY),
  "a count of numbers": (count) => member.takeNumbers(count, stopped),
  "the account of a new key": (account) => provePossession(KEY, account),
  "a client's position": (position) => new Client({ ...options, position }),
  "an account to read": (account) => queries.account(account),
  "a post to read": (post) => queries.post(post),
  "a run's payer": (payer) => queries.run(payer, "Wages"),
  "a statement's account": (account) => statement(client, account, {}, stopped),
  "a period's start": (from) => statement(client, 0n, { from }, stopped),
  "a period's end": (until) => statement(client, 0n, { until }, stopped),
  "a count of lines": (count) => rowsBefore(client, 0n, footing, { count, ...stopped }).next(),
  "an entry's position": (position) => entryAt(client, position, stopped),
  "a feed's position": (after) => feed(client, after, stopped).next(),
  "a feed's account": (account) => feed(client, 0n, { accounts: [account], ...stopped }).next(),
  "an answered post": (post) => answerTo(post, "Yes"),
};

for (const [what, call] of Object.entries(CALLS)) {
  test(`${what} must be a whole number`, async () => {
    for (const value of [99.99, 0.5, NaN, Infinity, -1, -1n, 2 ** 53, 2n ** 63n, "7", true, null, [7]]) {
      await assert.rejects(async () => call(value as never), /whole number|at least 1/, String(value));
    }
  });
}

test("a duration must be a number that is not negative", async () => {
  for (const value of [NaN, -1, "5", 5n, null] as never[]) {
    assert.throws(() => new Client({ ...options, leastPatienceMillis: value }), /milliseconds/);
    const read = async () => client.read(queries.account(0n), { patienceMillis: value, ...stopped });
    await assert.rejects(read, /milliseconds/);
  }
});

test("a whole `number` means the same as its `bigint`", async () => {
  const plain = { signer: 0, number: 1, expiry: 2, operation: { ...transfer, recipient: 1, amount: 300 } };
  const exact = await signAction(SEED, KEY, { ...intention, operation: { ...transfer, amount: 300n } });
  assert.deepEqual(Action.encode(await signAction(SEED, KEY, plain as never)), Action.encode(exact));
  assert.equal((await signAction(SEED, KEY, plain as never)).number, 1n);
  assert.deepEqual(queries.run(1 as never, "May").question, queries.run(1n, "May").question);
  assert.equal(new PaymentRun("Wages", [{ recipient: 1, amount: 300 } as never]).rows[0]?.amount, 300n);
});

test("a query can be handed to `map`, which passes more arguments", () => {
  assert.deepEqual([7n].map(queries.account)[0]?.question, { kind: "account", number: 7n });
});

test("a run has no row or batch past its end", () => {
  assert.throws(() => run.payment(0n, 1), /whole number from 0 to 0/);
  assert.throws(() => run.batch(1), /whole number from 0 to 0/);
});
