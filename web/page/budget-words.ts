/** A co-op's budget, in words for those who follow a vote on it. */
import type { Coop } from "../src/quotas.ts";

export type Budget = Coop["budget"];

/** As the command writes them. */
function size(bytes: bigint): string {
  const thousands = Math.floor((String(bytes).length - 1) / 3);
  return thousands === 0
    ? `${bytes} bytes`
    : `${(Number(bytes) / 1000 ** thousands).toFixed(1)} ${" kMGTPE"[thousands]}B`;
}

/** Each part's name, its value, and how that is written. */
const partsOf = ({ weight, memory, business, personal, posts, history }: Budget) =>
  [
    ["weight", weight, String],
    ["memory", memory, size],
    ["allowance for business", business.bytes, size],
    ["hourly refill for business", business.refillPerHour, size],
    ["allowance for personal actions", personal.bytes, size],
    ["hourly refill for personal actions", personal.refillPerHour, size],
    ["disk for posts", posts, size],
    ["disk for other history", history, size],
  ] as const;

/** Only what differs from the present budget, if that is known and anything does. */
export function budgetWords(wanted: Budget, present?: Budget): string {
  const before = present ? partsOf(present).map(([, value]) => value) : [];
  const changes = partsOf(wanted).flatMap(([name, value, write], part) => {
    const old = before[part] ?? value;
    return old === value ? [] : `${name} ${write(value)} in place of ${write(old)}`;
  });
  return (changes.length > 0 ? changes : partsOf(wanted).map(([name, value, write]) => `${name} ${write(value)}`)).join(
    ", ",
  );
}
