/** A closed space's keys, with a stand-in for the nodes. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Envelopes } from "../src/closed/envelopes.ts";
import { KeyLog } from "../src/closed/key-log.ts";
import { type Holder, KeyNote } from "../src/closed/key-note.ts";
import { Renewal } from "../src/closed/renewal.ts";
import type { Closed, SpaceView } from "../src/closed/space-view.ts";
import { SigningKey } from "../src/crypto.ts";
import type { Member } from "../src/member.ts";
import { NoAnswer, type Reason, Setback } from "../src/setback.ts";
import type { WholePost } from "../src/state.ts";
import { toHex } from "../src/wire.ts";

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

test("a node's refusal does not end the chain of notes, or complete a hand-over", async () => {
  const { log } = whereNodesSay("forbidden");
  await assert.rejects(log.back(space.secrecy), NoAnswer);

  const given = log.withoutTheUnavailable();
  assert.equal(await given.group(4n), undefined);
  assert.throws(() => given.requireAllGiven(), NoAnswer);
});

/** @param others the keys that account 6 keeps */
async function withAnEpoch(members: bigint, others: readonly Holder[]) {
  const notes: WholePost[] = [];
  const post = async (note: KeyNote) =>
    BigInt(notes.push({ number: BigInt(notes.length), text: KeyNote.encode(note) } as WholePost) - 1);
  const view = {
    keyNotes: async (posts) => notes.filter(({ number }) => posts.includes(number)),
    members: async () => [6n, own.account],
    membersAmong: async (_) => [],
    holdersOf: async (accounts) => [
      ...others.filter(({ account }) => accounts.includes(account)),
      { account: own.account, key: own.key.publicKey },
    ],
  } satisfies Partial<SpaceView> as unknown as SpaceView;
  const log = new KeyLog(view, envelopes, own);
  const renewal = new Renewal(view, log, envelopes, own);
  const inTurn = (turn: bigint) => ({ members, secrecy: { showsPast: false, turn } }) as Closed;

  const epoch = await post(await renewal.next(inTurn(0n), [], post));
  return { log, renewal, epoch, after: inTurn(1n) };
}

test("a key epoch is sound though a member is being recovered, and that member is entitled to it", async () => {
  const { log, renewal, epoch, after } = await withAnEpoch(2n, []);

  assert.ok(await renewal.isSound(after, epoch));
  assert.ok(await log.entitles(after.secrecy, epoch, 6n));
});

test("whoever seals for a large space sees that another member's key has left", async () => {
  const others = [{ account: 6n, key: SigningKey.generate().publicKey }];
  const { renewal, epoch, after } = await withAnEpoch(70n, others);
  assert.ok(await renewal.isSound(after, epoch));

  others.pop();

  assert.equal(await renewal.isSound(after, epoch), false);
});

/** `SealedPostVectorsTest` demands the same bytes of the Java library. */
test("a grant follows from its secrets alone, so that whoever has them can verify it", async () => {
  const device = new SigningKey(new Uint8Array(32)).publicKey;

  const grant = await envelopes.newGrant(device, new Map([[9n, new Uint8Array(16)]]));

  assert.equal(
    toHex(grant.secrets),
    "b8662fab077be2bceb7d21e35e9de90c0fa0cb0cbe477e4ca4907fe587ffd028e2856fbd45aa7f7bfa108678fce582e0a1f1fdfccf5b9e0422d0af09fc3e8a30",
  );
});
