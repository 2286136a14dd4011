/** What a change of the member's own keys means for all their closed spaces and sealed references. */
import {
  ClosedSpace,
  empowers,
  equal,
  handOver,
  handOverForGood,
  hasKey,
  type KeyChange,
  keeps,
  pause,
  type Signer,
  type Stranded,
  strandedBy,
  takeOver,
  toHex,
} from "../src/index.ts";
import type { Session } from "./session.ts";

let retryMillis = 2_000;

export const canOpenSpaces = async ({ key }: Session) => isSecureContext && (await key.openingSecret()) !== undefined;

/** It hands over all that it can, and throws if that is not all. */
export async function handOverTo(session: Session, key: Uint8Array, give = handOver): Promise<void> {
  if (await canOpenSpaces(session)) await give(session.member, key, session.connection.once);
}

/** For before the member leaves that closed space. It throws unless it has handed over all that it can open. */
export async function handOverToMembers(session: Session, space: bigint): Promise<void> {
  if (await canOpenSpaces(session))
    await new ClosedSpace(session.member, space, session.connection.once).handOverToMembers();
}

/**
 * For before a change of the member's keys. It gives a new key all that this device can read, and every key that stays if this one leaves.
 * Then it says what only another key that leaves can open.
 */
export async function prepareFor(
  session: Session,
  { leaving, staying }: KeyChange,
  present: readonly Uint8Array[],
): Promise<Stranded | undefined> {
  const isOwn = (key: Uint8Array) => equal(key, session.key.publicKey);
  for (const key of staying)
    if (leaving.some(isOwn) || !hasKey({ keys: present }, key)) await handOverTo(session, key, handOverForGood);
  const others = leaving.filter((key) => !isOwn(key));
  if (others.length === 0) return undefined;
  const readers = (await canOpenSpaces(session)) ? staying : staying.filter((key) => !isOwn(key));
  return strandedBy(session.member, { leaving: others, staying: readers }, session.connection.once);
}

/** Says whether that key opened anything which this device lacked. The account's other keys are then given it too. */
export async function takeOverFrom(session: Session, former: Signer): Promise<boolean> {
  if (!(await canOpenSpaces(session))) throw new Error("This browser's key cannot open them. Renew it first.");
  try {
    return await takeOver(session.member, former, session.connection.once);
  } finally {
    await session.handedOver.clear();
  }
}

/** Gives each of the account's other keys what it lacks, whoever added it. */
async function handOverToAll(session: Session): Promise<void> {
  const { access, key: own, handedOver } = session;
  if (!access || !empowers(access, own.publicKey)) return;
  const others = access.keys.filter((key) => !equal(key, own.publicKey) && keeps(access, key));
  for (const [name] of handedOver.entries()) if (!others.some((key) => toHex(key) === name)) handedOver.remove(name);
  for (const key of others) {
    if (handedOver.get(toHex(key))) continue;
    await handOverTo(session, key);
    handedOver.set(toHex(key), "yes");
  }
}

/**
 * It is repeated, in this visit or a later one, until it has succeeded. The pause grows, since an action that the rules refuse uses up the
 * account's allowance for those.
 */
export async function finishHandOvers(session: Session): Promise<void> {
  await handOverToAll(session).catch(() => {
    retryMillis *= 2;
    return pause(retryMillis);
  });
}
