/** A key that is about to speak for an account, with the proof that somebody holds it (PROTOCOL.md, sections 3 and 9). */
import { hash, Key, Signature, type Signer } from "./crypto.ts";
import { concat, type Decoded, decode, flag, fromHex, record, text, toHex, varint } from "./wire.ts";

const CHECK_DIGITS = 8;

export const NewKey = record({ key: Key, possession: Signature });
export type NewKey = Decoded<typeof NewKey>;

/** For taking over that account; or, without one, for being enrolled. */
export async function provePossession(key: Signer, account?: bigint): Promise<NewKey> {
  const purpose = concat(flag.encode(account !== undefined), varint.encode(account === undefined ? 0n : account));
  return { key: key.publicKey, possession: await key.sign(concat(text.encode("commons/new-key/1"), purpose)) };
}

export function keyCode(newKey: NewKey): string {
  const wire = NewKey.encode(newKey);
  return toHex(wire) + toHex(hash(wire)).slice(0, CHECK_DIGITS);
}

export function parseKeyCode(written: string): NewKey {
  const digits = written.replace(/\s/g, "").toLowerCase();
  if (!/^[0-9a-f]{200}$/.test(digits)) throw new RangeError("A code is 200 letters and digits. Paste the whole of it.");
  const newKey = decode(NewKey, fromHex(digits.slice(0, -CHECK_DIGITS)));
  if (keyCode(newKey) !== digits) throw new RangeError("That code has a typing mistake. Ask for it again.");
  return newKey;
}
