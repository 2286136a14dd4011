/** What a change of the member's own keys means for all their closed spaces and sealed references. */
import { ClosedSpace, empowers, equal, handOver, keeps, pause, type Signer, takeOver, toHex } from "../src/index.ts";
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
