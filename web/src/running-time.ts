/**
 * Polls and delays end by running time, which is block time without the stalls. The state stores their deadlines in it, and every
 * reading turns them into block time: when each ends, if no further stall comes.
 */
import type { Extension } from "./access.ts";
import { type Hash, labelledHash } from "./crypto.ts";
import { type Decoded, equal } from "./wire.ts";

export const OF_STALLS = labelledHash("commons/stalls/1");

/** The sum of all stalls so far. A summary has it as its last extent. */
export function stalledIn(later: readonly { count: bigint; root: Decoded<typeof Hash> }[] = []): bigint {
  const last = later.at(-1);
  return last && equal(last.root, OF_STALLS) ? last.count : 0n;
}

/** An invitation's life is no delay: it lapses when it was said to. */
export function withDelayPutOff<T extends { readonly extension?: Extension }>(account: T, millis: bigint): T {
  const { extension } = account;
  if (!extension?.pending || extension.votes[0]?.motion.kind === "lapse") return account;
  const pending = { ...extension.pending, due: extension.pending.due + millis };
  return { ...account, extension: { ...extension, pending } };
}
