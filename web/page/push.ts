/** Has a co-op's mirror tell this browser of its account while the page is closed (docs/MIRROR.md). */
import { concat, fromHex, harmless, text, varint } from "../src/wire.ts";
import type { Session } from "./session.ts";
import { Shelf } from "./shelf.ts";

const PATIENCE_MILLIS = 30_000;

/** The mirror that each account has chosen, and the key that the browser's one subscription is for. */
const shelf = new Shelf().within("push");
const nameOf = ({ connection, account }: Session) => `${connection.network}/${account}`;

export const canBePushedTo = () => "PushManager" in window && location.protocol !== "file:";

export const mirrorOf = (session: Session) => shelf.get(nameOf(session));

async function ask(mirror: string, body?: Uint8Array): Promise<string> {
  const response = await fetch(`${mirror}/v1/push`, {
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
    ...(body && { method: "POST", body: Uint8Array.from(body) }),
  }).catch(() => undefined);
  const answer = (await response?.text()) ?? "";
  if (!response || (!body && !/^04[0-9a-f]{128}$/.test(answer))) {
    throw new RangeError("No mirror answers there. Ask your co-op for its address.");
  }
  if (!response.ok) throw new RangeError(harmless(answer.slice(0, 200)));
  return answer;
}

/** The mirror would refuse a subscription that is overtaken, and one that overtook an end would undo it. */
const inTurn = (change: () => Promise<void>) => navigator.locks.request("commons/push", change);

export async function beginPushes(session: Session, mirror: string): Promise<void> {
  const mirrorKey = await ask(mirror);
  await inTurn(() => subscribe(session, mirror, mirrorKey));
}

async function subscribe(session: Session, mirror: string, mirrorKey: string): Promise<void> {
  const { pushManager } = await navigator.serviceWorker.ready;
  if (shelf.get("key") !== mirrorKey) await (await pushManager.getSubscription())?.unsubscribe();
  const applicationServerKey = Uint8Array.from(fromHex(mirrorKey));
  const subscription = await pushManager.subscribe({ userVisibleOnly: true, applicationServerKey });
  shelf.set("key", mirrorKey);
  const terms = concat(
    varint.encode(session.account),
    session.key.publicKey,
    varint.encode(BigInt(Date.now())),
    text.encode(subscription.endpoint),
    ...(["p256dh", "auth"] as const).map((name) => new Uint8Array(subscription.getKey(name) as ArrayBuffer)),
  );
  const message = concat(
    text.encode("commons/push/1"),
    fromHex(session.connection.network),
    applicationServerKey,
    terms,
  );
  await ask(mirror, concat(terms, await session.key.sign(message)));
  await shelf.keep(nameOf(session), mirror);
}

/** On each visit, since the device's key, the browser's address or the mirror's database may be new. */
export async function renewPushes(session: Session): Promise<void> {
  const mirror = mirrorOf(session);
  if (!mirror) return;
  const mirrorKey = await ask(mirror);
  await inTurn(async () => {
    if (mirrorOf(session) === mirror) await subscribe(session, mirror, mirrorKey);
  });
}

/** The push service then tells the mirror that the address is gone. */
export async function endPushes(): Promise<void> {
  if (!shelf.get("key")) return;
  await inTurn(async () => {
    const registration = await navigator.serviceWorker.getRegistration();
    await (await registration?.pushManager.getSubscription())?.unsubscribe();
    await shelf.clear();
  });
}
