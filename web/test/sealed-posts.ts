/** One device's way from a closed space's notes to a post's text or a record's value, and forgeries that must not get through. */
import { Envelopes, SealedText } from "../src/closed/envelopes.ts";
import { pairOfDevice } from "../src/closed/hpke.ts";
import { deviceOf, KeyNote, placeOf } from "../src/closed/key-note.ts";
import { SigningKey } from "../src/crypto.ts";
import { type Decoded, decode, record, toHex, varint } from "../src/wire.ts";

/** Not that of the other vectors, which changes with the format of the state. */
const NETWORK = new Uint8Array(32);
const Case = record({
  space: varint,
  group: KeyNote,
  epoch: KeyNote,
  grant: KeyNote,
  ask: KeyNote,
  turn: varint,
  author: varint,
  text: SealedText,
});

const contextOf = (envelopes: Envelopes, author: bigint, recordKey?: string) =>
  recordKey ? envelopes.recordContext(author, recordKey) : envelopes.textContext(author);

/** For the key that is second in its group, as account 7. */
export async function opened(key: SigningKey, given: Uint8Array, recordKey?: string): Promise<string> {
  const { space, group, epoch, grant, ask, turn, author, text } = decode(Case, given);
  if (group.kind !== "group" || epoch.kind !== "epoch" || grant.kind !== "grant" || ask.kind !== "ask")
    return "other notes";
  const [envelopes, own] = [new Envelopes(NETWORK, space), await pairOfDevice(key)];
  const ofGroup = await envelopes.unwrap(group, 1, own);
  if (!ofGroup) return "no group";
  const secret = await envelopes.unwrap(epoch, placeOf(epoch, 7n), await envelopes.pairOf(ofGroup));
  if (!secret) return "no epoch";
  if (!envelopes.isSigned(group) || !envelopes.isSignedFor(epoch, turn)) return "unsigned";
  const plain = await envelopes.openText(secret, contextOf(envelopes, author, recordKey), text.ciphertext);
  if (!plain) return "no text";
  const past = await envelopes.openSecrets(epoch, epoch.past, epoch.pastSecrets, await envelopes.pairOf(secret));
  const granted = await envelopes.openSecrets(grant, grant.epochs, grant.secrets, own);
  const secrets = [...past, ...granted].map(([number, each]) => `${number}=${toHex(each)}`);
  return [new TextDecoder().decode(plain), ...secrets, ...ask.epochs].join(" ");
}

async function sealedFor(key: SigningKey, recordKey?: string) {
  const [envelopes, other] = [new Envelopes(NETWORK, 2n), SigningKey.generate()];
  const holders = [
    { account: 3n, key: other.publicKey },
    { account: 7n, key: key.publicKey },
    { account: 300n, key: new Uint8Array(32) },
  ];
  const secretOf = (epoch: bigint) => new Map([[epoch, new Uint8Array(16).fill(Number(epoch))]]);
  const group = await envelopes.newGroup(3n, other, holders);
  const epoch = await envelopes.newEpoch(4n, 3n, other, new Map([[200n, group]]), secretOf(5n));
  const text = decode(
    SealedText,
    await envelopes.sealText(201n, epoch, contextOf(envelopes, 3n, recordKey), new TextEncoder().encode("Grüße")),
  );
  const ask = { kind: "ask", asker: { account: 7n, key: key.publicKey }, epochs: [9n] } as const;
  return {
    space: 2n,
    group,
    epoch,
    grant: await envelopes.newGrant(key.publicKey, secretOf(9n)),
    ask,
    turn: 4n,
    author: 3n,
    text,
  };
}

export async function sealedRecordVectors(key: SigningKey) {
  const sound = await sealedFor(key, "hall/1");
  const cases = [
    ["as it was sealed", "hall/1", sound],
    ["moved to another key", "hall/2", sound],
    ["copied by another owner", "hall/1", { ...sound, author: 7n }],
    ["a post's text", "hall/1", await sealedFor(key)],
  ] as const;
  return Promise.all(
    cases.map(async ([name, recordKey, each]) => {
      const given = Case.encode(each);
      return { name, recordKey, given: toHex(given), result: await opened(key, given, recordKey) };
    }),
  );
}

export async function sealedPostVectors(key: SigningKey) {
  const sound = await sealedFor(key);
  const { group, epoch, text } = sound;
  const cases: Record<string, Partial<Decoded<typeof Case>>> = {
    "as it was sealed": {},
    "in another space": { space: 3n },
    "its key epoch posted again in a later turn": { turn: 6n },
    "copied by another author": { author: 7n },
    "a device added to the group": {
      group: { ...group, devices: [...group.devices, deviceOf({ account: 400n, key: key.publicKey })] },
    },
    "the epoch's wraps under another group": {
      epoch: { ...epoch, groups: epoch.groups.map((ref) => ({ ...ref, post: 199n })) },
    },
    "too few wraps": { group: { ...group, wraps: [] } },
    "a wrap for a point of small order": { group: { ...group, wraps: group.wraps.map(() => new Uint8Array(64)) } },
    "another note's signature": { epoch: { ...epoch, signature: group.signature } },
    "a text that is too short": { text: { ...text, ciphertext: text.ciphertext.slice(0, 20) } },
  };
  return Promise.all(
    Object.entries(cases).map(async ([name, change]) => {
      const given = Case.encode({ ...sound, ...change });
      return { name, given: toHex(given), result: await opened(key, given) };
    }),
  );
}
