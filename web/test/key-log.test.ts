/** A closed space whose key notes no node gives any more. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Envelopes } from "../src/closed/envelopes.ts";
import { KeyLog } from "../src/closed/key-log.ts";
import { Renewal } from "../src/closed/renewal.ts";
import type { Closed, SpaceView } from "../src/closed/space-view.ts";
import { SigningKey } from "../src/crypto.ts";
import type { Member } from "../src/member.ts";
import { NoAnswer, type Reason, Setback } from "../src/setback.ts";

const own = { account: 7n, key: SigningKey.generate() } as unknown as Member;
const envelopes = new Envelopes(new Uint8Array(32), 1n);
const space = { members: 1n, secrecy: { showsPast: true, turn: 3n, keyEpoch: 5n, newestNote: 5n } } as Closed;

function whereNodesSay(reason: Reason) {
  const view = {
    keyNotes: async (posts) => (posts.length > 0 ? Promise.reject(new NoAnswer(new Setback("a", reason, ""))) : []),
    members: async () => [own.account],
    membersAmong: async (_) => [],
    holdersOf: async (accounts) => accounts.map((account) => ({ account, key: own.key.publicKey })),
  } satisfies Partial<SpaceView> as unknown as SpaceView;
  const log = new KeyLog(view, envelopes, own);
  return { log, renewal: new Renewal(view, log.withoutTheUnavailable(), envelopes, own) };
}

test("a new key epoch is begun without them, and readers do not take them for absent", async () => {
  const { log, renewal } = whereNodesSay("archived");

  assert.equal(await renewal.isSound(space, 5n), false);
  const next = await renewal.next(space, [], async () => 9n);

  assert.deepEqual(
    next.groups.map(({ post }) => post),
    [9n],
  );
  await assert.rejects(log.epoch(5n), NoAnswer);
});

test("nodes that are only out of reach begin no key epoch", async () => {
  await assert.rejects(whereNodesSay("unreachable").renewal.isSound(space, 5n), NoAnswer);
});
