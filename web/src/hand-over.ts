/** What a change of an account's keys means for its closed spaces and sealed references, which open only for the keys that they were given to. */
import { accessOf, hasKey, type KeyChange, keeps } from "./access.ts";
import type { Operation } from "./actions.ts";
import { ClosedSpace } from "./closed/closed-space.ts";
import type { Signer } from "./crypto.ts";
import type { Trying } from "./failover.ts";
import type { Member } from "./member.ts";
import { queries } from "./queries.ts";
import { handOverReferences, strandedReferences } from "./references.ts";
import { equal, whole } from "./wire.ts";

export interface Stranded {
  /** Closed spaces, some of whose posts would open no more. */
  readonly spaces: readonly bigint[];
  readonly references: number;
}

/**
 * For before any change of keys. It gives a new key all that the member's can read, and every key that stays if the member's leaves. Then it
 * says what only another key that leaves can open. Go on only if that is nothing.
 * @param present the account's keys before the change
 */
export async function prepareFor(
  member: Member,
  { leaving, staying }: KeyChange,
  present: readonly Uint8Array[],
  trying: Trying = {},
): Promise<Stranded | undefined> {
  const isOwn = (key: Uint8Array) => equal(key, member.key.publicKey);
  const canOpen = crypto.subtle !== undefined && (await member.key.openingSecret?.()) !== undefined;
  for (const key of canOpen ? staying : [])
    if (leaving.some(isOwn) || !hasKey({ keys: present }, key)) await handOverForGood(member, key, trying);
  const others = leaving.filter((key) => !isOwn(key));
  if (others.length === 0) return undefined;
  return strandedBy(member, { leaving: others, staying: staying.filter((key) => canOpen || !isOwn(key)) }, trying);
}

/**
 * For before that operation. It hands over what a rotation of the member's key, or the leaving of a closed space, would lock for good. It does
 * nothing for any other, so that it never holds up a recovery or the removal of a key.
 */
export async function handOverBefore(member: Member, operation: Operation, trying: Trying = {}): Promise<void> {
  if (operation.kind === "rotateKey") {
    const own = member.key.publicKey;
    const [card] = await member.client.readNewest([queries.card(member.account)], trying);
    const access = card?.value && accessOf(card.value, card.time);
    if (!access || !keeps(access, own)) return;
    const staying = access.keys.map((key) => (equal(key, own) ? operation.newKey.key : key));
    await prepareFor(member, { leaving: [own], staying }, access.keys, trying);
  } else if (operation.kind === "leave") {
    const spaces = await ClosedSpace.allOf(member, trying);
    await spaces.find(({ number }) => number === whole(operation.space))?.handOverToMembers();
  }
}

/**
 * Gives another key of the account all that the member's can read. It hands over what it can, and throws if that is not all. A repeat sends
 * only what is still missing.
 */
export async function handOver(member: Member, key: Uint8Array, trying: Trying = {}): Promise<void> {
  await passOn(member, key, (space) => space.handOver(key), trying);
}

/** The same for before a change of keys. It believes only the grants that it has verified. */
export async function handOverForGood(member: Member, key: Uint8Array, trying: Trying = {}): Promise<void> {
  await passOn(member, key, (space) => space.handOverForGood(key), trying);
}

/**
 * The same the other way, from a key that may have left the account, as after a recovery. Says whether it opened anything that the
 * member's key lacked.
 */
export function takeOver(member: Member, former: Signer, trying: Trying = {}): Promise<boolean> {
  member.client.readAs(member.account, former).readAs(member.account, member.key);
  return passOn(member, member.key.publicKey, (space) => space.takeOver(former), trying);
}

async function passOn(
  member: Member,
  heir: Uint8Array,
  ofSpace: (space: ClosedSpace) => Promise<unknown>,
  trying: Trying,
): Promise<boolean> {
  const failures: unknown[] = [];
  const note = (error: unknown) => void failures.push(error);
  const gains: unknown[] = [await handOverReferences(member, heir, trying).catch(note)];
  for (const space of await ClosedSpace.allOf(member, trying)) gains.push(await ofSpace(space).catch(note));
  if (failures.length > 0) throw failures[0];
  return gains.some(Boolean);
}

/** What the account could no longer read after that change, if anything. It throws if no node gives what it needs to tell. */
export async function strandedBy(
  member: Member,
  change: KeyChange,
  trying: Trying = {},
): Promise<Stranded | undefined> {
  const spaces = [];
  for (const space of await ClosedSpace.allOf(member, trying))
    if (await space.isStrandedBy(change)) spaces.push(space.number);
  const references = await strandedReferences(member, change, trying);
  return spaces.length + references > 0 ? { spaces, references } : undefined;
}
