/** How accounts and keys are written for people (PROTOCOL.md, section 9). */
import { SigningKey } from "./crypto.ts";
import { fromHex, MAX_VARINT, toHex } from "./wire.ts";

export function accountName(account: bigint): string {
  return `${account}-${String(98n - ((100n * account) % 97n)).padStart(2, "0")}`;
}

/** For a CSV file. A spreadsheet takes 1582-08 or 1-95 for a month, and leaves #1582-08 alone. */
export const accountInCell = (account: bigint) =>
  accountName(account).replace(/^\d+-(0\d|1[0-2])$|^([1-9]|1[0-2])-/, "#$&");

export function parseAccountName(written: string): bigint {
  const [, digits, check] = /^#?(\d{1,19})\p{Pd}(\d\d)$/u.exec(written.trim()) ?? [];
  if (!digits || BigInt(digits) > MAX_VARINT) throw new RangeError("An account number looks like 1042-76.");
  if (!accountName(BigInt(digits)).endsWith(`-${check}`)) {
    throw new RangeError("That account number has a typing mistake: its last two digits do not match the rest.");
  }
  return BigInt(digits);
}

export interface KeyFile {
  readonly key: SigningKey;
  /** Missing until the key has been enrolled. */
  readonly account: bigint | undefined;
}

export function formatKeyFile({ key, account }: KeyFile): string {
  return `secret = ${toHex(key.revealSeed())}\n${account === undefined ? "" : `account = ${accountName(account)}\n`}`;
}

export function parseKeyFile(contents: string): KeyFile {
  // As an editor leaves it: with a byte order mark, capitals, indentation, quotes or a comment.
  const setting = (name: string) =>
    new RegExp(`^[^\\S\\r\\n]*${name}\\s*=\\s*["']?([^\\s"']+)`, "im").exec(contents)?.[1];
  const [secret, account] = [setting("secret"), setting("account")];
  if (!secret || !/^[0-9a-f]{64}$/i.test(secret)) throw new RangeError("That is not a key file.");
  return { key: new SigningKey(fromHex(secret)), account: account ? parseAccountName(account) : undefined };
}
