/**
 * Answers of the Java ledger. After one stall, a recovery, an invitation, an election and an amendment each began to last 100 s. Then
 * the network stood still for 200 s.
 */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { accessOf, isContested, type Query, queries, sorts } from "../src/index.ts";
import { SEATING_MILLIS } from "../src/polls.ts";
import { Answer, openProof } from "../src/queries.ts";
import { decode, fromHex } from "../src/wire.ts";

const ANSWERS = JSON.parse(readFileSync(new URL("stalled-answers.json", import.meta.url), "utf8"));
const [OWNER, TREASURY, INVITED] = [4n, 11n, 16n];
const [ANNOUNCED, ENDS] = [1_160_000n, 1_360_000n];

function read<T>(name: string, query: Query<T | undefined>) {
  const { proof, anchor } = decode(Answer, fromHex(ANSWERS[name]));
  const { value, time } = openProof(query, proof, anchor);
  assert.ok(value);
  return { value, time };
}

test("a delay has not run in the stall, but an invitation's life has", () => {
  for (const { value, time } of [read("account", queries.account(OWNER)), read("card", queries.card(OWNER))])
    assert.equal(accessOf(value, time).pending?.due, ENDS);
  assert.equal(read("invitation", queries.card(INVITED)).value.extension?.pending?.due, ANNOUNCED);
});

test("nor has a poll", () => {
  const polls = read("polls", queries.entries(sorts.polls, 0n, 0n, 9)).value.entries;
  assert.deepEqual(
    polls.map(({ value }) => [value.closes, value.announced, value.turn, value.amendment?.treasury]),
    [
      [ENDS, ANNOUNCED, 1n, undefined],
      [ENDS, ANNOUNCED, 0n, TREASURY],
    ],
  );
});

test("an amendment waits for the election that was called before it", () => {
  const { value, time } = read("constitution", queries.entry(sorts.constitution, TREASURY, true));
  assert.ok(isContested(value, time));
  assert.deepEqual(value.agenda?.amendment, { poll: 2n, bylaws: undefined, closes: ENDS, due: ENDS + SEATING_MILLIS });
});
