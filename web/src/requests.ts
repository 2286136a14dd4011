/** The requests that an account has paid (PROTOCOL.md, "Requests"). */
import type { Operation } from "./actions.ts";
import { hash } from "./crypto.ts";
import { foldName } from "./payment-name.ts";
import { type Decoded, list, record, text, toHex, varint } from "./wire.ts";

export const PaidRequests = record({ completeFrom: varint, entries: list(record({ mark: varint, made: varint })) });
export type PaidRequests = Decoded<typeof PaidRequests>;

/** The first bytes of a hash, as a number. */
export const markOf = (length: number, ...parts: Uint8Array[]) => BigInt(`0x${toHex(hash(...parts).slice(0, length))}`);

/**
 * When the request was made that the account has paid under this one's name, to its recipient and for its amount, if it has. Another
 * time than this one's means a new request under an old name, which only a plain transfer can pay.
 */
export function paidRequest(
  { requests }: { readonly requests?: PaidRequests },
  { recipient, amount, reference = "", made }: Operation & { kind: "payRequest" },
): bigint | undefined {
  const name = foldName(reference);
  const mark = markOf(
    6,
    varint.encode(recipient),
    varint.encode(amount),
    text.encode(name),
    varint.encode(name ? 0n : made),
  );
  return requests?.entries.find((entry) => entry.mark === mark)?.made;
}
